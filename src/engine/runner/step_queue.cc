#include "engine/runner/step_queue.h"

#include <cstring>

#include "base/check.h"
#include "base/probe.h"
#include "engine/guess/acceptance.h"
#include "engine/tuning/passes.h"
#include "protocol/scheduling.h"

namespace moehub {
namespace {

constexpr size_t kMostSpareBatches = 32;

// Closes the gaps in the steps and their rows.
void leave_out(StepBatch& batch, const std::vector<bool>& refused, bool last_rows_only, size_t row_bytes) {
  size_t kept = 0;
  size_t read = 0;
  size_t written = 0;
  for (size_t index = 0; index < batch.steps.size(); ++index) {
    read += batch.steps[index].count * row_bytes;
    if (refused[index]) continue;
    const size_t bytes = (last_rows_only ? 1 : batch.steps[index].count) * row_bytes;
    if (written + bytes != read) std::memmove(&batch.hidden[written], &batch.hidden[read - bytes], bytes);
    written += bytes;
    if (!batch.guesses.empty()) std::swap(batch.guesses[kept], batch.guesses[index]);
    batch.steps[kept++] = batch.steps[index];
  }
  batch.steps.resize(kept);
  if (!batch.guesses.empty()) batch.guesses.resize(kept);
  batch.hidden.resize(written);
}

}  // namespace

StepQueue::StepQueue(const EngineContext& context, Holdings& holdings, CacheDesk& caches)
    : context_(context),
      caches_(caches),
      row_bytes_(hidden_bytes(context.config)),
      drawer_(context, holdings, caches, std::bind_front(&StepQueue::go_on, this)) {}

bool StepQueue::is_well_formed(const StepBatch& batch) const {
  uint64_t rows = 0;
  for (const Step& step : batch.steps) {
    if (step.count == 0 ||
        step.count > (batch.decoding ? context_.tuning.pass_prompt_rows : context_.tuning.longest_piece()) ||
        uint64_t{step.position} + step.count > step.capacity) {
      return false;
    }
    rows += step.count;
  }
  return batch.route.size() == context_.layout.spans.size() && batch.span < batch.route.size() &&
         batch.times.size() == batch.span && batch.prompt_share < 100 &&
         batch.hidden.size() == rows * row_bytes_ && (batch.decoding || batch.guesses.empty()) &&
         are_well_formed(batch.guesses, batch.steps.size(), row_bytes_);
}

bool StepQueue::on_message(const Envelope& envelope) {
  if (envelope.kind != StepBatch::kKind) return drawer_.take(envelope);
  if (StepBatch& batch = spare_batch(); envelope.read(batch) && is_well_formed(batch))
    open_spare_batch(context_.clock.now());
  return true;
}

void StepQueue::poll(Micros now) {
  drawer_.poll(now);
  std::erase_if(away_, [](const Away& away) { return !away.is_awaited(); });
}

std::vector<CacheName> StepQueue::expected_from_hubs(Micros since) const {
  std::vector<CacheName> caches;
  for (const Away& away : away_) {
    if (away.left_at >= since && away.is_awaited() && !drawer_.needs_no_hub(*away.cache))
      caches.push_back(away.cache->name());
  }
  return caches;
}

void StepQueue::go_on(StepBatch& next, Micros now) {
  steps_gone_on_ += next.steps.size();
  std::swap(spare_batch(), next);
  open_spare_batch(now);
}

StepBatch& StepQueue::spare_batch() {
  return (spare_.empty() ? spare_.emplace_back() : spare_.front()).batch;
}

void StepQueue::open_spare_batch(Micros now) {
  const auto open = spare_.begin();
  StepBatch& batch = open->batch;
  open_.splice(open_.end(), spare_, open);
  open->arrived = now;
  open->began = kNever;
  open->unfinished = batch.steps.size() + 1;
  open->refused.assign(batch.steps.size(), false);

  // In a loop of its own, so that its cache misses overlap.
  for (const Step& step : batch.steps) opened_.push_back(caches_.open(step, batch.span));
  std::span<uint8_t> rest = batch.hidden;
  for (uint32_t index = 0; index < opened_.size(); ++index) {
    const Step& step = batch.steps[index];
    QueuedStep queued{open,
                      index,
                      std::move(opened_[index]),
                      step.position,
                      step.position + step.count,
                      rest.first(step.count * row_bytes_)};
    rest = rest.subspan(queued.hidden.size());
    if (!batch.guesses.empty()) queued.guess = &batch.guesses[index];
    if (!queued.cache || step.stamp <= queued.cache->newest()) {
      MOEHUB_PROBE("engine.step_refused");
      open->refused[index] = true;
      --open->unfinished;
      continue;
    }
    queued.cache->note_use(step.stamp, now);
    if (queued.cache->is_busy()) {
      behind_busy_caches_[queued.cache.get()].push_back(std::move(queued));
    } else {
      begin(std::move(queued), now);
    }
  }
  opened_.clear();
  count_finished(open, now);
}

void StepQueue::begin(QueuedStep queued, Micros now) {
  StreamCache& cache = *queued.cache;
  const Step& step = queued.step();
  cache.begin_step();
  if (cache.is_retired()) return refuse(queued, now);
  if (queued.guess && !queued.guess->borne_out.empty()) {
    const StepBatch& batch = queued.open->batch;
    caches_.confirm_rows(queued.cache, batch.route[batch.span], step, queued.guess->borne_out, now);
  }
  if (caches_.take_kept_rows(cache, step.position, step.outline, now)) return line_up(std::move(queued), now);
  caches_.restore(queued.cache, step.position, [this, queued] { line_up(queued, context_.clock.now()); });
}

void StepQueue::line_up(QueuedStep queued, Micros now) {
  StreamCache& cache = *queued.cache;
  const Step& step = queued.step();
  if (cache.is_retired() || (step.position > 0 && !cache.can_step(step.position))) {
    MOEHUB_PROBE("engine.rows_missing");
    return refuse(queued, now);
  }
  const uint32_t known = cache.prepare_step(step, queued.hidden);
  if (queued.guess) queued.guess->shorten(cache.rows().room_to_guess(queued.end));
  if (known == step.count) return finish(queued, now);
  queued.position += known;
  queued.hidden = queued.hidden.subspan(known * row_bytes_);
  Line& ready = line(queued.open->batch.decoding);
  ready.rows += queued.rows();
  if (queued.open->batch.decoding) return ready.steps.push_back(std::move(queued));
  queued.ranking = {queued.open->batch.rank};
  const auto place = take_place_in(ready.steps, queued.ranking.rank, &QueuedStep::ranking);
  ready.steps.insert(place, std::move(queued));
}

uint32_t StepQueue::prompt_share() const {
  uint32_t share = 0;
  for (const OpenBatch& open : open_) {
    if (!open.batch.decoding) share = std::max<uint32_t>(share, open.batch.prompt_share);
  }
  return share == 0 ? kUsualPromptShare : share;
}

uint32_t StepQueue::leading_rows() const {
  uint32_t rows = 0;
  const OpenBatch* batch = nullptr;
  for (const QueuedStep& step : decoding_.steps) {
    if (&*step.open != batch && rows > kTinyBatch && !runners_draw(context_.layout)) break;
    batch = &*step.open;
    rows += step.rows();
    if (rows >= kMostLightRows) break;
  }
  return rows;
}

PartId StepQueue::next_span(bool decoding) const {
  MOEHUB_CHECK(!line(decoding).steps.empty());
  return line(decoding).steps.front().cache->span();
}

uint32_t StepQueue::take(PartId span, bool decoding, uint32_t rows, std::vector<QueuedStep>& out,
                         Micros now) {
  Line& ready = line(decoding);
  uint32_t taken = 0;
  for (size_t next = 0; next < ready.steps.size() && taken < rows;) {
    if (ready.steps[next].cache->span() != span) {
      ++next;
      continue;
    }
    QueuedStep step = std::move(ready.steps[next]);
    ready.steps.erase(ready.steps.begin() + next);
    MOEHUB_CHECK(ready.rows >= step.rows() && step.cache->is_busy() && !step.cache->is_lent());
    ready.rows -= step.rows();
    if (step.cache->is_retired()) {
      refuse(step, now);
    } else {
      if (!decoding) shorten(step, std::min(step.rows(), ring_slack(context_.config)));
      taken += step.rows();
      out.push_back(std::move(step));
    }
  }
  MOEHUB_CHECK(ready.steps.empty() == (ready.rows == 0));
  return taken;
}

void StepQueue::shorten(QueuedStep& step, uint32_t rows) const {
  MOEHUB_CHECK(rows <= step.rows() && !step.open->batch.decoding);
  step.end = step.position + rows;
  step.hidden = step.hidden.first(rows * row_bytes_);
}

// It has had its wait, so only a piece of a lower rank goes first.
void StepQueue::put_back_rest(QueuedStep step) {
  const uint32_t rows = step.later_rows();
  step.position = std::exchange(step.end, step.end + rows);
  step.hidden = {step.hidden.data() + step.hidden.size(), rows * row_bytes_};
  pieces_.rows += rows;
  const auto place = std::ranges::find_if(
      pieces_.steps, [&](const QueuedStep& it) { return it.open->batch.rank >= step.open->batch.rank; });
  pieces_.steps.insert(place, std::move(step));
}

void StepQueue::refuse(const QueuedStep& step, Micros now) {
  step.open->refused[step.index] = true;
  finish(step, now);
}

void StepQueue::finish(const QueuedStep& step, Micros now) {
  if (step.later_rows() > 0 && !step.open->refused[step.index]) return put_back_rest(step);
  if (context_.tuning.gathers && step.open->batch.span == 0 && step.needs_output() &&
      !step.open->refused[step.index])
    away_.push_back({step.cache, step.step().stamp, now});
  count_finished(step.open, now);
  end_step(step.cache, now);
}

void StepQueue::end_step(const CachePtr& cache, Micros now) {
  cache->end_step();
  if (behind_busy_caches_.empty()) return;
  const auto behind = behind_busy_caches_.find(cache.get());
  if (behind == behind_busy_caches_.end()) return;
  QueuedStep next = std::move(behind->second.front());
  behind->second.pop_front();
  if (behind->second.empty()) behind_busy_caches_.erase(behind);
  begin(std::move(next), now);
}

void StepQueue::count_finished(std::list<OpenBatch>::iterator open, Micros now) {
  MOEHUB_CHECK(open->unfinished > 0);
  if (--open->unfinished > 0) return;
  send_on(*open, now);
  spare_.splice(spare_.begin(), open_, open);
  if (!open->may_be_reused) spare_.pop_front();
  if (spare_.size() > kMostSpareBatches) spare_.pop_back();
}

void StepQueue::send_on(OpenBatch& open, Micros now) {
  StepBatch& batch = open.batch;
  const Micros began = std::min(open.began, now);
  batch.times.push_back({static_cast<uint32_t>(began - open.arrived), static_cast<uint32_t>(now - began)});
  const bool is_last = ++batch.span == batch.route.size();
  leave_out(batch, open.refused, is_last && !batch.returns_all_rows, row_bytes_);
  if (is_last && batch.is_inside_prompt) std::ranges::fill(batch.hidden, 0);
  if (!is_last && !batch.steps.empty()) {
    const Hop& next = batch.route[batch.span];
    return context_.transport.send(next.via_hub ? batch.hub : next.primary, batch);
  }
  drawer_.add(batch, now);
}

void StepQueue::drop_buffers() {
  spare_.clear();
  drawer_.drop_buffers();
  for (OpenBatch& open : open_) open.may_be_reused = false;
}

bool StepQueue::has_pieces() const {
  return std::ranges::any_of(open_, [](const OpenBatch& open) { return !open.batch.decoding; });
}

std::vector<uint64_t> StepQueue::serials_of(Address hub) const {
  std::vector<uint64_t> serials;
  for (const OpenBatch& open : open_) {
    if (open.batch.hub == hub) serials.push_back(open.batch.serial);
  }
  drawer_.add_serials_of(hub, serials);
  return serials;
}

}  // namespace moehub
