#include "api/requests/lease.h"

#include "api/requests/refusals.h"
#include "base/probe.h"
#include "protocol/time_limits.h"

namespace moehub {

using enum RequestStage;

bool Lease::shows_a_stream() const {
  return reply_.reading().form != Reading::Form::kEnding && reply_.reading().id != StreamId{};
}

bool Lease::has_good_key(Micros now) const {
  return lane_.front.keyring->is_vouched_for(now, lane_.sleep) && !reply_.reading().caller->revoked();
}

bool Lease::outlasts_erasures(Micros held_up) const {
  return held_up > lane_.http_limits().retention + kLongestHoldUp;
}

void Lease::on_wall_jump(Micros jump, Micros now) {
  woke_at_ = now;
  slept_ += jump;
  vouched_at_ -= jump;
  doubt(now);
}

void Lease::on_hold_up(Micros held_up, Micros now) {
  if (held_up <= kTerm || !shows_a_stream()) return;
  outlasts_erasures(held_up) ? end_as_outdated() : doubt(now);
}

void Lease::doubt(Micros now) {
  if (!shows_a_stream() || reply_.answered() || reply_.is_cut_off()) return;
  MOEHUB_PROBE("api.reader_doubted");
  doubted_at_ = std::min(doubted_at_, now);
}

void Lease::on_word(const std::set<StreamId>& erased, Micros now) {
  if (shows_a_stream() && erased.contains(reply_.reading().id)) return end(unknown_stream());
  // On a busy lane this word may be too old by the next sweep.
  if (pause_ && holds(now)) resume();
  settle_doubt(now);
}

std::optional<HeldStream> Lease::look(Micros now) {
  settle_doubt(now);
  const Reading& reading = reply_.reading();
  const bool is_in_step = trip_.is_under_way() && !awaits_word() && !reading.exchange->backed_up();
  if (is_in_step || !shows_a_stream()) return std::nullopt;
  pause_unless_held(now);
  HeldStream held{reading.id, reading.caller->owner(), created_wall_};
  if (lane_.erasures.may_have_expired(reading.id)) held.sources = sources_;
  return held;
}

void Lease::settle_doubt(Micros now) {
  if (!is_doubted()) return;
  if (has_fresh_word(now) && has_good_key(now)) {
    if (outlasts_erasures(std::exchange(slept_, 0)) && lane_.erasures.may_have_expired(reply_.reading().id))
      return end_as_outdated();
    doubted_at_ = kNever;
    return item_.wake();
  }
  const Micros patience = trip_.stage() == kInterrupted ? kTerm : lane_.http_limits().stall_timeout;
  if (reply_.opened() && now - doubted_at_ >= patience) end_for_lack_of_word();
}

void Lease::resume() {
  if (std::exchange(pause_, nullptr)) item_.wake();
}

void Lease::pause_unless_held(Micros now) {
  if (reply_.is_cut_off() || holds(now)) return resume();
  if (pause_ && now < paused_at_) return;
  if (pause_) {
    if (trip_.stage() == kInterrupted || now - paused_at_ >= lane_.http_limits().stall_timeout)
      return end_for_lack_of_word();
    // No erasure would stop a few events that are worded already, so they make way for keep-alives.
    const bool may_go = reply_.reading().form == Reading::Form::kEvents && !reply_.answered() &&
                        !reply_.has_large_piece_unsent();
    if (may_go && now - paused_at_ >= lane_.http_limits().keep_alive_period - kTerm)
      pause_ = reply_.reading().exchange;
    return;
  }
  // A client that has had every token is waiting only for an error.
  HttpExchange& exchange = *reply_.reading().exchange;
  if (trip_.stage() != kEnded && !exchange.backed_up()) return;
  // With no text on its way it is enough that none is worded, and keep-alives still pass.
  const bool has_sent_all =
      reply_.reading().form == Reading::Form::kEvents && !exchange.backed_up() && !exchange.closed();
  pause_ = has_sent_all ? reply_.reading().exchange : exchange.pause();
  // A majority has a whole term for its first word.
  paused_at_ = std::max(now, vouched_at_ + kTerm);
  if (pause_) MOEHUB_PROBE("api.reader_paused");
}

void Lease::on_answered() {
  doubted_at_ = kNever;
  if (!reply_.reading().exchange->backed_up()) pause_.reset();
}

void Lease::end_as_outdated() {
  end(interruption(reply_.opened(), "the answer was held up for longer than an erasure is kept"));
}

void Lease::end_for_lack_of_word() {
  end(resumable_error(trip_.stage() == kInterrupted ? "unavailable" : "stalled",
                      "no majority of coordinators says in time that this stream is still kept"));
}

void Lease::end(ApiError error) {
  reply_.cut_off(std::move(error));
  doubted_at_ = kNever;
  pause_.reset();
  item_.wake();
}

}  // namespace moehub
