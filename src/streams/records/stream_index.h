#pragma once

#include <map>
#include <optional>
#include <ranges>

#include <absl/container/btree_set.h>

#include "streams/records/ended_index.h"
#include "streams/records/follow_up_index.h"
#include "streams/records/key_index.h"

namespace moehub {

// Finds a member's streams by their owner, key or sources. A stream is here once for each thing that is left
// of it: a record in memory, an ending, an erasure. Each add() needs a remove() with the same value.
class StreamIndex {
 public:
  void add(const Record& record);
  void remove(const Record& record);
  void add(const StreamId& id, const EndedEntry& entry);
  void remove(const StreamId& id, const EndedEntry& entry);
  // Adds each, but faster.
  void add_all(const EndedIndex& endings);
  void add(const Erasure& erasure);
  void remove(const Erasure& erasure);

  // In order of id. Of erasures, only those that a user asked for count.
  std::optional<StreamId> first_of(OwnerId owner, const StreamId& after) const;
  const KeyIndex& keys() const { return keys_; }
  const FollowUpIndex& follow_ups() const { return follow_ups_; }

  // These are about every record that the member has held since it started.
  void note_created(OwnerId owner, Micros wall);
  Micros latest_created_wall(OwnerId owner) const;
  auto owners() const { return std::views::keys(latest_created_wall_); }

 private:
  void add(const StreamId& id, OwnerId owner, const KeyMark& key, std::span<const StreamId> sources);
  void remove(const StreamId& id, OwnerId owner, const KeyMark& key, std::span<const StreamId> sources);

  std::map<OwnerId, absl::btree_multiset<StreamId>> by_owner_;
  KeyIndex keys_;
  FollowUpIndex follow_ups_;
  std::map<OwnerId, Micros> latest_created_wall_;
};

}  // namespace moehub
