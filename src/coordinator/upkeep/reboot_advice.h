#pragma once

#include <string>

#include "streams/replica.h"

namespace moehub {

constexpr const char* kRebootAdvice =
    "; after a reboot a coordinator waits for every other, so start the absent one, or run "
    "`moehub declare-lost` if it is gone for good";

// For a call that too few members have answered. If a majority is in reach, one of them doubts its disk.
inline std::string with_reboot_advice(std::string message, const Replica& replica) {
  const ReplicaHealth health = replica.health();
  if (health.has_majority && health.absent.size() > health.lost.size()) message += kRebootAdvice;
  return message;
}

}  // namespace moehub
