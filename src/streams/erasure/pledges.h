#pragma once

#include <map>
#include <set>

#include "streams/erasure/held_erasures.h"
#include "streams/erasure/recent_walls.h"

namespace moehub {

// What a member has promised of requests that are not saved yet, so that none of them undoes a 404 or an
// erasure that is under way: how they are dated, and which are kept out.
class Pledges {
 public:
  Pledges(ReplicaGroup& group, Committer& committer, const HeldErasures& erasures, const StreamIndex& streams,
          const ExpiryTime& time, const Clock& clock, const ReplicaOptions& options);

  // Call when the group's time first becomes known.
  void on_time_known();
  // Whether what any group has dated so was surely made since this member started.
  bool is_since_start(Micros wall) const {
    return latest_date_at_start_ != 0 && wall > latest_date_at_start_;
  }

  // Whether this member's time may date a cut-off or a denial.
  bool can_date() const;
  // The owner's records here were created before this. If can_date(), so was any whose date it has heard.
  Micros cut_off_now(OwnerId owner) const;
  // A new record of the owner with this id must be dated no earlier, or it would be kept out.
  Micros earliest_date_for(const StreamId& id, OwnerId owner, Micros sent_wall) const;
  // A peer is about to save a request, which may be dated ahead of the group's time.
  // False if that peer must ask again, since the date would not outlast a restart yet.
  bool note_date(const StreamId& id, OwnerId owner, Micros created_wall);
  Micros latest_date_of(const StreamId& id) const;

  // Keeps out untouched copies for long enough to store a denial. Returns the time before which it does.
  // Needs can_date(). Tell nobody before the next commit is on disk.
  Micros promise_denial(const StreamId& id, OwnerId owner, Micros latest_date_wall, Micros lapses_wall);
  // Only then may this member say that it has stored the denial, since it has voted for no copy meanwhile.
  bool still_keeps_out(const Erasure& denial) const;
  // Copies from before these are kept out: by a fresh pledge, and by that or a denial.
  Micros keeps_out_before(const StreamId& id) const { return denials_.wall_of(id, clock_.now()); }
  Micros denied_before(const StreamId& id, OwnerId owner) const;
  // Whether the request must not be saved, since a new date would take it past a denial or a cut-off, or an
  // erasure of its id is under way.
  bool is_overtaken(const RecordQuestion& request) const;
  // Call on a copy that is about to be taken. If a denial may have been stored somewhere, this seals the
  // copy, so that it is acknowledged only by a vote that outranks the denial.
  void seal_if_pledged(RecordCopy& copy) const;
  // For one that a start has read.
  void load(const SavedPledge& pledge);
  void forget_lapsed();

 private:
  Micros last_cut_off(OwnerId owner) const;
  bool awaits_erasure(const RecordQuestion& request) const;

  ReplicaGroup& group_;
  Committer& committer_;
  const HeldErasures& erasures_;
  const StreamIndex& streams_;
  const ExpiryTime& time_;
  const Clock& clock_;
  const Micros max_clock_skew_;
  const Micros margin_;
  const Micros promise_time_;
  RecentWalls denials_;
  std::map<StreamId, SavedPledge> saved_;
  std::set<std::pair<Micros, StreamId>> saved_by_lapse_;
  RecentWalls dates_ahead_;
  RecentWalls owners_dates_;
  Micros latest_date_at_start_ = 0;
};

}  // namespace moehub
