#include "coordinator/upkeep/condition.h"

namespace moehub {
namespace {

constexpr const char* kClockFarOff = "this coordinator's clock is far from those of its peers";

std::string why_it_cannot_drive(const ReplicaHealth& records, const std::string& missing_coverage) {
  if (!records.store_error.empty()) return "this coordinator cannot use its disk: " + records.store_error;
  if (records.catching_up && !records.damage.empty()) return "this coordinator is repairing its disk";
  if (records.clock_far_off) return kClockFarOff;
  if (!records.has_majority) return "no majority of coordinators can be reached";
  if (records.catching_up) return "this coordinator is catching up with its peers";
  return missing_coverage;
}

std::string hindrance_of(const ReplicaHealth& records) {
  if (records.clock_far_off) return kClockFarOff;
  if (records.time_unknown) return "the clocks of the coordinators within reach disagree";
  if (records.disk_low) return "too little disk space is left here, or on too many of its peers";
  return records.memory_full ? "too many unfinished streams are being kept" : "";
}

}  // namespace

Condition assess_condition(const ReplicaHealth& records, const std::string& missing_coverage, bool draining,
                           bool peer_serves, const std::string& lag) {
  std::string reason = why_it_cannot_drive(records, missing_coverage);
  const bool can_drive = reason.empty();
  if (draining) reason = "this coordinator is draining";
  const std::string hindrance = hindrance_of(records);
  if (reason.empty()) reason = hindrance;
  const bool cut_off = !records.has_majority && (peer_serves || !missing_coverage.empty());
  return {.health =
              reason.empty() ? Health{true, lag, !lag.empty()} : Health{.reason = reason, .cut_off = cut_off},
          .has_majority = records.has_majority,
          .can_drive = can_drive,
          .broken = !records.store_error.empty() || records.clock_far_off,
          .cut_off = cut_off,
          .draining = draining,
          .hindrance = hindrance};
}

}  // namespace moehub
