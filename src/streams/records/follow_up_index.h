#pragma once

#include <span>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/ids.h"

namespace moehub {

// Which of a member's records hold copies of other streams' text. It keeps no list for each source, since
// those of a conversation would grow with the square of its turns.
class FollowUpIndex {
 public:
  // Each add() needs a remove() with the same arguments.
  void add(OwnerId owner, const StreamId& id, std::span<const StreamId> sources);
  void remove(OwnerId owner, const StreamId& id, std::span<const StreamId> sources);

  bool is_copied(OwnerId owner, const StreamId& source) const { return copies_.contains({owner, source}); }
  // All of the owner's follow-ups, in order, if any has one of these sources. Otherwise none.
  std::vector<StreamId> candidates(OwnerId owner, std::span<const StreamId> sources) const;

 private:
  using Owned = std::pair<OwnerId, StreamId>;

  absl::btree_multiset<Owned> follow_ups_;
  absl::btree_map<Owned, size_t> copies_;  // of each source
};

}  // namespace moehub
