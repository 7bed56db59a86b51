#include "plan/placement.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

namespace moehub {
namespace {

constexpr uint32_t kCopiesLeftByAMove = 2;
constexpr uint32_t kComfortableCopies = 3;
// Measured loads wander; estimated ones do not.
constexpr double kMeasuredMargin = 1.25;
constexpr double kEstimatedMargin = 1.05;
// A few milliseconds, on a lane that also saves tokens.
constexpr size_t kMostSearchSteps = 200'000;
constexpr size_t kMostSeatsToClear = 16;
constexpr size_t kMostRoundsToSettle = 4;

enum class Prefer : uint8_t { kLeastBusy, kMostRoom };

// The seats, with the running totals that each choice needs.
class Board {
 public:
  Board(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats,
        Prefer prefer = Prefer::kLeastBusy)
      : needs_(needs), seats_(seats), prefer_(prefer), used_(seats.size()), holders_(needs.size()) {
    std::set<uint32_t> machines;
    for (const WorkerSeat& seat : seats) machines.insert(seat.machine);
    // On a single machine, copies can still outlive a process.
    one_machine_ = machines.size() == 1;
    domain_count_ = one_machine_ ? seats.size() : machines.size();
    for (size_t seat = 0; seat < seats.size(); ++seat) {
      for (const PartId part : std::exchange(seats[seat].parts, {})) {
        if (part < needs.size() && may_hold(seat, part)) add(seat, part);
      }
    }
    // Larger caches or less memory can leave a seat too full. Its commonest parts go.
    for (size_t seat = 0; seat < seats.size(); ++seat) {
      const auto commonness = [this](PartId part) { return std::pair(copies(part), part); };
      while (!has_room(seat, {})) remove(seat, std::ranges::max(seats[seat].parts, {}, commonness));
    }
  }

  uint32_t copies(PartId part) const { return holders_[part].domains.size(); }
  uint32_t required(PartId part) const { return std::min<uint32_t>(needs_[part].min_copies, domain_count_); }
  bool is_huddled(PartId part) const {
    return copies(part) == 1 && std::min(holders_[part].count, required(part)) > 1;
  }
  // Whether `part` would stay on a machine that `huddled` is not on, if `seat` gave it up.
  bool stays_apart_from(PartId huddled, size_t seat, PartId part) const {
    return copies_without(seat, part) >
           holders_[part].domains.count(holders_[huddled].domains.begin()->first);
  }
  bool is_thin(PartId part) const { return holders_[part].count < kComfortableCopies; }
  bool is_plentiful(PartId part) const { return holders_[part].count > kComfortableCopies; }
  // Copies outside a shard's team do not count, or a worker that joins late would be given nothing.
  bool wants_more(PartId part) const {
    if (holders_[part].count < needs_[part].max_copies) return true;
    if (!needs_[part].team || leads_a_team(part)) return false;
    uint32_t in_team = 0;
    for (size_t seat = 0; seat < seats_.size(); ++seat)
      in_team += belongs(seat, part) && std::ranges::binary_search(seats_[seat].parts, part);
    return in_team < needs_[part].max_copies;
  }
  double pressure(PartId part, double lost_speed = 0) const {
    return needs_[part].load / std::max(holders_[part].speed - lost_speed, 1e-9);
  }
  bool adds_a_domain(size_t seat, PartId part) const {
    return !holders_[part].domains.contains(domain(seat));
  }

  bool fits(size_t seat, PartId part) const { return has_room(seat, needs_[part]) && may_hold(seat, part); }

  bool leads_a_team(PartId part) const { return needs_[part].team == part; }
  // Whether an extra copy would be of use there.
  bool belongs(size_t seat, PartId part) const {
    const std::optional<PartId> team = needs_[part].team;
    if (!team || needs_[*team].max_copies == 0) return true;
    const std::vector<PartId>& parts = seats_[seat].parts;
    if (!leads_a_team(part)) return std::ranges::binary_search(parts, *team);
    return parts.empty() || !leads_a_team(parts.front());
  }

  // The spans whose teams `seat` could join, those with the most load for their speed first.
  std::vector<PartId> teams_open_to(size_t seat) const {
    std::vector<PartId> spans;
    for (PartId span = 0; span < needs_.size() && leads_a_team(span); ++span) {
      if (belongs(seat, span) && may_hold(seat, span)) spans.push_back(span);
    }
    std::ranges::stable_sort(spans, std::greater(), [this](PartId span) { return pressure(span); });
    return spans;
  }

