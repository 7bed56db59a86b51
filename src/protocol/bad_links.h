#pragma once

#include <map>
#include <span>
#include <string>

#include "base/probation.h"
#include "protocol/link_delays.h"

namespace moehub {

// The workers in step whose Toll costs a layer more than doing without them would. Hubs, runners and the
// status all judge the same figures by this rule, so they agree without talking.
class BadLinks {
 public:
  explicit BadLinks(const LinkDelays& delays) : delays_(delays) {}

  // True if a verdict has changed. It is cheap to call often.
  bool judge(std::span<const Address> workers, Micros layer_us, Micros now);
  bool has(Address worker) const {
    const auto found = suspects_.find(worker);
    return found != suspects_.end() && found->second.is_bad;
  }
  // For an operator. Empty unless has().
  std::string fault_of(Address worker) const;

 private:
  struct Suspect {
    Micros since = kNever;
    // When it last seemed bad.
    Micros toll_us = 0;
    bool stalls = false;
    bool is_bad = false;
    Probation probation;
  };

  // True if its verdict has changed.
  static bool follow(Suspect& suspect, bool seems_bad, Micros now);

  const LinkDelays& delays_;
  std::map<Address, Suspect> suspects_;
  Micros usual_us_ = 0;
  Micros next_look_ = 0;
};

}  // namespace moehub
