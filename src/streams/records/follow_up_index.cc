#include "streams/records/follow_up_index.h"

#include <algorithm>

namespace moehub {

void FollowUpIndex::add(OwnerId owner, const StreamId& id, std::span<const StreamId> sources) {
  if (!sources.empty()) follow_ups_.emplace(owner, id);
  for (const StreamId& source : sources) ++copies_[{owner, source}];
}

void FollowUpIndex::remove(OwnerId owner, const StreamId& id, std::span<const StreamId> sources) {
  if (!sources.empty()) follow_ups_.erase(follow_ups_.find({owner, id}));
  for (const StreamId& source : sources) {
    if (--copies_.at({owner, source}) == 0) copies_.erase({owner, source});
  }
}

std::vector<StreamId> FollowUpIndex::candidates(OwnerId owner, std::span<const StreamId> sources) const {
  if (std::ranges::none_of(sources, [&](const StreamId& source) { return is_copied(owner, source); }))
    return {};
  std::vector<StreamId> ids;
  for (auto next = follow_ups_.lower_bound({owner, {}}); next != follow_ups_.end() && next->first == owner;
       ++next) {
    if (ids.empty() || ids.back() != next->second) ids.push_back(next->second);
  }
  return ids;
}

}  // namespace moehub
