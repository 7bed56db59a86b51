#include "engine/runner/prompt_sharing.h"

#include <ranges>

#include "base/check.h"
#include "engine/tuning/rounds.h"
#include "engine/tuning/waits.h"

namespace moehub {

PromptSharing::PromptSharing(const EngineContext& context, CacheDesk& caches, StepQueue& queue,
                             Dispatcher& dispatcher, std::function<RoundFacts()> facts)
    : context_(context), caches_(caches), queue_(queue), dispatcher_(dispatcher), facts_(std::move(facts)) {}

SharedSlice* PromptSharing::slice() {
  MOEHUB_CHECK(!led_ || !aide_.slice);
  if (led_) return &*led_;
  return aide_.slice ? &*aide_.slice : nullptr;
}

void PromptSharing::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  SharedSlice* const present = slice();
  if (envelope.read(rows_)) {
    if (present && present->id() == rows_.slice) return present->on_rows(from, rows_);
    return aide_.on_early_rows(from, rows_);
  }
  envelope.handle<AskForAid>([&](const AskForAid& ask) {
    if (refuses()) return context_.transport.send(from, AidOffer{ask.step.name()});
    aide_.on_ask(from, ask, context_.clock.now());
  });
  envelope.handle<AidOffer>([&](const AidOffer& offer) { crew_.on_offer(from, offer); });
  envelope.handle<Dismissal>([&](const Dismissal& dismissal) { aide_.on_dismissal(from, dismissal.name); });
  envelope.handle<SlicePlan>([&](SlicePlan& plan) {
    if (present) return context_.transport.send(from, SliceGivenUp{plan.slice});
    aide_.on_plan(from, std::move(plan));
    stage_ = Stage::kPlanned;
  });
  envelope.handle<SliceGivenUp>([&](const SliceGivenUp& news) {
    // An aide that has refused the plan tells only the lead.
    if (present && present->id() == news.slice) led_ ? present->give_up() : present->on_given_up();
  });
}

void PromptSharing::on_link_down(Address peer) {
  if (slice() && slice()->includes(peer)) slice()->give_up();
  crew_.on_link_down(peer);
  aide_.on_link_down(peer);
}

Micros PromptSharing::poll(const Work& work, Micros now) {
  work_ = work;
  if (waiting_slice() && (!work.can_begin || slice()->is_given_up())) drop_waiting_slice(now);
  const Micros patience = dispatcher_.lockstep().patience();
  const Micros rows_due = slice() ? slice()->poll(patience, now) : kNever;
  if (aide_.slice && stage_ == Stage::kComputed && (aide_.slice->is_whole() || aide_.slice->is_given_up())) {
    // The lead's streams may have missed this round, and a crew would lengthen the one that they wait for.
    if (aide_.slice->is_given_up()) rests_until_ = std::max(rests_until_, now + waits::kFirstCrewRest);
    aide_.end_slice(now);
  }
  const Aid unless_refused = work.is_in_a_pass ? Aid::kNotYet : Aid::kReady;
  const Micros next = std::min(rows_due, aide_.poll(refuses() ? Aid::kRefused : unless_refused, now));

  if (!work.computes_own_pieces && !led_) gather_crew(now);
  gathering_since_ = work.is_in_a_pass ? kNever : std::min(gathering_since_, now);
  gathered_at_ = work.is_in_a_pass ? kNever : gathering_since_ + time_to_gather();
  if (awaits_aides(now)) return std::min(next, gathered_at_);
  plan(now);
  return next;
}

void PromptSharing::drop_waiting_slice(Micros now) {
  slice()->give_up();
  finish_slice(led_step_, false, now);
}

// Rows that are computed again, and a scored prompt's, need outputs that only the aides would have.
const QueuedStep* PromptSharing::piece_to_share(Micros now) const {
  const std::deque<QueuedStep>& pieces = queue_.ready_steps(false);
  if (pieces.empty() || now < rests_until_) return nullptr;
  const QueuedStep& piece = pieces.front();
  const bool can_be_shared = !piece.open->batch.returns_all_rows && !piece.cache->is_retired() &&
                             piece.position == piece.cache->rows().length();
  return can_be_shared ? &piece : nullptr;
}

