#pragma once

#include <span>
#include <vector>

#include "engine/holdings.h"
#include "kernels/thread_pool.h"
#include "node/side_thread.h"

namespace moehub {

// Keeps a worker's compute threads, one a core, on the cores of the span that it holds. All copies of a span
// use the same cores, so whichever is busy finds them free.
class SpanCores final : public Actor {
 public:
  // `cores` has pool.threads() for each span in turn.
  SpanCores(std::span<const unsigned> cores, const Holdings& holdings, LaneSideThread& side_thread,
            ThreadPool& pool)
      : cores_(cores), holdings_(holdings), side_thread_(side_thread), pool_(pool) {}

  void on_message(const Envelope& /*envelope*/) override {}

  Micros poll() override {
    for (PartId span = 0; span < holdings_.parts.size() && !holdings_.holds(span_); ++span) {
      if (!holdings_.holds(span)) continue;
      span_ = span;
      const std::span<const unsigned> cores = cores_.subspan(span * pool_.threads(), pool_.threads());
      side_thread_.pin(cores.front());
      pool_.pin_helpers(cores.subspan(1));
    }
    return kNever;
  }

 private:
  std::span<const unsigned> cores_;
  const Holdings& holdings_;
  LaneSideThread& side_thread_;
  ThreadPool& pool_;
  PartId span_ = UINT32_MAX;
};

}  // namespace moehub
