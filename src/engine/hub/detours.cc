#include "engine/hub/detours.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/tuning/waits.h"

namespace moehub {

void Detours::suspect(const Route& route, Micros now) {
  const auto runners_of = [](const Hop& hop) {
    return std::array{hop.primary, hop.mirrors[0], hop.mirrors[1]};
  };
  for (size_t span = 1; span < route.size(); ++span) {
    // Any runner of a hop may be its primary next.
    for (const Address from : runners_of(route[span - 1])) {
      for (const Address to : runners_of(route[span])) {
        if (!from || !to || from == to) continue;
        Suspicion& link = links_[{from, to}];
        if (now < link.until) continue;
        const bool still_cut = now < link.until + link.period;
        link.period = still_cut ? std::min(2 * link.period, waits::kLongestDetour) : waits::kFirstDetour;
        link.until = now + link.period;
        last_until_ = std::max(last_until_, link.until);
      }
    }
  }
}

bool Detours::is_suspected(Address from, Address to, Micros now) const {
  if (now >= last_until_) return false;
  const auto link = links_.find({from, to});
  return link != links_.end() && now < link->second.until;
}

void Detours::divert(Route& route, Micros now) const {
  for (size_t span = 1; span < route.size(); ++span) {
    const Address from = route[span - 1].primary;
    const Address to = route[span].primary;
    if (!is_suspected(from, to, now) && !delays_.is_quicker_through_here(from, to, now)) continue;
    MOEHUB_PROBE("engine.step_diverted");
    route[span].via_hub = true;
  }
}

}  // namespace moehub
