#pragma once

// Carries a plan's steps out.

#include "admin/cluster_client.h"
#include "admin/deploy/steps.h"

namespace moehub::deploy {

struct Rollout {
  const Goal& goal;
  const Ssh& ssh;
  ClusterAddress address;
  Micros patience = 0;  // for one node to drain, or for a step's nodes to stop or come up
  bool drains = true;
  std::set<GroupId> short_groups;  // as in the plan

  // A host that cannot be updated is added to `missed`.
  Result<> carry_out(const Step& step, std::map<std::string, std::string>& missed) const;
};

}  // namespace moehub::deploy
