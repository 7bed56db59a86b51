#include "membership/coverage_watch.h"

#include <algorithm>
#include <map>

namespace moehub {
namespace {

// Two roll calls have then gone unanswered, the first for longer than TCP takes to repeat a lost packet.
constexpr Micros kUntilUnheard = kRollCallInterval * 5 / 2;
constexpr Micros kLookForReturn = 20 * kMillisecond;

}  // namespace

void CoverageWatch::look(Micros now) {
  coverage_ = Coverage::kLacking;
  next_look_ = kNever;
  if (!view_.missing_coverage().empty()) return;

  std::map<PartId, Micros> heard_until;
  for (const Member& member : view_.members()) {
    if (!member.live) continue;
    const Micros until = member.last_answer + member.round_trip() + kUntilUnheard;
    for (const PartId part : member.report.worker.loaded)
      heard_until[part] = std::max(heard_until[part], until);
  }
  coverage_ = Coverage::kWhole;
  for (const auto& [part, until] : heard_until) {
    next_look_ = std::min(next_look_, until);
    if (view_.copies()[part] == 0) coverage_ = Coverage::kLeaving;
  }
  if (now < next_look_) return;
  coverage_ = Coverage::kLacking;
  next_look_ = now + kLookForReturn;
}

}  // namespace moehub
