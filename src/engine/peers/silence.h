#pragma once

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace moehub {

// The rule for a peer that owes us something: once it has said nothing at all for a while it is asked a
// question, which it answers at once however long its queue is, and it is given up if that gets no answer.
// Unlike a request's age, silence does not grow with the peer's queue, so hedges do not feed on their own
// load.
class Silence {
 public:
  void expect(Micros now) { since_ = std::min(since_, now); }
  void note_asked(Micros now) { asked_at_ = std::min(asked_at_, now); }
  bool was_asked() const { return asked_at_ != kNever; }
  // Returns the length of the silence that this ends.
  Micros heard(Micros now, bool still_owes) {
    asked_at_ = kNever;
    return now - std::min(now, std::exchange(since_, still_owes ? now : kNever));
  }

  // When the present silence reaches `length`, and when the question has been open for so long.
  Micros reaches(Micros length) const { return since_ == kNever ? kNever : since_ + length; }
  Micros unanswered_for(Micros length) const { return was_asked() ? asked_at_ + length : kNever; }
  // Calls `ask` when it is time. Returns when to look again, and the peer is to be given up if that is now.
  Micros watch(Micros until_asked, Micros until_answered, Micros now, const auto& ask) {
    if (!was_asked() && now >= reaches(until_asked)) {
      ask();
      note_asked(now);
    }
    return was_asked() ? unanswered_for(until_answered) : reaches(until_asked);
  }

 private:
  Micros since_ = kNever;
  Micros asked_at_ = kNever;
};

// Lets some peers be given up at the first sign of silence. Past that a silence must last four times as long,
// so a cluster that is merely overloaded does not double its load.
class HedgeBudget {
 public:
  HedgeBudget(int64_t price, int64_t most_hedges) : price_(price), most_(price * most_hedges) {}

  void earn(int64_t credit) { debt_ = std::max<int64_t>(debt_ - credit, 0); }
  void spend() { debt_ = std::min(debt_ + price_, most_); }
  Micros stretch(Micros limit) const { return debt_ + price_ <= most_ ? limit : 4 * limit; }

 private:
  int64_t price_;
  int64_t most_;
  int64_t debt_ = 0;
};

}  // namespace moehub
