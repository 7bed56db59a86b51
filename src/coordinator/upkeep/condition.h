#pragma once

#include <string>

#include "protocol/status.h"
#include "streams/replica.h"

namespace moehub {

// What a coordinator is fit to do now.
struct Condition {
  Health health{false, "starting"};  // new streams are admitted only while it is serving
  bool has_majority = false;
  bool can_drive = false;  // tokens can be computed and saved from here
  bool broken = false;     // its own disk or clock is at fault, so waiting here is pointless
  bool cut_off = false;    // from its peers, which are serving or, if workers are missing too, probably are
  bool draining = false;
  std::string hindrance;         // why its disk, memory or clock leaves it of no use for new streams
  bool may_lack_models = false;  // since its cluster file lacks a group

  // The cause lies with other nodes and may pass in a moment, so a new request is worth holding.
  bool in_outage() const { return !can_drive && !broken && !draining; }
  // Its streams are better off with a peer.
  bool hands_over() const { return draining || health.lags; }
};

Condition assess_condition(const ReplicaHealth& records, const std::string& missing_coverage, bool draining,
                           bool peer_serves = false, const std::string& lag = {});

}  // namespace moehub
