#pragma once

#include <vector>

#include "protocol/link_delays.h"

namespace moehub {

// Which holders of each part are far slower to reach than another of the same part: those with bad links, and
// those of a distant site. Some holder of each part never lags. If that one stays silent for about as long as
// a laggard's delay, the laggard stops counting as one.
class Laggards {
 public:
  explicit Laggards(LinkDelays& delays) : delays_(delays) {}

  // By part.
  void set_holders(const std::vector<std::vector<Address>>& holders);
  // Call it whenever there is work, which keeps the holders probed.
  void watch(Micros now);
  // True if a verdict has changed. A holder may be `unfelt_us` slower at no cost worth avoiding.
  bool judge(Micros unfelt_us = 0);
  bool lags(size_t part, Address holder) const;

 private:
  using Reading = LinkDelays::Reading;
  using Measure = LinkDelays::Measure;
  struct Verdict {
    Address holder;
    uint32_t peer = 0;  // its index in `peers_`
    bool lags = false;
  };

  bool judge_all();
  Micros quickest(const std::vector<Verdict>& holders, Measure measure) const;

  LinkDelays& delays_;
  std::vector<Address> peers_;     // ascending
  std::vector<Reading> readings_;  // by peer
  std::vector<std::vector<Verdict>> parts_;
  Micros unfelt_us_ = 0;
  uint32_t judged_version_ = 0;
  Micros watch_again_at_ = 0;
};

}  // namespace moehub
