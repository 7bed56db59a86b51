#pragma once

#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "protocol/groups.h"

namespace moehub {

// Which of `slots` a key's hash belongs to. One more slot takes an equal share from each, and moves no other.
uint32_t slot_of(uint64_t hash, uint32_t slots);

// For a KeyMark. Under one epoch, one key and body always get the same id in the same group.
uint32_t key_epoch_of(const std::vector<GroupId>& key_holders, uint64_t models_digest);
// The part of that which is this release's.
inline uint32_t own_key_naming() { return key_epoch_of({}, 0); }

// One API lane's choice of a group for a new stream, and of a coordinator in another group.
class Chooser {
 public:
  Chooser(GroupTable table, Address self, uint64_t seed);

  void update(GroupTable table);
  const GroupTable& table() const { return table_; }
  const GroupNews* find(GroupId group) const { return table_.find(group); }
  const GroupNews* group_of(NodeId coordinator) const;

  // Depends on nothing but the hash and the cluster file's key_groups.
  GroupId group_for_key(uint64_t key_hash) const;
  uint32_t key_epoch(uint64_t models_digest) const { return key_epoch_of(table_.key_holders, models_digest); }
  // Where an earlier attempt at this id may be: its own group first, then those with keys of other epochs.
  std::vector<GroupId> groups_to_search(const StreamId& id, uint32_t epoch) const;
  // Home while it is about as busy as the others. Otherwise a group below its share. Each lane favours a few
  // of those: lanes with the same old news must not all pick the emptiest, and each group that a lane uses
  // costs a link. Distant groups are used only when no near one has room. Nothing if no group outside `tried`
  // has room. `model` is a fingerprint.
  std::optional<GroupId> group_with_room(const std::vector<GroupId>& tried, uint64_t model) const;
  // For when none has room: home, unless only others are for that model.
  GroupId group_to_wait_in(uint64_t model) const;
  // The least busy for a gateway. Any other lane keeps to one coordinator of each group, and so to one link,
  // unless that is much busier than another. It takes one that is `doubted`, said not to serve or to lag, or
  // distant, only as a last resort. 0 if all have been tried.
  NodeId coordinator_in(GroupId group, const std::vector<NodeId>& tried,
                        const std::function<bool(NodeId)>& doubted) const;
  // Counts a new or moved stream until the news includes it.
  void count_placed(NodeId coordinator) { ++just_placed_[coordinator]; }

 private:
  // Those on standby count only if no other serves.
  std::vector<const GroupNews*> groups_for(uint64_t model) const;
  // 0 if unknown. A group is as near as its nearest coordinator.
  Micros round_trip_to(const GroupNews& group) const;
  void keep_nearest(std::vector<const GroupNews*>& groups) const;
  double aversion_to(GroupId group) const;
  double streams_of(const GroupNews& group) const;
  double streams_of(const CoordinatorLoad& coordinator) const;

  GroupTable table_;
  const Address self_;
  const uint64_t seed_;
  std::unordered_map<NodeId, double> just_placed_;
};

}  // namespace moehub