  void form_teams() {
    for (size_t seat = 0; seat < seats_.size(); ++seat) {
      const std::vector<PartId> spans = teams_open_to(seat);
      const auto best = std::ranges::find_if(spans, [&](PartId span) { return fits(seat, span); });
      if (best != spans.end()) add(seat, *best);
    }
  }

  // The preferred seat with room, on a machine without a copy if possible.
  template <typename Allowed>
  std::optional<size_t> best_seat(PartId part, Allowed allowed) const {
    std::optional<size_t> best;
    std::tuple<bool, size_t, double> best_rank;
    const std::vector<size_t> distances = ring_distances(part);
    for (size_t seat = 0; seat < seats_.size(); ++seat) {
      if (!fits(seat, part) || !allowed(seat)) continue;
      const std::tuple rank(!adds_a_domain(seat, part), distances[seat], drawback(seat, needs_[part]));
      if (best && rank >= best_rank) continue;
      best = seat;
      best_rank = rank;
    }
    return best;
  }

  void add(size_t seat, PartId part) {
    std::vector<PartId>& parts = seats_[seat].parts;
    parts.insert(std::ranges::upper_bound(parts, part), part);
    count(seat, part, 1);
  }

  void remove(size_t seat, PartId part) {
    std::erase(seats_[seat].parts, part);
    count(seat, part, -1);
  }

  uint32_t copies_without(size_t seat, PartId part) const {
    return copies(part) - (holders_[part].domains.at(domain(seat)) == 1);
  }
  // Whether `part` has copies enough without the one on `seat`.
  bool is_extra(size_t seat, PartId part) const {
    return copies_without(seat, part) >= std::max(required(part), kCopiesLeftByAMove);
  }

  // Frees room for `part` on `seat`, coolest parts first, by giving up those that `give_up` can do without.
  // Changes nothing unless it succeeds.
  template <typename GiveUp>
  bool swap_in(size_t seat, PartId part, GiveUp give_up) {
    std::vector<PartId> held = seats_[seat].parts;
    if (!may_hold(seat, part)) return false;
    std::ranges::stable_sort(held, {}, [&](PartId other) { return pressure(other, seats_[seat].speed); });
    std::vector<std::pair<PartId, std::optional<size_t>>> undo;
    for (const PartId other : held) {
      std::optional<size_t> new_seat;
      if (fits(seat, part) || !give_up(other, new_seat)) continue;
      remove(seat, other);
      if (new_seat) add(*new_seat, other);
      undo.emplace_back(other, new_seat);
    }
    if (fits(seat, part)) {
      add(seat, part);
      return true;
    }
    for (const auto& [other, new_seat] : undo) {
      if (new_seat) remove(*new_seat, other);
      add(seat, other);
    }
    return false;
  }

 private:
  struct Used {
    uint64_t bytes = 0;
    uint32_t experts = 0;
    double load = 0;
  };
  struct Holders {
    std::map<uint32_t, uint32_t> domains;  // copies on each
    uint32_t count = 0;
    double speed = 0;
  };

  bool has_room(size_t seat, const PartNeed& need) const {
    return used_[seat].bytes + need.bytes() <= seats_[seat].memory &&
           used_[seat].experts + need.experts <= seats_[seat].max_experts;
  }
  bool may_hold(size_t seat, PartId part) const {
    return !std::ranges::binary_search(seats_[seat].parts, part) && !holds(seats_[seat].barred, part);
  }

  uint32_t domain(size_t seat) const { return one_machine_ ? seats_[seat].node : seats_[seat].machine; }

  // From the shard's place to each seat of its team; the other seats come after those.
  std::vector<size_t> ring_distances(PartId part) const {
    std::vector<size_t> distances(seats_.size(), seats_.size());
    const PartNeed& need = needs_[part];
    if (!need.team || leads_a_team(part) || prefer_ == Prefer::kMostRoom) return distances;
    std::vector<size_t> team;
    for (size_t seat = 0; seat < seats_.size(); ++seat) {
      if (belongs(seat, part)) team.push_back(seat);
    }
    const size_t first = static_cast<size_t>(need.ring_place * team.size()) + need.ring_turns;
    // Where a seat has two shards, the second's copies lie far apart, so that load has a second way round.
    const bool crosses = need.ring_width * team.size() < 0.6 &&
                         static_cast<size_t>(2 * need.ring_place * team.size()) % 2 == 1;
    size_t stride = 1;
    while (crosses && (stride * stride < team.size() || std::gcd(stride, team.size()) > 1)) ++stride;
    for (size_t step = 0; step < team.size(); ++step)
      distances[team[(first + step * stride) % team.size()]] = step;
    return distances;
  }

