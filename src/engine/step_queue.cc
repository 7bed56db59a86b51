#include "engine/step_queue.h"

#include "base/probe.h"
#include "engine/tuning.h"

namespace moehub {
namespace {

// A step from position 0 needs no rows: it starts a replay.
bool can_run(const StreamCache& cache, const Step& step) {
  return step.position == 0 || cache.rows.range.can_step(step.position);
}

WaitingStep* runnable_step(StreamCache& cache) {
  WaitingStep* next = cache.running_from ? nullptr : cache.next_step();
  return next && can_run(cache, next->step) ? next : nullptr;
}

}  // namespace

StepQueue::StepQueue(const EngineContext& context)
    : context_(context), gap_wait_us_(Tuning(context.config).patience_us / 20) {}

template <typename Predicate>
void StepQueue::drop_if(StreamCache& cache, Predicate predicate) {
  for (auto waiting = cache.waiting.begin(); waiting != cache.waiting.end();) {
    if (predicate(waiting->step)) {
      recycle(std::move(waiting->step));
      waiting = cache.waiting.erase(waiting);
    } else {
      ++waiting;
    }
  }
}

const Step* StepQueue::add(const CachePtr& cache, WaitingStep&& waiting) {
  const Step& step = waiting.step;
  if (step.stamp <= cache->done || cache->waiting_with(step.stamp)) {
    MOEHUB_PROBE("engine.step_repeated");
    recycle(std::move(waiting.step));
    return nullptr;
  }
  // A resend replaces what it covers, so retries cannot pile up.
  drop_if(*cache, [&](const Step& old) { return old.stamp < step.stamp && old.position >= step.position; });
  const auto later =
      std::ranges::find_if(cache->waiting, [&](auto& other) { return other.step.stamp > step.stamp; });
  return &cache->waiting.insert(later, std::move(waiting))->step;
}

void StepQueue::settle(StreamCache& cache, Stamp done) {
  cache.done = std::max(cache.done, done);
  drop_if(cache, [&](const Step& step) { return step.stamp <= cache.done; });
}

void StepQueue::consider(const CachePtr& cache, Micros now) {
  const WaitingStep* next = cache->next_step();
  if (!next || cache->queued || cache->running_from) return;
  if (can_run(*cache, next->step)) {
    cache->queued = true;
    queue(next->step.decoding).push_back(cache);
  } else {
    // The rows may be on their way from the other runner.
    stuck_.push_back({cache, next->step.stamp, now + gap_wait_us_});
  }
}

std::optional<PartId> StepQueue::next_span(bool decoding) {
  auto& caches = queue(decoding);
  while (!caches.empty() && !runnable_step(*caches.front())) {
    const CachePtr cache = std::move(caches.front());
    caches.pop_front();
    cache->queued = false;
    consider(cache, context_.clock.now());
  }
  return caches.empty() ? std::nullopt : std::optional(caches.front()->span);
}

Micros StepQueue::wait(bool decoding, Micros now) {
  return next_span(decoding) ? now - queue(decoding).front()->next_step()->arrived : 0;
}

uint32_t StepQueue::take(PartId span, bool decoding, uint32_t most_rows, std::vector<Taken>& out) {
  auto& caches = queue(decoding);
  uint32_t rows = 0;
  for (auto cache = caches.begin(); cache != caches.end() && rows < most_rows;) {
    if ((*cache)->span != span || !runnable_step(**cache)) {
      ++cache;
      continue;
    }
    rows += take_from(*cache, most_rows - rows, out);
    cache = caches.erase(cache);
  }
  return rows;
}

uint32_t StepQueue::take_from(const CachePtr& cache, uint32_t most_rows, std::vector<Taken>& out) {
  RowRange& range = cache->rows.range;
  WaitingStep* next = cache->next_step();
  const uint32_t from = next->step.position;
  if (!range.can_step(from)) {
    MOEHUB_PROBE("engine.cache_restarted");
    range = {.window = range.window};
  }
  cache->queued = false;
  cache->running_from = from;
  uint32_t end = from;
  do {
    end += next->step.count;
    const Stamp stamp = next->step.stamp;
    out.push_back({cache, std::move(*next)});
    cache->waiting.erase(cache->waiting.begin() + (next - cache->waiting.data()));
    settle(*cache, stamp);
    next = cache->next_step();
  } while (next && next->step.position == end &&
           end + next->step.count - from <= std::min(most_rows, kPromptRowsInAPass));
  range.make_way_for(end);
  return end - from;
}

Micros StepQueue::refuse_stuck(Micros now) {
  for (; !stuck_.empty(); stuck_.pop_front()) {
    const auto& [cache, stamp, due] = stuck_.front();
    const WaitingStep* waiting = cache->waiting_with(stamp);
    if (!waiting || cache->running_from || can_run(*cache, waiting->step)) continue;
    if (now < due) return due;
    MOEHUB_PROBE("engine.rows_missing");
    // A standby's refusal would make the hub abandon a step that the primary is about to finish, each time.
    if (waiting->step.route[cache->span].primary == context_.transport.self())
      context_.transport.send(waiting->step.hub, StepRefused{cache->id, stamp, cache->done.driver});
    const Stamp refused = stamp;
    drop_if(*cache, [refused](const Step& step) { return step.stamp == refused; });
    consider(cache, now);
  }
  return kNever;
}

}  // namespace moehub
