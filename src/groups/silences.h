#pragma once

#include <map>

#include "protocol/groups.h"

namespace moehub {

// For how long the cluster has had no news of a group. Time counts only while this coordinator would have
// been told of any: while it reaches a majority of its own group, and hears every other that its file lists.
class Silences {
 public:
  // Call several times a second.
  void update(const GroupTable& table, bool has_majority, Micros now);

  // For long enough to have heard every group within its own group's reach.
  bool has_listened(Micros now) const { return in_touch_for(home_, now) >= kNewsLife; }
  Micros of(GroupId group, const GroupTable& table, Micros now) const;

 private:
  struct Contact {
    Micros since = kNever;  // without a break; kNever during one
    Micros last_at = 0;
  };

  Micros in_touch_for(GroupId group, Micros now) const;

  GroupId home_ = 0;
  std::map<GroupId, Contact> contacts_;
};

}  // namespace moehub