  double drawback(size_t seat, const PartNeed& need) const {
    if (prefer_ == Prefer::kLeastBusy) return (used_[seat].load + need.load) / seats_[seat].speed;
    const double room = 1.0 * (seats_[seat].memory - used_[seat].bytes) / need.bytes();
    if (need.experts == 0) return -room;
    return -std::min(room, 1.0 * (seats_[seat].max_experts - used_[seat].experts) / need.experts);
  }

  void count(size_t seat, PartId part, int sign) {
    used_[seat].bytes += sign * needs_[part].bytes();
    used_[seat].experts += sign * needs_[part].experts;
    used_[seat].load += sign * needs_[part].load;
    Holders& holders = holders_[part];
    holders.count += sign;
    holders.speed += sign * static_cast<double>(seats_[seat].speed);
    holders.domains[domain(seat)] += sign;
    if (holders.domains[domain(seat)] == 0) holders.domains.erase(domain(seat));
  }

  const std::vector<PartNeed>& needs_;
  std::vector<WorkerSeat>& seats_;
  const Prefer prefer_;
  std::vector<Used> used_;
  std::vector<Holders> holders_;
  bool one_machine_ = false;
  size_t domain_count_ = 0;
};

enum class Cost : uint8_t { kExtraCopies, kHandingOn, kARunner, kSecondCopies };

// Makes room at the cost of extra copies, or failing that by handing parts on to workers that have room, or
// by taking a worker out of its team.
// A worker loads only after it has dropped, so one that gives up parts (`moved`) is never handed any.
bool make_room(Board& board, PartId part, Moves moves, std::vector<bool>& moved) {
  for (const Cost cost : {Cost::kExtraCopies, Cost::kHandingOn, Cost::kARunner, Cost::kSecondCopies}) {
    if (cost == Cost::kSecondCopies && (moves != Moves::kLastResort || board.copies(part) > 0)) break;
    for (size_t seat = 0; seat < moved.size(); ++seat) {
      if (moved[seat] || !board.adds_a_domain(seat, part)) continue;
      std::vector<size_t> involved{seat};
      const auto give_up = [&](PartId other, std::optional<size_t>& new_seat) {
        if (board.leads_a_team(other) && cost < Cost::kARunner) return false;
        if (board.is_extra(seat, other)) return true;
        if (cost == Cost::kSecondCopies) return board.copies_without(seat, other) > 0;
        if (cost == Cost::kExtraCopies) return false;
        if (moves < Moves::kAnyQuick && board.copies(other) < kCopiesLeftByAMove) return false;
        new_seat =
            board.best_seat(other, [&](size_t to) { return !moved[to] && board.adds_a_domain(to, other); });
        if (new_seat) involved.push_back(*new_seat);
        return new_seat.has_value();
      };
      if (!board.swap_in(seat, part, give_up)) continue;
      for (const size_t each : involved) moved[each] = moves < Moves::kAnyQuick;
      return true;
    }
  }
  return false;
}

std::vector<PartId> largest_first(const std::vector<PartNeed>& needs) {
  std::vector<PartId> parts(needs.size());
  std::iota(parts.begin(), parts.end(), 0);
  std::ranges::stable_sort(parts, std::greater(),
                           [&](PartId part) { return std::pair(needs[part].experts, needs[part].bytes()); });
  return parts;
}

std::vector<uint32_t> try_required_copies(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats,
                                          Moves moves, Prefer prefer) {
  Board board(needs, seats, prefer);
  if (prefer == Prefer::kLeastBusy) board.form_teams();
  const std::vector<PartId> parts = largest_first(needs);
  std::vector<bool> moved(seats.size());
  std::vector<uint32_t> missing(needs.size());
  // Every part's first copy comes before any part's second.
  for (uint32_t level = 1, more = 1; more != 0; ++level) {
    more = 0;
    for (const PartId part : parts) {
      more += board.required(part) > level;
      if (board.required(part) < level || board.copies(part) >= level) continue;
      if (const auto seat = board.best_seat(part, [&](size_t to) { return board.adds_a_domain(to, part); })) {
        board.add(*seat, part);
      } else if (missing[part] > 0 || moves == Moves::kNone || !make_room(board, part, moves, moved)) {
        ++missing[part];
      }
    }
  }
  return missing;
}

// Copies the seat's parts to others in place of their extra copies, so that it can give them up for `part`
// once those are loaded. Changes nothing unless that makes room.
bool clear_seat(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats, size_t seat,
                PartId part) {
  std::vector<WorkerSeat> tried = seats;
  Board board(needs, tried);
  const auto copy_elsewhere = [&](PartId other, std::optional<size_t>&) {
    for (size_t to = 0; to < seats.size() && !board.is_extra(seat, other); ++to) {
      const auto is_spare = [&](PartId third, std::optional<size_t>&) {
        const bool trades_runners = board.leads_a_team(part) && board.leads_a_team(third);
        return !holds(seats[seat].parts, third) && board.is_extra(to, third) && !trades_runners;
      };
      if (to != seat && board.adds_a_domain(to, other)) board.swap_in(to, other, is_spare);
    }
    return board.is_extra(seat, other);
  };
  if (!board.swap_in(seat, part, copy_elsewhere)) return false;
  tried[seat] = seats[seat];
  seats = std::move(tried);
  return true;
}

// For a part that make_room() cannot place.
void prepare_room(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats, PartId part) {
  std::vector<WorkerSeat> present = seats;
  const Board board(needs, present);
  for (size_t seat = 0; seat < std::min(seats.size(), kMostSeatsToClear); ++seat) {
    if (board.adds_a_domain(seat, part) && clear_seat(needs, seats, seat, part)) return;
  }
}

// Tries the placements one by one, which a small group allows. Changes nothing unless it succeeds.
bool search_for_required_copies(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats) {
  std::vector<WorkerSeat> tried = seats;
  for (WorkerSeat& seat : tried) seat.parts.clear();
  Board board(needs, tried);
  std::vector<PartId> copies;
  for (const PartId part : largest_first(needs)) copies.insert(copies.end(), board.required(part), part);
  std::vector<size_t> chosen;  // the seats of the first copies
  for (size_t seat = 0, step = 0; chosen.size() < copies.size();) {
    if (++step > kMostSearchSteps || (seat == tried.size() && chosen.empty())) return false;
    const PartId part = copies[chosen.size()];
    if (seat == tried.size()) {
      seat = chosen.back();
      chosen.pop_back();
      board.remove(seat++, copies[chosen.size()]);
    } else if (board.fits(seat, part) && board.adds_a_domain(seat, part)) {
      board.add(seat, part);
      chosen.push_back(seat);
      // One part's copies take ascending seats, so that no placement is tried twice.
      seat = board.copies(part) == board.required(part) ? 0 : seat + 1;
    } else {
      ++seat;
    }
  }
  seats = std::move(tried);
  return true;
}

uint32_t missing_once_settled(const std::vector<PartNeed>& needs, std::vector<WorkerSeat> seats) {
  std::vector<uint32_t> missing;
  std::vector<WorkerSeat> before;
  for (size_t round = 0; round < kMostRoundsToSettle && std::exchange(before, seats) != seats; ++round) {
    missing = place_required_copies(needs, seats, Moves::kOneEach);
    place_extra_copies(needs, seats);
  }
  return std::reduce(missing.begin(), missing.end());
}

}  // namespace

WorkerSeat seat_for(const NodeConfig& worker, uint32_t total_experts) {
  const Share share = worker.max_expert_share;
  return {.node = worker.id(),
          .machine = worker.machine_id(),
          .memory = worker.memory,
          .max_experts = static_cast<uint32_t>(uint64_t{total_experts} * share.numerator / share.denominator),
          .speed = worker.speed};
}

std::vector<uint32_t> place_required_copies(const std::vector<PartNeed>& needs,
                                            std::vector<WorkerSeat>& seats, Moves moves) {
  const auto total = [](const std::vector<uint32_t>& counts) {
    return std::reduce(counts.begin(), counts.end());
  };
  std::vector<WorkerSeat> packed = seats;
  std::vector<uint32_t> missing = try_required_copies(needs, seats, moves, Prefer::kLeastBusy);
  if (total(missing) > 0 && moves != Moves::kNone && moves < Moves::kAnyQuick && seats == packed)
    prepare_room(needs, seats, std::ranges::max_element(missing) - missing.begin());
  if (total(missing) == 0 || moves < Moves::kAnyQuick) return missing;
  // Spreading the load can strand room on a large worker, which may hold each part only once.
  std::vector<uint32_t> still_missing = try_required_copies(needs, packed, moves, Prefer::kMostRoom);
  if (total(still_missing) > 0 && moves == Moves::kAny && search_for_required_copies(needs, seats))
    return std::vector<uint32_t>(needs.size());
  if (total(still_missing) >= total(missing)) return missing;
  seats = std::move(packed);
  return still_missing;
}

void place_extra_copies(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats) {
  Board board(needs, seats);
  // The neediest first.
  std::set<std::tuple<bool, double, PartId>> open;
  const auto line_up = [&](PartId part) { open.emplace(!board.is_thin(part), -board.pressure(part), part); };
  for (PartId part = 0; part < needs.size(); ++part) line_up(part);
  while (!open.empty()) {
    const PartId part = std::get<PartId>(open.extract(open.begin()).value());
    if (!board.wants_more(part)) continue;
    if (const auto seat = board.best_seat(part, [&](size_t to) { return board.belongs(to, part); })) {
      board.add(*seat, part);
      line_up(part);
    }
  }
}

bool rejoin_teams(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats) {
  std::vector<std::pair<size_t, PartId>> too_full;
  bool has_joined = false;
  Board board(needs, seats);
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    const std::vector<PartId> spans = board.teams_open_to(seat);
    if (spans.empty()) continue;
    const auto is_extra = [&](PartId other, std::optional<size_t>&) { return board.is_extra(seat, other); };
    if (board.swap_in(seat, spans.front(), is_extra)) {
      has_joined = true;
    } else if (too_full.size() < kMostSeatsToClear) {
      too_full.emplace_back(seat, spans.front());
    }
  }
  return has_joined || std::ranges::any_of(too_full, [&](const auto& it) {
           return clear_seat(needs, seats, it.first, it.second);
         });
}

