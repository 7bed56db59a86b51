#pragma once

#include <span>

#include "streams/erasure/erasure_index.h"
#include "streams/records/stream_index.h"
#include "streams/replica.h"
#include "streams/store/committer.h"
#include "streams/time/expiry_time.h"

namespace moehub {

constexpr const char* kTooManyUnseen = "this key has named too many unknown or expired streams";

// A member's erasures, in memory and on its disk. RecordTable drops the copies that they cover.
// What one covers depends on dates alone, since members see it lapse at different moments. So one that has
// lapsed is stored for as long as a new request can still have a date from before that.
class HeldErasures {
 public:
  HeldErasures(Committer& committer, StreamIndex& streams, const ExpiryTime& time,
               const ReplicaOptions& options)
      : committer_(committer),
        streams_(streams),
        time_(time),
        kept_after_lapse_(options.max_clock_skew + 2 * options.open_timeout) {}

  // The one that covers the same ids as `like`, unless it has lapsed.
  const Erasure* find(const Erasure& like) const;
  // Even if it has.
  const Erasure* find_stored(const Erasure& like) const;
  bool is_on_disk(const Erasure& like) const;
  bool covers(const Erasure& erasure, Micros created_wall, bool ended) const;
  // One of any cause that keeps out such a copy.
  const Erasure* find_over(const StreamId& id, OwnerId owner, Micros created_wall, bool ended,
                           std::span<const StreamId> sources) const;
  // The earliest date of a new stream with this id that no lapsed erasure covers.
  Micros lapsed_at(const StreamId& id, OwnerId owner) const;
  // By the erasures that need no copy: of an id that was not found, of a source, or of all of an owner's.
  Erased how_far_erased_unseen(const StreamId& id, OwnerId owner, Micros created_wall,
                               std::span<const StreamId> sources) const;
  // False if it is new, and its owner has too many of ids that were not found.
  bool has_room_for(const Erasure& unseen) const;

  const ErasureIndex& stored() const { return erasures_; }

  // For one that a start has read.
  void load(const Erasure& erasure);
  // Merges it into any that covers the same ids, and returns the commit that stores that.
  uint64_t add(const Erasure& erasure);
  void forget(Erasure erasure);
  // True if there may be more.
  bool forget_lapsed(size_t limit);
  void change_old_retention(Micros from, Micros to);

 private:
  const Erasure* find_over_follow_up(const StreamId& source, OwnerId owner, Micros created_wall) const;
  bool is_spent(const Erasure& erasure) const;
  void index(const Erasure& erasure, uint64_t commit);
  void unindex(const Erasure& like);

  Committer& committer_;
  StreamIndex& streams_;
  const ExpiryTime& time_;
  const Micros kept_after_lapse_;
  ErasureIndex erasures_;
};

}  // namespace moehub
