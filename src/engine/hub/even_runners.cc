#include "engine/hub/even_runners.h"

#include <algorithm>

#include "base/quantile.h"
#include "engine/tuning/routes.h"

namespace moehub {
namespace {

struct Load {
  double unit_ns = 0;
  double ns = 0;
};

struct TrackMove {
  TrackWork* track = nullptr;
  Address to;
};

// From the busiest runner that has one, the move that most lowers the later of the two.
TrackMove best_move(std::span<TrackWork> tracks, const std::map<Address, Load>& loads, double mean_ns,
                    double margin_ns) {
  TrackMove best;
  std::pair<double, double> best_rank{mean_ns + margin_ns / 2, 0};
  for (TrackWork& track : tracks) {
    if (track.work == 0 || !loads.contains(track.runner)) continue;
    const Load& from = loads.at(track.runner);
    for (const Address other : track.could_run) {
      if (!loads.contains(other)) continue;
      const double lead_ns = from.ns - loads.at(other).ns - track.work * loads.at(other).unit_ns;
      const std::pair rank(from.ns, std::min(lead_ns, track.work * from.unit_ns));
      if (lead_ns > margin_ns && rank > best_rank)
        std::tie(best, best_rank) = std::pair(TrackMove{&track, other}, rank);
    }
  }
  return best;
}

}  // namespace

void even_runners(std::span<TrackWork> tracks, const std::map<Address, RunnerPace>& paces, Micros step_us) {
  std::vector<uint32_t> measured;
  for (const auto& [runner, pace] : paces) {
    if (pace.work_ns > 0) measured.push_back(pace.work_ns);
  }
  const uint32_t usual_ns = quantile(std::move(measured), 0.5);
  std::map<Address, Load> loads;
  double mean_ns = 0;
  for (const auto& [runner, pace] : paces) {
    const double unit_ns = pace.work_ns > 0 ? pace.work_ns : std::max(usual_ns, 1U);
    loads[runner] = {unit_ns, unit_ns * pace.work};
    mean_ns += loads[runner].ns / paces.size();
  }
  const double margin_ns =
      std::max(kLeastPartOfTheMean * mean_ns, usual_ns > 0 ? kLeastPartOfAStep * 1000 * step_us : 1);
  for (int moves = 0; moves < kMostMovesInAnEvening; ++moves) {
    const auto [track, to] = best_move(tracks, loads, mean_ns, margin_ns);
    if (!track) return;
    Load& from = loads[std::exchange(track->runner, to)];
    from.ns -= track->work * from.unit_ns;
    loads[to].ns += track->work * loads[to].unit_ns;
  }
}

}  // namespace moehub
