#pragma once

#include <memory>
#include <optional>

#include "api/requests/agenda.h"
#include "api/requests/request_lane.h"

namespace moehub {

// How long one client may still be sent its stream, which could have been erased. A coordinator's messages
// renew that. When they stop or come late, it takes a majority's word that the stream is kept. A majority
// must also have vouched for the client's key of late.
class Lease {
 public:
  // Of a majority's word, and of a coordinator's last message. A second after an erasure is confirmed, even a
  // lane that cannot hear of it has stopped sending.
  static constexpr Micros kTerm = 6 * kLongestSweepPeriod;
  static constexpr Micros kTermOfAMessage = kSecond - kLongestSweepPeriod;
  static_assert(kTerm - kErasureHoldBack <= kTermOfAMessage);

  Lease(const RequestLane& lane, const Trip& trip, Reply& reply, Agenda::Item& item, Micros now)
      : lane_(lane), trip_(trip), reply_(reply), item_(item), vouched_at_(now) {}

  void note_created(Micros created_wall, std::vector<StreamId> sources) {
    created_wall_ = created_wall;
    sources_ = std::move(sources);
  }
  // A coordinator has sent some of the stream, after `as_of`.
  void renew(Micros as_of, Micros now) {
    vouched_at_ = as_of;
    if (now - as_of > kTerm && !holds(now)) return on_hold_up(now - as_of, now);
    if (!has_good_key(now)) return doubt(now);
    if (pause_ && holds(now)) resume();
  }
  // What the lane is given may have lain in a link for that long.
  void on_hold_up(Micros held_up, Micros now);
  // The machine may have slept for that long, which now() does not show. Or its clock has only been set.
  void on_wall_jump(Micros jump, Micros now);
  // The coordinators have answered.
  void on_word(const std::set<StreamId>& erased, Micros now);
  // Call in each sweep. Returns the stream if the coordinators are to be asked about it.
  std::optional<HeldStream> look(Micros now);
  // Nothing more is to be worded, though the kernel may not have taken all.
  void on_answered();
  // The client gets no more of its answer.
  void end(ApiError error);

  // Nothing more may be worded until a majority has spoken.
  bool awaits_word() const { return is_doubted() || pause_ != nullptr; }

 private:
  bool shows_a_stream() const;
  bool is_doubted() const { return doubted_at_ != kNever; }
  bool has_fresh_word(Micros now) const {
    const Micros kept_at = lane_.erasures.kept_at(reply_.reading().id);
    return now - kept_at <= kTerm && kept_at > woke_at_;
  }
  bool outlasts_erasures(Micros held_up) const;
  void end_as_outdated();
  bool holds(Micros now) const {
    return (now - vouched_at_ <= kTermOfAMessage || has_fresh_word(now)) && has_good_key(now);
  }
  bool has_good_key(Micros now) const;
  void doubt(Micros now);
  void settle_doubt(Micros now);
  void resume();
  void pause_unless_held(Micros now);
  void end_for_lack_of_word();

  const RequestLane& lane_;
  const Trip& trip_;
  Reply& reply_;
  Agenda::Item& item_;
  Micros vouched_at_;
  Micros created_wall_ = kNever;   // of its stream, once that is known
  std::vector<StreamId> sources_;  // likewise
  Micros doubted_at_ = kNever;
  Micros woke_at_ = -kNever;
  Micros slept_ = 0;             // at most, since the last word
  std::shared_ptr<void> pause_;  // of what is worded already
  Micros paused_at_ = kNever;
};

}  // namespace moehub
