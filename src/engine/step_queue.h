#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/spares.h"
#include "engine/context.h"
#include "engine/stream_cache.h"

namespace moehub {

// Steps between their arrival and their batch: in order within a stream, each at most once, and in turn
// between streams. Steps are recycled, so that a token allocates nothing.
class StepQueue {
 public:
  struct Taken {
    CachePtr cache;
    WaitingStep waiting;
  };

  explicit StepQueue(const EngineContext& context);

  Step spare_step() { return spare_.take(); }
  void recycle(Step&& step) { spare_.keep(std::move(step)); }

  // Returns the step as stored, or null for a repeat.
  const Step* add(const CachePtr& cache, WaitingStep&& waiting);
  // Drops the steps up to `done`.
  void settle(StreamCache& cache, Stamp done);
  // Queues the cache if it has a step that can run. Call after any change to its rows or steps.
  void consider(const CachePtr& cache, Micros now);

  size_t decoding_count() const { return decoding_.size(); }
  // The span of the step that has waited longest.
  std::optional<PartId> next_span(bool decoding);
  // How long the step that is next in turn has been here, or 0.
  Micros wait(bool decoding, Micros now);
  // Moves steps of up to `most_rows` rows to `out`, and marks their caches as running. Returns the rows.
  uint32_t take(PartId span, bool decoding, uint32_t most_rows, std::vector<Taken>& out);

  // Refuses steps whose earlier rows have not come. Returns when to be called again.
  Micros refuse_stuck(Micros now);

 private:
  struct Stuck {
    CachePtr cache;
    Stamp stamp;
    Micros due = 0;
  };

  template <typename Predicate>
  void drop_if(StreamCache& cache, Predicate predicate);
  uint32_t take_from(const CachePtr& cache, uint32_t most_rows, std::vector<Taken>& out);
  std::deque<CachePtr>& queue(bool decoding) { return decoding ? decoding_ : pieces_; }

  EngineContext context_;
  Micros gap_wait_us_;
  std::deque<CachePtr> decoding_;
  std::deque<CachePtr> pieces_;
  std::deque<Stuck> stuck_;
  Spares<Step> spare_;
};

}  // namespace moehub
