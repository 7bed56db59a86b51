#include "groups/silences.h"

namespace moehub {

void Silences::update(const GroupTable& table, bool has_majority, Micros now) {
  home_ = table.home;
  for (const GroupNews& row : table.groups) {
    Contact& contact = contacts_[row.group];
    const bool is_in_touch = row.group == home_ ? has_majority : row.fresh();
    // This process may have been frozen.
    if (!is_in_touch || now - contact.last_at >= kNewsLife) contact.since = kNever;
    if (is_in_touch) contact = {std::min(contact.since, now), now};
  }
}

Micros Silences::in_touch_for(GroupId group, Micros now) const {
  const auto found = contacts_.find(group);
  if (found == contacts_.end() || now - found->second.last_at >= kNewsLife) return 0;
  return now - std::min(found->second.since, now);
}

Micros Silences::of(GroupId group, const GroupTable& table, Micros now) const {
  const auto heard = contacts_.find(group);
  Micros silence = heard == contacts_.end() ? kNever : now - heard->second.last_at;
  for (const GroupNews& row : table.groups) {
    if (row.group != group && !row.coordinators.empty())
      silence = std::min(silence, in_touch_for(row.group, now));
  }
  return silence;
}

}  // namespace moehub
