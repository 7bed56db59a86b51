#include "groups/chooser.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include <xxhash.h>

#include "base/version.h"
#include "protocol/steady_delay.h"

namespace moehub {
namespace {

// Staying home saves a hop for each token and finds cached prefixes, which is worth this much unevenness, and
// a stream for each worker besides.
constexpr double kHomeAllowance = 1.05;
constexpr double kUsualCoordinatorAllowance = 1.25;
constexpr double kUsualCoordinatorSlack = 8;
// For each table; news is about two rounds old.
constexpr double kPlacedFade = 0.6;
// With fewer streams a group's rate shows the demand, not what it can do.
constexpr uint32_t kBusyStreamsPerWorker = 16;
constexpr double kLargestSpeedError = 1.5;
// A stream that is passed on has all its tokens delayed alike, and keeps its pace.
constexpr Micros kUnfeltDistance = 5 * kMillisecond;

bool is_distant(Micros round_trip, Micros nearest) {
  return is_far_slower(round_trip, nearest, false, kUnfeltDistance);
}

Micros least_known(Micros one, Micros other) {
  return one == 0 || other == 0 ? one + other : std::min(one, other);
}

uint64_t scramble(uint64_t value) {
  for (int round = 0; round < 2; ++round) value = (value ^ value >> 32) * 0x9e3779b97f4a7c15;
  return value ^ value >> 32;
}

bool serves(const GroupNews& group) { return group.fresh() && group.serving && !group.coordinators.empty(); }

bool is_open(const GroupNews& group) { return serves(group) && !group.full && group.speed > 0; }

// Machines of one kind differ, and a lost worker costs more than its share. Busy groups are therefore weighed
// by the tokens that they make, which leads to the same pace for every stream.
std::vector<double> real_speeds(const std::vector<const GroupNews*>& groups) {
  const auto is_busy = [](const GroupNews* group) {
    return group->streams() >= kBusyStreamsPerWorker * group->workers;
  };
  double busy_tokens = 0;
  double busy_speed = 0;
  for (const GroupNews* group : groups) {
    if (!is_busy(group)) continue;
    busy_tokens += group->tokens_per_second;
    busy_speed += group->speed;
  }
  std::vector<double> speeds;
  for (const GroupNews* group : groups) {
    const double stated = group->speed;
    speeds.push_back(!is_busy(group) || busy_tokens == 0
                         ? stated
                         : std::clamp(group->tokens_per_second * busy_speed / busy_tokens,
                                      stated / kLargestSpeedError, stated * kLargestSpeedError));
  }
  return speeds;
}

}  // namespace

// Rendezvous hashing. Saved streams are found by it, so it must never change.
uint32_t slot_of(uint64_t hash, uint32_t slots) {
  const auto score = [hash](uint32_t slot) { return scramble(hash ^ scramble(slot + 1)); };
  uint32_t best = 0;
  for (uint32_t slot = 1; slot < slots; ++slot) {
    if (score(slot) > score(best)) best = slot;
  }
  return best;
}

uint32_t key_epoch_of(const std::vector<GroupId>& key_holders, uint64_t models_digest) {
  uint64_t hash = XXH3_64bits_withSeed(program_version().data(), program_version().size(), models_digest);
  for (const GroupId holder : key_holders) hash = scramble(hash + holder + 1);
  return std::max<uint32_t>(hash, KeyMark::kUnknownEpoch + 1);
}

Chooser::Chooser(GroupTable table, Address self, uint64_t seed)
    : table_(std::move(table)), self_(self), seed_(scramble(seed ^ scramble(self.bits))) {}

void Chooser::update(GroupTable table) {
  table_ = std::move(table);
  for (auto& [coordinator, count] : just_placed_) count *= kPlacedFade;
  std::erase_if(just_placed_, [](const auto& entry) { return entry.second < 0.1; });
}

const GroupNews* Chooser::group_of(NodeId coordinator) const {
  const auto row = std::ranges::find_if(table_.groups, [coordinator](const GroupNews& group) {
    return std::ranges::count(group.coordinators, coordinator, &CoordinatorLoad::node) > 0;
  });
  return row != table_.groups.end() ? &*row : nullptr;
}

GroupId Chooser::group_for_key(uint64_t key_hash) const {
  const std::vector<GroupId>& holders = table_.key_holders;
  return holders.empty() ? table_.home : holders[slot_of(key_hash, holders.size())];
}

std::vector<GroupId> Chooser::groups_to_search(const StreamId& id, uint32_t epoch) const {
  constexpr KeysHeld kAny{KeyMark::kUnknownEpoch, true};
  std::vector<GroupId> groups{id.group()};
  for (const GroupNews& group : table_.groups) {
    const KeysHeld keys = group.keys.value_or(kAny);
    if (group.group == id.group() || keys.epoch == 0 || keys.epoch == epoch) continue;
    if (keys.any_digest || std::ranges::count(table_.key_holders, group.group) > 0)
      groups.push_back(group.group);
  }
  // A group that is away ends the search, so a stream in any other is looked for first.
  std::stable_partition(groups.begin() + 1, groups.end(), [this](GroupId one) {
    return find(one)->fresh() && !find(one)->coordinators.empty();
  });
  return groups;
}

double Chooser::streams_of(const CoordinatorLoad& coordinator) const {
  const auto placed = just_placed_.find(coordinator.node);
  return coordinator.streams + (placed == just_placed_.end() ? 0 : placed->second);
}

double Chooser::streams_of(const GroupNews& group) const {
  double streams = 0;
  for (const CoordinatorLoad& coordinator : group.coordinators) streams += streams_of(coordinator);
  return streams;
}

Micros Chooser::round_trip_to(const GroupNews& group) const {
  Micros nearest = 0;
  for (const CoordinatorLoad& one : group.coordinators) {
    if (one.serving) nearest = least_known(nearest, table_.round_trip_to(one.node));
  }
  return nearest;
}

void Chooser::keep_nearest(std::vector<const GroupNews*>& groups) const {
  Micros nearest = 0;
  for (const GroupNews* group : groups) nearest = least_known(nearest, round_trip_to(*group));
  const auto is_own = [this](const GroupNews* group) {
    return !table_.gateway && group->group == table_.home;
  };
  // A group's only coordinator has no peer by which to measure its site.
  if (const auto own = std::ranges::find_if(groups, is_own);
      own != groups.end() && (*own)->coordinators.size() == 1)
    nearest = 0;
  std::erase_if(groups, [&](const GroupNews* group) {
    return !is_own(group) && is_distant(round_trip_to(*group), nearest);
  });
}

// Fixed for this lane. Its square is exponentially distributed, so over many lanes a group has the most room
// for its aversion with a chance in proportion to the square of its room.
double Chooser::aversion_to(GroupId group) const {
  return std::sqrt(-std::log(std::ldexp(static_cast<double>(scramble(seed_ + group) >> 12) + 0.5, -52)));
}

std::vector<const GroupNews*> Chooser::groups_for(uint64_t model) const {
  std::vector<const GroupNews*> groups;
  for (const GroupNews& group : table_.groups) {
    if (group.model_fingerprint == model) groups.push_back(&group);
  }
  if (std::ranges::any_of(groups, [](const GroupNews* group) { return serves(*group) && !group->standby; }))
    std::erase_if(groups, std::mem_fn(&GroupNews::standby));
  return groups;
}

GroupId Chooser::group_to_wait_in(uint64_t model) const {
  const std::vector<const GroupNews*> groups = groups_for(model);
  const auto best = std::ranges::min_element(groups, {}, [this](const GroupNews* group) {
    return std::tuple(group->group != table_.home, !serves(*group), streams_of(*group));
  });
  return best != groups.end() && serves(**best) ? (*best)->group : table_.home;
}

std::optional<GroupId> Chooser::group_with_room(const std::vector<GroupId>& tried, uint64_t model) const {
  std::vector<const GroupNews*> open = groups_for(model);
  std::erase_if(open, [&](const GroupNews* group) {
    return !is_open(*group) || std::ranges::count(tried, group->group) > 0;
  });
  if (open.empty()) return std::nullopt;
  keep_nearest(open);
  double streams = 1;  // the new one, which leaves some group below its share
  for (const GroupNews* group : open) streams += streams_of(*group);
  const std::vector<double> speeds = real_speeds(open);
  const double total_speed = std::reduce(speeds.begin(), speeds.end());
  std::vector<double> appeal;
  for (size_t i = 0; i < open.size(); ++i) {
    const GroupNews& group = *open[i];
    const double share = streams * speeds[i] / total_speed;
    if (!table_.gateway && group.group == table_.home &&
        streams_of(group) < share * kHomeAllowance + group.workers) {
      return table_.home;
    }
    appeal.push_back((share - streams_of(group)) / aversion_to(group.group));
  }
  return open[std::ranges::max_element(appeal) - appeal.begin()]->group;
}

NodeId Chooser::coordinator_in(GroupId group, const std::vector<NodeId>& tried,
                               const std::function<bool(NodeId)>& doubted) const {
  const GroupNews* row = find(group);
  if (!row || row->coordinators.empty() || std::ranges::count(table_.unaware_groups, group) > 0) return 0;
  const CoordinatorLoad& usual = row->coordinators[scramble(self_.bits + group) % row->coordinators.size()];
  const Micros nearest = round_trip_to(*row);
  const auto rank = [&](const CoordinatorLoad& one) {
    const double streams = streams_of(one);
    return std::tuple(
        std::ranges::count(tried, one.node) > 0, doubted(one.node), row->fresh() && !one.serving,
        row->fresh() && one.lags, is_distant(table_.round_trip_to(one.node), nearest),
        table_.gateway || &one == &usual ? streams
                                         : streams * kUsualCoordinatorAllowance + kUsualCoordinatorSlack);
  };
  const CoordinatorLoad& best = *std::ranges::min_element(row->coordinators, {}, rank);
  return std::get<0>(rank(best)) ? 0 : best.node;
}

}  // namespace moehub
