#pragma once

#include <map>
#include <vector>

#include "protocol/groups.h"

namespace moehub {

// Which groups exist, as far as this node has heard. A cluster file can add one, but neither a file that
// lacks it nor its silence takes it out: the file may be old, and the group may only be away.
class Census {
 public:
  void merge(const GroupFact& fact);
  void merge(const std::vector<GroupFact>& facts);
  // Overrules a removal.
  void bring_back(GroupId group);
  void remove(GroupId group, uint64_t birth, Micros wall = 0);
  // `table` has been completed.
  void note_formats(const GroupTable& table);

  // Its generation is 0 if nothing is known of it.
  GroupFact of(GroupId group) const;
  std::vector<GroupFact> facts() const;
  // Gives a row without coordinators to each group that exists and has none, and sets the common format.
  void complete(GroupTable& table) const;
  // `table` has its news.
  void list_unaware_groups(GroupTable& table) const;

 private:
  std::map<GroupId, GroupFact> facts_;
};

}  // namespace moehub
