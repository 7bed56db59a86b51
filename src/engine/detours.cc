#include "engine/detours.h"

#include <algorithm>

#include "base/probe.h"

namespace moehub {
namespace {

// In units of Tuning::patience_us. Trying a link that is still cut costs a pause of one, so the period
// doubles.
constexpr Micros kFirstPeriod = 10;
constexpr Micros kLongestPeriod = 300;

}  // namespace

void Detours::suspect(const Route& route, Micros now) {
  for (size_t span = 1; span < route.size(); ++span) {
    // Either runner of a hop may be its primary next.
    for (const Address from : {route[span - 1].primary, route[span - 1].standby}) {
      for (const Address to : {route[span].primary, route[span].standby}) {
        if (!from || !to || from == to) continue;
        Suspicion& link = links_[{from, to}];
        if (now < link.until) continue;
        const bool still_cut = now < link.until + link.period;
        link.period = still_cut ? std::min(2 * link.period, kLongestPeriod * patience_us_)
                                : kFirstPeriod * patience_us_;
        link.until = now + link.period;
        last_until_ = std::max(last_until_, link.until);
      }
    }
  }
}

void Detours::divert_at_suspect(Step& step, Address hub, Micros now) {
  for (size_t span = step.span + 1; span < step.route.size(); ++span) {
    const auto link = links_.find({step.route[span - 1].primary, step.route[span].primary});
    if (link == links_.end() || now >= link->second.until) continue;
    MOEHUB_PROBE("engine.step_diverted");
    step.route[span] = {hub};
    return;
  }
}

}  // namespace moehub
