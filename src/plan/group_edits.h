#pragma once

// The edits of a cluster file by which a group replaces another. Each states where it means every name to
// lead, and fails if the edited file would lead one elsewhere. Every folder must be spelt in one way.

#include <vector>

#include "plan/offers.h"

namespace moehub {

// Appends the groups of `design`, a settled cluster of its own, as standby groups with the next numbers and
// names. No name moves.
Result<ClusterConfig> with_standby_groups(const ClusterConfig& design, const OwnNames& own,
                                          const ClusterConfig& config);

// Puts `from` on standby and `to` in service. The names that led to a model which leaves service become
// aliases of its heir. It keeps them as aliases too, and so gets them back when it is in service again.
Result<ClusterConfig> switched(const std::vector<GroupId>& from, const std::vector<GroupId>& to,
                               const OwnNames& own, const ClusterConfig& config);

// For standby groups. If the top level's model and cut are left without workers, those of a group with the
// default model take their place.
Result<ClusterConfig> without_workers(const std::vector<GroupId>& groups, const OwnNames& own,
                                      const ClusterConfig& config);

// For groups without workers. Their models go too, unless another group has them.
Result<ClusterConfig> without_coordinators(const std::vector<GroupId>& groups, const OwnNames& own,
                                           const ClusterConfig& config);

// For an edit that gives groups another model in place. A model that is left without workers passes its
// aliases on.
void let_aliases_follow_groups(const ClusterConfig& before, ClusterConfig& edited);

}  // namespace moehub
