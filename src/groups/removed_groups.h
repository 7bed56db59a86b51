#pragma once

#include <map>

#include "plan/cluster_config.h"
#include "protocol/groups.h"

namespace moehub {

// The groups that this node's cluster file has listed and lists no more. Others tell of them for a while, but
// nothing may wait for them. One that it has never listed may be new.
class RemovedGroups {
 public:
  void follow(const ClusterConfig& config) {
    for (auto& [group, is_listed] : ever_listed_) is_listed = false;
    for (const GroupId group : config.groups()) ever_listed_[group] = true;
  }

  // False if that changes nothing.
  bool take_out_of(GroupTable& table) const {
    const auto goes = [this](const GroupNews& row) { return contains(row.group); };
    if (std::ranges::all_of(table.groups, goes) || std::erase_if(table.groups, goes) == 0) return false;
    if (contains(table.home)) table.home = table.groups.front().group;
    return true;
  }

 private:
  bool contains(GroupId group) const { return ever_listed_.contains(group) && !ever_listed_.at(group); }

  std::map<GroupId, bool> ever_listed_;
};

}  // namespace moehub