void PromptSharing::gather_crew(Micros now) {
  const QueuedStep* piece = piece_to_share(now);
  if (!piece) return crew_.dismiss();
  if (crew_.has_asked_about(*piece)) return;
  crew_.ask(*piece, dispatcher_.holders().sound_runners(0, now), plan_round(facts_(), kLargestCrew).crew - 1);
  gathering_since_ = kNever;
}

// Aides that are being sent rows should not miss the slice, or they would lack those too. But a plan has to
// be there before the streams are back.
Micros PromptSharing::time_to_gather() const {
  if (!crew_.is_asking()) return 0;
  const Micros patience = dispatcher_.lockstep().patience();
  return facts_().team.streams == 0 ? 4 * patience : patience;
}

bool PromptSharing::awaits_aides(Micros now) const {
  return crew_.is_asking() && crew_.aides() > 0 && now < gathered_at_ &&
         (work_.is_in_a_pass || crew_.ready_aides() < crew_.aides());
}

Micros PromptSharing::plan_awaited_until() const {
  if (gathering_since_ == kNever) return 0;
  const Micros wait = waits::kForAPlan + 2 * dispatcher_.lockstep().wire_us();
  if (aide_.expects_a_plan()) return gathering_since_ + 2 * wait;
  return awaits_aides(gathering_since_) ? gathering_since_ + wait : 0;
}

void PromptSharing::plan(Micros now) {
  const QueuedStep* piece = piece_to_share(now);
  if (slice() || !work_.can_begin || !piece || !crew_.has_asked_about(*piece) || crew_.ready_aides() == 0)
    return;
  const uint32_t rows = plan_round(facts_(), crew_.ready_aides() + 1).slice_rows;
  queue_.take(0, false, 1, led_step_, now);
  MOEHUB_CHECK(led_step_.size() == 1);
  QueuedStep& step = led_step_.front();
  queue_.shorten(step, std::min(step.rows(), rows));
  led_.emplace(context_, crew_.deal(step), step.cache);
  stage_ = Stage::kPlanned;
  // They can join another crew during this round.
  if (step.rows_of_prompt_after() == 0) crew_.dismiss();
}

SharedSlice* PromptSharing::take_slice(std::vector<QueuedStep>& steps) {
  SharedSlice* taken = waiting_slice();
  if (!taken) return nullptr;
  stage_ = Stage::kInAPass;
  std::ranges::move(std::exchange(led_step_, {}), std::back_inserter(steps));
  return taken;
}

void PromptSharing::finish_slice(std::vector<QueuedStep>& steps, bool has_output, Micros now) {
  stage_ = Stage::kComputed;
  if (!led_) return slice()->note_computed(now);
  MOEHUB_CHECK(!steps.empty() && steps.back().cache == led_->cache());
  QueuedStep step = std::move(steps.back());
  steps.pop_back();
  if (led_->give_back(has_output || !step.needs_output())) {
    rest_us_ /= 2;
    keep_led_rows(step, led_->rows(), now);
  } else {
    rest_us_ = std::clamp(2 * rest_us_, waits::kFirstCrewRest, waits::kLongestCrewRest);
    rests_until_ = now + rest_us_;
    queue_.shorten(step, 0);
  }
  led_.reset();
  queue_.finish(step, now);
}

// A mirror in the crew has them already.
void PromptSharing::keep_led_rows(const QueuedStep& step, SealedRows rows, Micros now) {
  if (step.cache->is_retired()) return;
  StepBatch batch{.is_inside_prompt = step.open->batch.is_inside_prompt, .route = step.open->batch.route};
  auto& mirrors = batch.route.front().mirrors;
  for (Address& mirror : mirrors | std::views::reverse) {
    if (mirror && !slice()->includes(mirror)) break;
    mirror = {};
  }
  step.cache->note_use({}, now);
  caches_.keep_rows(step.cache, batch, step.step(), step.position, rows, now);
}

}  // namespace moehub
