#pragma once

#include "coordinator/serving/stream.h"
#include "plan/settings.h"
#include "plan/smoothing.h"
#include "protocol/time_limits.h"
#include "streams/replica.h"

namespace moehub {

inline ReplicaOptions replica_options(const Settings& settings, GroupId group, std::vector<NodeId> members,
                                      uint64_t takeover = 0, uint32_t newest_format = kNewestFormat) {
  return {.members = std::move(members),
          .retention = settings.retention,
          .longest_deadline = settings.deadline,
          .longest_delay = settings.queue_timeout + kLongestHoldUp,
          .open_timeout = kHoldTime,
          .max_clock_skew = settings.max_clock_skew,
          .log_slots = settings.token_log_commits,
          .most_request_bytes = uint64_t{settings.max_unfinished_mib} << 20,
          .save_period = save_period_of(settings.smoothing),
          .takeover = takeover,
          .distrusts_restarts = settings.distrust_restarts != 0,
          .newest_format = newest_format,
          .group = group};
}

}  // namespace moehub
