#include "api/requests/slot_hold.h"

namespace moehub {
namespace {

bool is_limited(const Reading& reading) {
  return !reading.take_snapshot && reading.caller->holder().max_streams != 0;
}

}  // namespace

SlotHold::SlotHold(RequestLane& lane, Trip& trip, Reply& reply, Agenda::Item& item)
    : lane_(lane),
      trip_(trip),
      reply_(reply),
      item_(item),
      slot_(term_ == Term::kStream ? reply.reading().slot : nullptr) {}

bool SlotHold::is_poll(const Reading& reading) {
  return reading.form == Reading::Form::kSnapshot && is_limited(reading);
}

SlotHold::Term SlotHold::first_term() const {
  const Reading& reading = reply_.reading();
  if (const Submit* submit = trip_.unopened(); submit != nullptr && reading.slot)
    return submit->request.background ? Term::kStream : trip_.has_key() ? Term::kRetry : Term::kAnswer;
  if (!trip_.is_under_way() || !trip_.has<Attach>()) return Term::kAnswer;
  if (is_poll(reading)) return Term::kPoll;
  return reading.form == Reading::Form::kEvents && is_limited(reading) ? Term::kResume : Term::kAnswer;
}

void SlotHold::on_moved(const StreamId& id) {
  if (const KeyLimits::Slot& slot = slot_ ? slot_ : reply_.reading().slot) *slot = id;
}

// A retry that joins a stream reads it as a resume does.
void SlotHold::on_opened(const Opened& opened) {
  const bool has_begun = opened.saved_tokens > 0 || opened.ended;
  if (has_begun && term_ != Term::kStream && reply_.reading().slot && !reply_.answered())
    term_ = Term::kResume;
}

bool SlotHold::is_owed_a_grace() const {
  if (term_ == Term::kPoll) return reply_.needs_a_reader();
  // Also before it has heard of the stream, which has counted it as a reader all the same.
  return term_ == Term::kResume && trip_.is_under_way() && (reply_.needs_a_reader() || !trip_.may_be_saved());
}

bool SlotHold::outlasts_answer(Micros now) {
  if (is_owed_a_grace()) ask_for_grace();
  if (term_ == Term::kAsking) return true;
  Reading& reading = reply_.reading();
  const bool lasts = term_ == Term::kStream ||
                     (term_ == Term::kGrace && now - polled_at_ <= lane_.http_limits().reader_grace);
  const bool is_unsent = trip_.stage() == RequestStage::kInLine && !trip_.may_be_saved();
  const bool stream_may_run =
      (trip_.is_under_way() && !is_unsent) || trip_.stage() == RequestStage::kInterrupted;
  const bool stays = lasts && stream_may_run && !reading.caller->revoked();
  note_idle(stays && !reading.exchange->backed_up());
  if (stays) return true;

  const Term term = std::exchange(term_, Term::kAnswer);
  if (term == Term::kGrace) lane_.polled.erase(reading.id);
  if (has_left_unsaved()) lane_.key_limits.give_back(reading.caller, reading.key, 1);
  // A retry that leaves before it is acknowledged keeps no slot, so it must keep nothing computing.
  const bool left_unseen = term == Term::kRetry && !trip_.may_be_saved();
  lane_.relay.detach(trip_, /*with_grace=*/term != Term::kGrace && term != Term::kNoGrace && !left_unseen);
  reading.slot = slot_ = nullptr;
  return false;
}

// One that a coordinator has yet to answer may be saved all the same. A refusal gives its prompt back itself.
bool SlotHold::has_left_unsaved() const {
  return reply_.reading().submitted_at != 0 && trip_.has<Submit>() && trip_.is_under_way() &&
         !trip_.may_be_saved() && !trip_.is_unanswered();
}

void SlotHold::ask_for_grace() {
  const bool was_a_reader = std::exchange(term_, Term::kAnswer) == Term::kResume;
  if (renew_earlier_grace()) return;
  term_ = Term::kAsking;
  const Reading& reading = reply_.reading();
  lane_.key_limits.take(reading.caller, reading.key, {reading.id}, 0, [this, was_a_reader](auto slots) {
    item_.wake();
    term_ = was_a_reader && !slots ? Term::kNoGrace : Term::kAnswer;
    if (!slots || !slots->front() || renew_earlier_grace()) return;
    term_ = Term::kGrace;
    slot_ = std::move(slots->front());
    reply_.reading().slot.reset();
    polled_at_ = lane_.clock.now();
    lane_.polled[reply_.reading().id] = this;
    lane_.relay.detach(trip_);
    watch_for_end();
  });
}

bool SlotHold::renew_earlier_grace() {
  const auto earlier = lane_.polled.find(reply_.reading().id);
  if (earlier != lane_.polled.end()) earlier->second->polled_at_ = lane_.clock.now();
  return earlier != lane_.polled.end();
}

void SlotHold::watch_for_end() {
  trip_.read_again(reply_.reading().caller->owner());
  lane_.relay.begin_round(trip_);
}

void SlotHold::look() {
  if (!idle_) return;
  // As a reader it would keep the stream here, and the drain waiting.
  if (lane_.relay.table().draining) return lane_.relay.interrupt(trip_);
  if (trip_.stage() == RequestStage::kInterrupted) watch_for_end();
}

void SlotHold::note_idle(bool idle) {
  lane_.keeping_slots -= std::exchange(idle_, idle);
  lane_.keeping_slots += idle;
}

}  // namespace moehub
