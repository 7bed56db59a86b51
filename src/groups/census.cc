#include "groups/census.h"

#include <ranges>

#include "base/probe.h"
#include "streams/store/formats.h"

namespace moehub {

// The same rule as the ledger's, where these are saved.
void Census::merge(const GroupFact& fact) {
  GroupFact& known = facts_.try_emplace(fact.group, fact).first->second;
  if (fact.generation > known.generation) known = fact;
  if (fact.generation < known.generation) return;
  known.birth = std::max(known.birth, fact.birth);
  known.longest_life = std::max(known.longest_life, fact.longest_life);
  known.was_given_keys |= fact.was_given_keys;
  known.common_format = std::max(known.common_format, fact.common_format);
  known.removed_wall = std::max(known.removed_wall, fact.removed_wall);
}

void Census::merge(const std::vector<GroupFact>& facts) {
  for (const GroupFact& fact : facts) merge(fact);
}

void Census::note_formats(const GroupTable& table) {
  GroupFact own = of(table.home);
  // The first format is left out, so that it marks a cluster which has run an earlier release.
  const bool has_later_format = table.whole_at != 0 && table.lowest_format() > kFirstFormat;
  own.common_format = std::max(table.common_format, has_later_format ? table.lowest_format() : 0);
  merge(own);
}

void Census::bring_back(GroupId group) {
  const GroupFact known = of(group);
  if (known.exists()) return;
  if (known.generation != 0) MOEHUB_PROBE("groups.number_used_again");
  facts_[group] = {group,
                   known.generation + 1,
                   0,
                   known.longest_life,
                   known.was_given_keys,
                   known.common_format,
                   known.removed_wall};
}

void Census::remove(GroupId group, uint64_t birth, Micros wall) {
  GroupFact fact = of(group);
  fact.generation = std::max<uint64_t>(fact.generation + fact.generation % 2, 2);
  fact.birth = birth;
  fact.was_given_keys = false;
  fact.removed_wall = wall;
  merge(fact);
}

GroupFact Census::of(GroupId group) const {
  const auto found = facts_.find(group);
  return found != facts_.end() ? found->second : GroupFact{.group = group, .generation = 0};
}

std::vector<GroupFact> Census::facts() const {
  const auto all = std::views::values(facts_);
  return {all.begin(), all.end()};
}

void Census::complete(GroupTable& table) const {
  for (const auto& [group, fact] : facts_) {
    table.common_format = std::max(table.common_format, fact.common_format);
    if (fact.exists() && table.find(group) == nullptr)
      table.groups.insert(std::ranges::lower_bound(table.groups, group, {}, &GroupNews::group),
                          {.group = group});
  }
}

void Census::list_unaware_groups(GroupTable& table) const {
  table.unaware_groups.clear();
  for (const GroupNews& row : table.groups) {
    const GroupFact fact = of(row.group);
    const bool was_closed_first = !fact.exists() && fact.birth != 0;
    if (fact.generation <= 1 || was_closed_first) continue;
    const bool is_aware = row.age != kNever && (row.tenure % 2 == 0 || row.tenure >= fact.generation);
    if (!is_aware) table.unaware_groups.push_back(row.group);
  }
}

}  // namespace moehub
