#pragma once

#include <optional>
#include <vector>

#include "base/clock.h"
#include "protocol/members.h"
#include "streams/replication/member_set.h"

namespace moehub {

// The group's time, which no minority of wall clocks can move. It is what a majority of them last agreed on,
// carried forward by the monotonic clock.
class GroupClock {
 public:
  GroupClock(Seat size, Micros max_skew, const Clock& clock);

  ClockReading reading_for(Seat peer) const;
  // Call for every status. Its reading counts only if it answers one that this process sent.
  void read(Seat peer, const ClockReading& reading, bool is_answer);
  // Call after read(), and a few times a second.
  void update(MemberSet live_peers);

  // Whether wall() may date a request. It may not while clocks disagree and nobody remembers which is right.
  // Nor after this machine may have slept, or its monotonic clock has leapt, until its peers have been read.
  bool is_known() const { return known_ && !is_outdated(); }
  // It has only just become unknown in that way, and may well be known again after a round trip.
  bool is_being_read_again() const;
  // Whether update() is needed now, and the peers should be asked for their clocks.
  bool is_outdated() const { return unnoted_sleep() > 0 || clock_.now() - updated_at_ > longest_leap(); }
  // Until then wall() may be early, and must date no ending.
  bool has_read_a_majority() const;
  // While the time is not known, the latest that any clock has shown since, so that it shortens no stream's
  // life.
  Micros wall() const { return clock_.now() + known_.value_or(latest_) + unnoted_sleep(); }
  // A time that a majority's clocks have reached, or 0 if none has been known yet.
  Micros majority_wall() const { return reached_ ? clock_.now() + *reached_ : 0; }
  // The same, less any jump for which only this member's clock speaks. What cannot be undone waits for this.
  Micros confirmed_wall() const;
  // The same, but it stands still without a majority's fresh readings. A member that is alone cannot tell
  // small jumps from time passing. That may cost it its own copies, but must end no stream.
  Micros witnessed_wall() const;
  // A time that a majority's clocks have shown for a while, however they differ, or 0.
  Micros wall_that_a_majority_shows() const;
  // Whether a majority may have found this time passed, even if this member cannot confirm it.
  bool may_have_passed(Micros time) const { return time <= (is_known() ? majority_wall() : wall()); }
  // What the fastest clock showed at that Clock::now(), of those that are within the skew. An absent peer's
  // is as it was last read. 0 while the time is not known.
  Micros fastest_wall_at(Micros time) const;
  // A monotonic time that leaves out this member's pauses and jumps.
  Micros time_seen_to_pass() const { return seen_to_pass_; }
  bool own_is_far_off() const;

 private:
  // Every time but those named _at or _by is an offset from this member's monotonic clock.
  struct Peer {
    Micros sent_at = 0;  // on its own clock
    Micros arrived_at = 0;
    Micros read_at = 0;
    Micros asked_at = 0;  // when the status was sent that its reading answers
    Micros set_by = 0;    // its clock was not set between this and `read_at`
    std::optional<Micros> offset;
    std::optional<AgreedTime> agreed;  // from its clock
    // What it remembered when this member last did the same, from its own monotonic clock.
    std::optional<Micros> last_memory;
    bool says_we_kept_pace = false;

    Micros carried_memory() const { return last_memory.value_or(0) + sent_at - arrived_at; }
  };

  Micros own_offset() const { return clock_.wall() - clock_.now(); }
  // What the wall clock has gained since the last update. It may only have been set.
  Micros unnoted_sleep() const;
  void note_sleep(Micros slept);
  // Of the monotonic clock, that needs no peer's word.
  Micros longest_leap() const;
  bool has_kept_pace(const Peer& peer) const;
  bool has_agreement(const std::vector<Micros>& sorted) const;
  bool were_read_together() const;
  bool believes(const AgreedTime& agreement, const std::vector<AgreedTime>& remembered, bool is_plain);
  void note_what_a_majority_shows(const std::vector<Micros>& sorted);
  void note_peers_time(std::vector<Micros> peer_times);
  Micros unconfirmed_after(Micros elapsed) const;

  const Seat majority_;
  const Micros max_skew_;
  const Clock& clock_;
  std::vector<Peer> peers_;
  std::optional<AgreedTime> agreed_;
  std::optional<Micros> jump_;  // an agreement far from the last, not believed yet
  Micros jumped_at_ = 0;
  std::optional<Micros> known_;
  std::optional<Micros> reached_;
  Micros unconfirmed_ = 0;  // of reached_
  std::optional<Micros>
      peers_time_;               // reached by enough peers, just now, to make a majority with this member
  Micros witnessed_wall_ = 0;    // when that was last so
  std::optional<Micros> shown_;  // by the slowest clock of the fastest majority
  Micros shown_since_at_ = 0;
  Micros updated_at_;
  Micros seen_to_pass_ = 0;
  Micros latest_;
  Micros own_;
  Micros own_set_at_;  // or the start, if that is later
  uint64_t own_times_set_;
  Micros woke_at_ = 0;
  std::optional<Micros> outdated_at_;
};

}  // namespace moehub