void retry_barred_parts(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats) {
  std::vector<WorkerSeat> unbarred = seats;
  for (WorkerSeat& seat : unbarred) seat.barred.clear();
  Board board(needs, unbarred);
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    if (unbarred[seat].parts != seats[seat].parts) continue;  // too full as it is
    std::vector<PartId> barred = seats[seat].barred;
    std::ranges::stable_sort(barred, {}, [&](PartId part) { return board.copies(part); });
    for (const PartId part : barred) {
      if (board.fits(seat, part)) board.add(seat, part);
    }
    seats[seat].parts = unbarred[seat].parts;
  }
}

std::optional<NodeId> move_copies_apart(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats) {
  std::vector<WorkerSeat> tried = seats;
  std::optional<Board> board(std::in_place, needs, tried);
  size_t tries = 0;
  for (PartId part = 0; part < needs.size(); ++part) {
    for (size_t seat = 0; seat < seats.size() && board->is_huddled(part) && tries < kMostSeatsToClear;
         ++seat) {
      const auto give_up = [&](PartId other, std::optional<size_t>&) {
        return board->stays_apart_from(part, seat, other);
      };
      if (!board->adds_a_domain(seat, part) || !board->swap_in(seat, part, give_up)) continue;
      if (missing_once_settled(needs, tried) < missing_once_settled(needs, seats)) {
        seats = tried;
        return seats[seat].node;
      }
      ++tries;
      board.emplace(needs, tried = seats);
    }
  }
  return std::nullopt;
}

bool move_copy_to_hottest(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats, Loads loads) {
  Board board(needs, seats);
  const bool estimated = loads == Loads::kEstimated;
  const auto need = [&](PartId part) {
    return std::pair(estimated && board.is_thin(part), board.pressure(part));
  };
  std::optional<PartId> hot;
  for (PartId part = 0; part < needs.size(); ++part) {
    const bool can_grow = board.wants_more(part) && board.copies(part) > 0 && !board.leads_a_team(part);
    if (can_grow && (!hot || need(part) > need(*hot))) hot = part;
  }
  if (!hot) return false;
  const bool for_survival = need(*hot).first;
  const double limit = board.pressure(*hot) / (estimated ? kEstimatedMargin : kMeasuredMargin);
  for (size_t seat = 0; seat < seats.size(); ++seat) {
    const auto give_up = [&](PartId other, std::optional<size_t>&) {
      return board.is_extra(seat, other) && !board.leads_a_team(other) &&
             (!estimated || board.is_plentiful(other)) &&
             (for_survival || board.pressure(other, seats[seat].speed) < limit);
    };
    if (board.belongs(seat, *hot) && board.swap_in(seat, *hot, give_up)) return true;
  }
  return false;
}

}  // namespace moehub
