#include "coordinator/condition.h"

namespace moehub {
namespace {

std::string why_it_cannot_drive(const ReplicaHealth& records, const std::string& missing_coverage) {
  if (!records.store_error.empty()) return "this coordinator cannot use its disk: " + records.store_error;
  if (records.catching_up && !records.damage.empty()) return "this coordinator is repairing its disk";
  if (records.clock_far_off) return "this coordinator's clock is far from those of its peers";
  if (!records.has_majority) return "no majority of coordinators can be reached";
  if (records.catching_up) return "this coordinator is catching up with its peers";
  return missing_coverage;
}

}  // namespace

Condition assess_condition(const ReplicaHealth& records, const std::string& missing_coverage, bool draining) {
  std::string reason = why_it_cannot_drive(records, missing_coverage);
  const bool can_drive = reason.empty();
  if (draining) reason = "this coordinator is draining";
  if (reason.empty() && records.time_unknown) reason = "the clocks of the coordinators within reach disagree";
  if (reason.empty() && records.disk_low) reason = "too little disk space is left for new streams";
  if (reason.empty() && records.memory_full) reason = "too many unfinished streams are being kept";
  return {.health = {reason.empty(), reason},
          .has_majority = records.has_majority,
          .can_drive = can_drive,
          .broken = !records.store_error.empty() || records.clock_far_off,
          .cut_off = !records.has_majority && !missing_coverage.empty(),
          .draining = draining};
}

}  // namespace moehub
