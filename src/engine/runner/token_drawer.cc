#include "engine/runner/token_drawer.h"

#include "base/check.h"
#include "base/probe.h"
#include "base/zones.h"
#include "engine/audit/samples.h"
#include "engine/guess/acceptance.h"
#include "engine/hub/room_growth.h"
#include "engine/tuning/passes.h"
#include "protocol/block_names.h"

namespace moehub {
namespace {

// Of the steps that a cache has seen only the newest counts, so no two draws share a permit.
// Only the hub can find the masks for guessed rows.
bool covers(const HeldPermit& permit, const Step& step, const Guess& guess, const StreamCache& cache) {
  const uint32_t position = step.position + step.count;
  return step.stamp == cache.newest() && step.stamp.driver == permit.stamp.driver &&
         step.stamp >= permit.stamp && !permit.is_in_use && position == permit.length() &&
         (!permit.needs_masks ||
          (permit.masked_position == position && !permit.mask.empty() && guess.tokens.empty()));
}

bool is_well_formed(const Permit& permit, const ModelConfig& config) {
  const auto is_token = [&](Token token) { return token < config.vocabulary; };
  const Extras extras = permit.extras.value_or(Extras());
  const Steering steering{.repetition_penalty = extras.repetition_penalty, .biases = extras.biases};
  return std::ranges::all_of(permit.text, is_token) && steering.suits({0, config.vocabulary}) &&
         permit.text_from % kBlockRows == 0 && (permit.text_from == 0 || !has_penalties(extras)) &&
         permit.prompt_length <= permit.length() && (permit.extras || !permit.needs_masks);
}

}  // namespace

TokenDrawer::TokenDrawer(const EngineContext& context, Holdings& holdings, CacheDesk& caches, GoOn go_on)
    : context_(context),
      holdings_(holdings),
      caches_(caches),
      go_on_(std::move(go_on)),
      limits_(context.config),
      last_span_(context.layout.spans.size() - 1),
      row_bytes_(hidden_bytes(context.config)) {
  // In step, the other micro-batch's runners may still need this worker's experts before they can draw.
  goes_first = !context.layout.in_step;
  ranking = {context.layout.in_step};
  takes_team = context.tuning.heavy || context.layout.splits_head;
  const Executor* executor = context.machine.executor;
  draws_on_lane_ =
      executor == nullptr || (!takes_team && executor->threads() <= kMostThreadsForLaneToCompute);
}

bool TokenDrawer::take(const Envelope& envelope) {
  return envelope.handle<Permit>([&](Permit& permit) {
    const CachePtr cache = caches_.find(permit.name, last_span_);
    if (cache && permit.stamp >= cache->newest() && is_well_formed(permit, context_.config))
      cache->permit = std::make_shared<HeldPermit>(HeldPermit{std::move(permit)});
  }) || envelope.handle<PermitChanges>([&](PermitChanges& message) {
    for (PermitChange& change : message.changes) change_permit(change);
  });
}

void TokenDrawer::change_permit(PermitChange& change) {
  const CachePtr cache = caches_.find(change.name, last_span_);
  HeldPermit* permit = cache ? cache->permit.get() : nullptr;
  if (permit == nullptr || change.stamp.driver != permit->stamp.driver || change.stamp < permit->stamp)
    return;
  permit->was_cut_short |= change.until < permit->until;
  permit->until = change.until;
  permit->prices = std::move(change.prices);
  if (change.mask.size() * 64 < context_.config.vocabulary) return;
  permit->masked_position = change.masked_position;
  permit->mask = std::move(change.mask);
}

void TokenDrawer::add(StepBatch& batch, Micros now) {
  const bool can_draw = holdings_.holds(last_span_) && holdings_.parts[last_span_].weights->drawing &&
                        !batch.returns_all_rows && !batch.is_inside_prompt;
  std::vector<Row> rows;
  for (uint32_t index = 0; can_draw && index < batch.steps.size(); ++index) {
    const CachePtr cache = caches_.find(batch.steps[index].name(), last_span_);
    if (!cache || !cache->permit ||
        !covers(*cache->permit, batch.steps[index], guess_of(batch, index), *cache))
      continue;
    cache->permit->is_in_use = true;
    rows.push_back({index, cache, cache->permit, std::move(cache->permit->mask), cache->permit->until,
                    cache->permit->prices});
  }
  if (rows.empty()) return send_to_hub(batch, {});
  if (!weights_) weights_ = holdings_.parts[last_span_].weights->drawing;
  waiting_.push_back({std::exchange(batch, {}), now, std::move(rows)});
}

void TokenDrawer::poll(Micros now) {
  if (needs_a_poll()) begin_job();
  if (!drawing_.empty() && is_done) {
    if (draws_on_lane_) now = context_.clock.now();
    holdings_.parts[last_span_].busy_us += busy_us_;
    for (Finished& finished : drawing_) hand_over(finished, now);
    drawing_.clear();
    if (waiting_.empty()) weights_.reset();
  }
  if (drawing_.empty() && std::exchange(must_drop_buffers_, false)) sampler_ = {};
}

void TokenDrawer::begin_job() {
  MOEHUB_CHECK(drawing_.empty() && weights_);
  drawing_.swap(waiting_);
  if (!draws_on_lane_) return context_.machine.executor->start(*this);
  is_done = run_slice();
}

bool TokenDrawer::run_slice() {
  const TimedZone zone(Zone::kHead);
  const Micros began = context_.clock.now();
  std::vector<Draw> draws;
  for (const Finished& finished : drawing_) {
    for (const Row& row : finished.rows) {
      const Permit& permit = *row.permit;
      const Extras* extras = permit.extras ? &*permit.extras : nullptr;
      draws.push_back({ByteView(finished.batch.hidden).subspan(row.step * row_bytes_, row_bytes_),
                       permit.sampling,
                       permit.length(),
                       {extras, permit.text, permit.prompt_length, row.mask}});
      const Draw sure = draws.back();
      const Guess& guess = guess_of(finished.batch, row.step);
      for (uint32_t count = 1; count <= guess.tokens.size(); ++count)
        draws.push_back(draw_after(guess, count, sure));
    }
  }
  std::vector<Token> tokens(draws.size());
  sampler_.next_tokens(weights_->head, draws, tokens, takes_team ? context_.machine.pool : nullptr);
  sample_draws(context_, draws, sampler_);
  for (size_t first_draw = 0; Finished & finished : drawing_) {
    finished.embedded.resize(finished.rows.size() * row_bytes_);
    for (uint8_t* hidden = finished.embedded.data(); Row & row : finished.rows) {
      const Guess& guess = guess_of(finished.batch, row.step);
      accept_tokens(row, guess, first_draw);
      first_draw += 1 + guess.tokens.size();
      row.is_embedded = weights_->embedding.embed(row.permit->text.back(), {hidden, row_bytes_});
      if (row.is_embedded) {
        sample_embedding(context_, row.permit->text.back(), {hidden, row_bytes_});
        guess_next(row);
      }
      hidden += row_bytes_;
    }
  }
  busy_us_ = context_.clock.now() - began;
  return true;
}

void TokenDrawer::accept_tokens(Row& row, const Guess& guess, size_t first_draw) {
  HeldPermit& permit = *row.permit;
  uint32_t count = 0;
  do {
    const std::span<const uint32_t> entry = sampler_.entry(first_draw + count++);
    row.entries.insert(row.entries.end(), entry.begin(), entry.end());
    permit.text.push_back(entry.back());
  } while (is_borne_out(guess, count, permit.text) && !has_ended(permit));
  row.next_guess.borne_out.assign(guess.tokens.begin(), guess.tokens.begin() + count - 1);
}

void TokenDrawer::guess_next(Row& row) const {
  HeldPermit& permit = *row.permit;
  if (has_ended(permit)) return;
  const RoomGrowth room(permit.prompt_length, permit.final_length, context_.config);
  Guess& guess = row.next_guess;
  guess.tokens = permit.drafter.guess(
      {.text = permit.text,
       .room = room_to_guess(permit.length(), row.until, room),
       .prompt_length = permit.prompt_length - std::min(permit.prompt_length, permit.text_from)},
      row.prices, context_.machine.guesses);
  guess.hidden.resize(guess.tokens.size() * row_bytes_);
  for (size_t index = 0; index < guess.tokens.size(); ++index) {
    if (!weights_->embedding.embed(guess.tokens[index],
                                   std::span(guess.hidden).subspan(index * row_bytes_, row_bytes_)))
      guess.shorten(index);
  }
}

void TokenDrawer::hand_over(Finished& finished, Micros now) {
  StepBatch& batch = finished.batch;
  StepBatch next{.hub = batch.hub, .serial = batch.serial + 1, .decoding = true, .route = batch.route};
  std::vector<DrawnToken> drawn(batch.steps.size());
  for (size_t index = 0; index < finished.rows.size(); ++index) {
    MOEHUB_PROBE("draw.token_drawn");
    Row& row = finished.rows[index];
    const Step& step = batch.steps[row.step];
    HeldPermit& permit = *row.permit;
    MOEHUB_CHECK(permit.is_in_use);
    permit.is_in_use = false;
    const Step following = next_step(step, permit);
    const bool may_go_on = permit.length() < permit.until && !has_ended(permit) && !row.cache->is_retired() &&
                           row.cache->newest() == step.stamp;
    drawn[row.step] = {std::move(row.entries), may_go_on && row.is_embedded};
    if (may_go_on && !row.is_embedded) MOEHUB_PROBE("draw.embedding_missed");
    // It may be about to move to a mirror.
    if (std::exchange(permit.was_cut_short, false)) caches_.hurry_mirrors();
    if (!drawn[row.step].goes_on) continue;
    MOEHUB_PROBE("draw.went_on");
    next.steps.push_back(following);
    add_to_last_step(next, std::move(row.next_guess));
    const ByteView hidden = ByteView(finished.embedded).subspan(index * row_bytes_, row_bytes_);
    next.hidden.insert(next.hidden.end(), hidden.begin(), hidden.end());
  }
  batch.times.back().compute_us += now - finished.finished_at;
  send_to_hub(batch, std::move(drawn));
  if (!next.steps.empty()) go_on_(next, now);
}

// As HubStream::next_step() would make it. It names the block that the permit's latest token completes.
Step TokenDrawer::next_step(const Step& last, Permit& permit) const {
  const uint32_t length = permit.length();
  const RoomGrowth room(permit.prompt_length, permit.final_length, context_.config);
  const Stamp stamp{last.stamp.driver, last.stamp.serial + 1};
  Step step{last.id, last.generation_hash, stamp, length - 1, 1, room.capacity_at(length)};
  if (length % kBlockRows != 0) return step;
  permit.last_block = name_of_block(permit.last_block, std::span(permit.text).last(kBlockRows));
  step.outline = {permit.created_wall,
                  permit.flex,
                  (permit.prompt_length - 1) / kBlockRows,
                  step.position / kBlockRows,
                  {in_era(permit.last_block, permit.era)}};
  return step;
}

// Only the hub knows of stop strings.
bool TokenDrawer::has_ended(const Permit& permit) const {
  const bool has_end_token = permit.length() > permit.prompt_length && !permit.text.empty() &&
                             !permit.ignores_eos && limits_.ends_answer(permit.text.back());
  return has_end_token || permit.length() >= permit.final_length;
}

void TokenDrawer::send_to_hub(StepBatch& batch, std::vector<DrawnToken> drawn) {
  BatchDone done{batch.serial, std::move(batch.times), std::move(batch.steps),
                 batch.hidden, std::move(drawn),       std::move(batch.guesses)};
  context_.transport.send(batch.hub, done);
  batch.times = std::move(done.times);
  batch.steps = std::move(done.steps);
}

uint32_t TokenDrawer::streams() const {
  uint32_t streams = 0;
  for (const auto* line : {&waiting_, &drawing_}) {
    for (const Finished& finished : *line) streams += finished.rows.size();
  }
  return streams;
}

bool TokenDrawer::needs_no_hub(const StreamCache& cache) const {
  return cache.permit && (cache.permit->is_in_use || has_ended(*cache.permit));
}

void TokenDrawer::add_serials_of(Address hub, std::vector<uint64_t>& serials) const {
  for (const auto* line : {&waiting_, &drawing_}) {
    for (const Finished& finished : *line) {
      if (finished.batch.hub == hub) serials.push_back(finished.batch.serial);
    }
  }
}

}  // namespace moehub
