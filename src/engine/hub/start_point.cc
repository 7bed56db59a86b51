#include "engine/hub/start_point.h"

#include <algorithm>
#include <functional>
#include <set>
#include <tuple>

namespace moehub {
namespace {

bool is_in_cache(const SpanOffer& offer, uint32_t position) {
  return position == 0 || (offer.earliest <= position && position <= offer.length);
}

bool is_among(const std::vector<BlockRange>& starts, uint32_t position) {
  const auto range = std::ranges::lower_bound(starts, position / kBlockRows, {}, &BlockRange::last);
  return position % kBlockRows == 0 && range != starts.end() && range->first <= position / kBlockRows;
}

// 0 for the hop's primary, then its mirrors, then all others.
size_t rank_in(const Hop& hop, Address runner) {
  return runner == hop.primary ? 0 : 1 + (std::ranges::find(hop.mirrors, runner) - hop.mirrors.begin());
}

// Nobody if no runner can start the span at `position`.
Address best_primary(const std::vector<RunnerOffer>& offers, PartId span, const Hop& wanted,
                     uint32_t position, RoomOffer worst_room) {
  Address best;
  std::tuple<bool, RoomOffer, bool, bool, size_t> best_rank;
  for (const auto& [runner, offer, is_last_resort, is_occupied, is_dead_end] : offers) {
    if (offer.span != span || is_dead_end || offer.room > worst_room ||
        !(is_in_cache(offer, position) || is_among(offer.anywhere, position))) {
      continue;
    }
    const bool reads_disk = !is_in_cache(offer, position) && !is_among(offer.in_memory, position);
    const std::tuple rank(is_last_resort, offer.room, reads_disk, is_occupied, rank_in(wanted, runner));
    if (!best || rank < best_rank) std::tie(best, best_rank) = std::tie(runner, rank);
  }
  return best;
}

// A first mirror without room gives way to any other runner that has some.
void find_room_for_mirror(const std::vector<RunnerOffer>& offers, PartId span, Hop& hop) {
  const auto is_full = [&](const RunnerOffer& it) {
    return it.offer.span == span && it.runner == hop.mirrors[0] && it.offer.room != RoomOffer::kFree;
  };
  if (std::ranges::none_of(offers, is_full)) return;
  const auto other = std::ranges::find_if(offers, [&](const RunnerOffer& it) {
    return it.offer.span == span && it.offer.room == RoomOffer::kFree && it.runner != hop.primary &&
           !it.is_last_resort;
  });
  if (other != offers.end()) hop.mirrors = {other->runner};
}

std::optional<StartPoint> start_at(const std::vector<RunnerOffer>& offers, const Route& wanted,
                                   uint32_t position, RoomOffer worst_room) {
  StartPoint start{position};
  for (PartId span = 0; span < wanted.size(); ++span) {
    const Address primary = best_primary(offers, span, wanted[span], position, worst_room);
    if (!primary) return std::nullopt;
    start.takes_kept_blocks |= std::ranges::any_of(offers, [&](const RunnerOffer& it) {
      return it.runner == primary && it.offer.span == span && !is_in_cache(it.offer, position);
    });
    find_room_for_mirror(offers, span, start.route.emplace_back(hop_run_by(primary, wanted[span])));
  }
  return start;
}

std::optional<StartPoint> latest_start(const std::vector<RunnerOffer>& offers, const Route& wanted,
                                       uint32_t latest, uint32_t worth_a_move, RoomOffer worst_room) {
  std::set<uint32_t, std::greater<>> positions{0};
  for (const RunnerOffer& it : offers) {
    const uint32_t length = std::min(it.offer.length, latest);
    positions.insert({length, length / kBlockRows * kBlockRows});
    for (const BlockRange& starts : it.offer.anywhere)
      positions.insert(std::min(starts.last, latest / kBlockRows) * kBlockRows);
  }
  const auto wanted_primaries = [&](const StartPoint& start) {
    return std::ranges::count_if(
        start.route, [&, span = 0](const Hop& hop) mutable { return hop.primary == wanted[span++].primary; });
  };
  std::optional<StartPoint> best;
  uint32_t earliest = 0;
  for (auto position = positions.lower_bound(latest); position != positions.end() && *position >= earliest;
       ++position) {
    std::optional<StartPoint> start = start_at(offers, wanted, *position, worst_room);
    if (!start || (best && wanted_primaries(*start) <= wanted_primaries(*best))) continue;
    if (!best) earliest = *position - std::min(*position, worth_a_move);
    best = std::move(start);
  }
  return best;
}

}  // namespace

std::optional<StartPoint> find_start_point(const std::vector<RunnerOffer>& offers, const Route& wanted,
                                           uint32_t latest, uint32_t worth_a_move) {
  std::optional<StartPoint> free = latest_start(offers, wanted, latest, worth_a_move, RoomOffer::kFree);
  if (free && free->position + kRowsWorthAMirror > latest) return free;
  std::optional<StartPoint> start = latest_start(offers, wanted, latest, worth_a_move, RoomOffer::kOfMirrors);
  if (!start) return latest_start(offers, wanted, latest, worth_a_move, RoomOffer::kOfYoungerStreams);
  return free && free->position + kRowsWorthAMirror > start->position ? free : start;
}

Hop hop_run_by(Address primary, const Hop& wanted) {
  if (primary == wanted.primary) return wanted;
  const Address second = wanted.mirrors[wanted.mirrors[0] == primary ? 1 : 0];
  return {primary, {wanted.primary, wanted.mirrors[1] ? second : Address{}}};
}

std::set<Address> runners_of(const Route& route) {
  std::set<Address> runners;
  for (const Hop& hop : route) runners.insert({hop.primary, hop.mirrors[0], hop.mirrors[1]});
  runners.erase(Address{});
  return runners;
}

bool is_on(const Route& route, Address runner) {
  return std::ranges::any_of(route, [&](const Hop& hop) {
    return hop.primary == runner || std::ranges::count(hop.mirrors, runner) > 0;
  });
}

}  // namespace moehub
