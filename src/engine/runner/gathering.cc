#include "engine/runner/gathering.h"

#include <numeric>

#include "base/divide_up.h"
#include "engine/experts/ticks.h"
#include "engine/tuning/passes.h"
#include "engine/tuning/waits.h"

namespace moehub {

Gathering::Gathering(const EngineContext& context, const StepQueue& queue)
    : queue_(queue),
      spans_(context.layout.spans.size()),
      is_in_step_(context.layout.in_step),
      least_wait_(context.tuning.time_to_ask) {}

// A wait in vain was too short only if one of its streams still comes. Where runners draw, most have moved
// instead, and each would lengthen the wait for the next.
void Gathering::time_the_hubs(std::span<const QueuedStep> steps, Micros now) {
  const auto was_missed = [&](const QueuedStep& it) {
    return std::ranges::count(missed_, it.cache->name()) > 0;
  };
  if (std::ranges::any_of(steps, was_missed)) {
    come_round_.add(last_wait_);
    missed_.clear();
  }
  if (!std::exchange(has_awaited_hubs_, false)) return;
  last_wait_ = std::min(now, awaited_until_) - finished_at_;
  missed_ = queue_.expected_from_hubs(begun_at_);
  if (missed_.empty()) come_round_.add(last_wait_);
}

void Gathering::note_begun(std::span<const QueuedStep> steps, Micros now) {
  time_the_hubs(steps, now);
  begun_at_ = now;
  gone_on_when_begun_ = queue_.steps_gone_on();
  expected_hubs_.clear();
  if (spans_ == 1 || !steps.front().open->batch.decoding) return;
  ++passes_;
  for (const QueuedStep& step : steps) {
    if (step.open->batch.decoding) last_pass_of_[step.cache] = passes_;
  }
  boost::unordered::erase_if(last_pass_of_, [&](const auto& it) { return it.second + 3 * spans_ < passes_; });
}

void Gathering::note_finished(std::span<const QueuedStep> steps, Micros layer_us, Micros now) {
  overdue_if_before_ = std::midpoint(begun_at_, now);
  finished_at_ = now;
  layer_us_ = layer_us;
  const Micros wait =
      spans_ == 1 ? std::min(come_round_.limit(), kMostLayersToComeRound * layer_us) : layer_us;
  awaited_until_ = now + std::max(wait, 2 * least_wait_);
  for (const QueuedStep& step : steps) {
    const StepBatch& batch = step.open->batch;
    if (step.needs_output() && batch.span == 0) expected_hubs_.insert(batch.hub);
  }
}

void Gathering::expect_a_move(Micros now) {
  if (spans_ == 1) move_awaited_until_ = std::min(now + waits::kForAMove, awaited_until_);
}

Micros Gathering::place_kept_until() const {
  return spans_ > 1 || awaits_hubs() ? awaited_until_ : finished_at_;
}

size_t Gathering::group_size() const {
  const auto is_new = [&](const QueuedStep& step) { return !last_pass_of_.contains(step.cache); };
  return divide_up(last_pass_of_.size() + std::ranges::count_if(line_, is_new), spans_);
}

// A group reaches the later spans in one write, but comes back to the first from each hub in turn.
bool Gathering::awaits_hubs() const {
  // In step the whole team would wait. If most streams have gone on, the others are probably moving away.
  const uint64_t gone_on = is_in_step_ ? queue_.steps_gone_on() - gone_on_when_begun_ : 0;
  if (spans_ == 1) return expects_streams() && queue_.expected_from_hubs(begun_at_).size() > gone_on;
  return std::ranges::any_of(expected_hubs_, [&](Address hub) {
    return std::ranges::count(line_, hub, [](const QueuedStep& step) { return step.open->batch.hub; }) == 0;
  });
}

Micros Gathering::begin_at(size_t passes) {
  if (queue_.drawing() > 0) return kNever;
  // Streams that leave a silent runner come one by one, and the passes must last while they can catch up.
  if (passes > 0 && !expects_streams()) {
    const Micros wait = passes < 3 ? layer_us_ / 4 : 2 * layer_us_;
    return line_.empty() ? 0 : line_.front().open->arrived + std::min(wait, least_wait_);
  }
  if (!awaits_hubs()) return move_awaited_until_;
  if (spans_ == 1) {
    has_awaited_hubs_ = true;
    return awaited_until_;
  }
  const size_t group = group_size();
  if (line_.empty() || line_.size() >= group || group < kLeastGroupWorthAWait) return 0;
  return line_.front().open->arrived + least_wait_;
}

uint32_t Gathering::rows_to_take() const {
  const size_t group = spans_ == 1 ? line_.size() : group_size();
  uint32_t rows = 0;
  for (size_t index = 0; index < line_.size() && rows < kMostHeavyRows; ++index) {
    const bool begins_batch = index > 0 && line_[index].open != line_[index - 1].open;
    const bool is_overdue = line_[index].open->arrived < overdue_if_before_;
    if (begins_batch && !is_overdue && index + line_[index].open->batch.steps.size() / 2 >= group) break;
    rows += line_[index].rows();
  }
  return rows;
}

}  // namespace moehub
