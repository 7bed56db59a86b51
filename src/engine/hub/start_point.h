#pragma once

#include <optional>
#include <set>
#include <vector>

#include "engine/tuning/routes.h"
#include "protocol/steps.h"

namespace moehub {

struct RunnerOffer {
  Address runner;
  SpanOffer offer;
  bool is_last_resort = false;  // it is silent or leaving
  bool is_occupied = false;     // with a long prompt, and this stream has one too
  bool is_dead_end = false;     // it can only be a mirror
};

// Where a stream can go on from, and who runs each span from there.
struct StartPoint {
  uint32_t position = 0;
  Route route;
  bool takes_kept_blocks = false;
};

// The latest position, up to `latest`, at which every span has a runner with the earlier rows: in the
// stream's own cache, or in kept blocks. It is a little earlier if the `wanted` primaries can then be had.
// Other streams' mirrors give way only if that saves a long replay, and other streams only if nothing else
// will do. Absent if some span has no runner with room even then.
std::optional<StartPoint> find_start_point(const std::vector<RunnerOffer>& offers, const Route& wanted,
                                           uint32_t latest, uint32_t worth_a_move = kRowsWorthAMove);

// `wanted`, but run by `primary`. The wanted primary is then its first mirror, so that it can soon take over.
Hop hop_run_by(Address primary, const Hop& wanted);

std::set<Address> runners_of(const Route& route);
bool is_on(const Route& route, Address runner);

}  // namespace moehub
