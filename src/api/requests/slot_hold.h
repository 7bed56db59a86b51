#pragma once

#include "api/requests/agenda.h"
#include "api/requests/request_lane.h"

namespace moehub {

// How long one request counts against its key's `max_streams`: for as long as it keeps its stream computing,
// which can be longer than its answer takes. It then stays, reading the stream, to hear of the end.
class SlotHold {
 public:
  SlotHold(RequestLane& lane, Trip& trip, Reply& reply, Agenda::Item& item);
  SlotHold(const SlotHold&) = delete;
  SlotHold& operator=(const SlotHold&) = delete;

  // A snapshot for a key with a limit. It keeps its stream computing only once it has a slot.
  static bool is_poll(const Reading& reading);

  void on_moved(const StreamId& id);
  // Before the reply hears of it.
  void on_opened(const Opened& opened);
  // Call at each advance after the answer is worded. Unless it returns true, the slot is free and the trip
  // over.
  bool outlasts_answer(Micros now);
  // Call in each sweep.
  void look();

 private:
  enum class Term : uint8_t {
    kAnswer,   // until that is over, if it has a slot at all
    kRetry,    // the same, for a request with an Idempotency-Key
    kPoll,     // a grace follows if the stream is unfinished
    kResume,   // a grace follows if the client leaves early
    kAsking,   // for the slot of a grace
    kNoGrace,  // a resume got no such slot
    kGrace,    // `reader_grace` from the last poll, for which any reader that leaves keeps a stream computing
    kStream,   // until a background stream ends
  };

  Term first_term() const;
  bool is_owed_a_grace() const;
  bool has_left_unsaved() const;
  void ask_for_grace();
  bool renew_earlier_grace();
  void watch_for_end();
  void note_idle(bool idle);

  RequestLane& lane_;
  Trip& trip_;
  Reply& reply_;
  Agenda::Item& item_;
  Term term_ = first_term();
  KeyLimits::Slot slot_;  // for kGrace and kStream; the reading's own goes before the answer's last byte
  Micros polled_at_ = 0;
  bool idle_ = false;  // its client has had all, so no drain need wait for it
};

}  // namespace moehub
