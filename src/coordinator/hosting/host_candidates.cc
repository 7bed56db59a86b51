#include "coordinator/hosting/host_candidates.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include <xxhash.h>

#include "protocol/steady_delay.h"

namespace moehub {
namespace {

// A guest's tokens are all delayed alike, so it keeps its pace.
constexpr Micros kUnfeltDistance = 5 * kMillisecond;

struct GroupOffer {
  const GroupNews* group = nullptr;
  const CoordinatorLoad* host = nullptr;
  Micros round_trip_us = 0;
};

// Exponentially distributed over streams. So if each is divided by a weight, it is the least in proportion to
// that.
double lot_of(const StreamId& id, uint64_t rival) {
  const uint64_t hash = XXH3_64bits_withSeed(&id, sizeof id, rival);
  return -std::log(std::ldexp(static_cast<double>(hash >> 12) + 0.5, -52));
}

const CoordinatorLoad* host_in(const GroupNews& group, const HostWanted& wanted, bool takes_laggards,
                               const std::function<bool(NodeId)>& is_doubted) {
  const auto rank = [&](const CoordinatorLoad& one) {
    return std::tuple(!wanted.is_saved && one.spare_streams == 0, lot_of(wanted.id, one.node));
  };
  const CoordinatorLoad* best = nullptr;
  for (const CoordinatorLoad& one : group.coordinators) {
    if (!one.hosts || (wanted.needs_spare_room && one.spare_streams == 0) || is_doubted(one.node)) continue;
    if (one.lags && !takes_laggards) continue;
    if (best == nullptr || rank(one) < rank(*best)) best = &one;
  }
  return best;
}

std::vector<HostCandidate> candidates_in(const GroupTable& table, const HostWanted& wanted,
                                         bool takes_laggards, const std::function<bool(NodeId)>& is_doubted) {
  std::vector<GroupOffer> offers;
  Micros nearest = kNever;
  for (const GroupNews& group : table.groups) {
    if (!group.fresh() || group.model_fingerprint != wanted.model_fingerprint) continue;
    const CoordinatorLoad* host =
        host_in(group, wanted, takes_laggards || group.group == table.home, is_doubted);
    if (host == nullptr || (group.standby && wanted.needs_spare_room)) continue;
    const GroupOffer& offer = offers.emplace_back(GroupOffer{&group, host, table.round_trip_to(host->node)});
    if (offer.round_trip_us > 0) nearest = std::min(nearest, offer.round_trip_us);
  }
  std::ranges::sort(offers, {}, [&](const GroupOffer& offer) {
    const GroupNews& group = *offer.group;
    return std::tuple(
        group.group != wanted.rows_at, group.standby, group.group != table.home,
        offer.host->spare_streams == 0,
        offer.round_trip_us > 0 && is_far_slower(offer.round_trip_us, nearest, false, kUnfeltDistance),
        lot_of(wanted.id, group.group) / std::max(1U, group.speed));
  });
  std::vector<HostCandidate> candidates;
  for (const auto& [group, host, round_trip_us] : offers) {
    if (candidates.empty() || wanted.is_saved || !group->standby)
      candidates.push_back({host->node, group->group, group->streams(), group->speed, round_trip_us,
                            !wanted.is_saved && host->spare_streams == 0});
  }
  return candidates;
}

}  // namespace

// Another group's coordinator that lags is the last resort.
std::vector<HostCandidate> host_candidates(const GroupTable& table, const HostWanted& wanted,
                                           const std::function<bool(NodeId)>& is_doubted) {
  std::vector<HostCandidate> quick = candidates_in(table, wanted, /*takes_laggards=*/false, is_doubted);
  if (!quick.empty() || wanted.needs_spare_room) return quick;
  return candidates_in(table, wanted, /*takes_laggards=*/true, is_doubted);
}

}  // namespace moehub
