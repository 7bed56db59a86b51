#pragma once

#include <array>

#include "base/probe.h"
#include "engine/span_pass.h"

namespace moehub {

// The passes that a runner has given to its side thread: the one that runs, and one behind it. Meanwhile the
// lane must not touch their caches' rows.
class SidePasses {
 public:
  explicit SidePasses(const EngineContext& context)
      : thread_(context.side_thread), passes_{SpanPass(context), SpanPass(context)} {}

  // Started, and not yet taken back.
  size_t count() const { return started_ - taken_; }
  bool is_full() const { return count() == passes_.size(); }
  const SpanPass& oldest() const { return passes_[taken_ % passes_.size()]; }

  // The pass to fill and begin before start(). Only while not full.
  SpanPass& next() { return passes_[started_ % passes_.size()]; }
  void start() {
    SpanPass& pass = next();
    if (count() > 0) MOEHUB_PROBE("engine.pass_lined_up");
    ++started_;
    mark(pass, true);
    thread_->start([&pass] { pass.run_to_end(); });
  }

  // Null if none has finished. The caller empties it.
  SpanPass* take_finished() {
    if (count() == thread_->unfinished()) return nullptr;
    SpanPass& pass = passes_[taken_++ % passes_.size()];
    mark(pass, false);
    return &pass;
  }

 private:
  static void mark(SpanPass& pass, bool running_aside) {
    for (auto& [cache, waiting] : pass.steps) cache->running_aside = running_aside;
  }

  SideThread* thread_;
  std::array<SpanPass, 2> passes_;
  size_t started_ = 0;
  size_t taken_ = 0;
};

}  // namespace moehub
