#pragma once

#include <map>
#include <span>
#include <string>

#include "base/probation.h"
#include "protocol/link_delays.h"

namespace moehub {

// The workers in step whose Toll costs a layer more than doing without them would. The roster tells hubs and
// runners.
class BadLinks {
 public:
  explicit BadLinks(LinkDelays& delays) : delays_(delays) {}

  // Call it several times a second.
  void judge(std::span<const Address> workers, Micros layer_us, Micros now);
  bool has(Address worker) const {
    const auto found = suspects_.find(worker);
    return found != suspects_.end() && found->second.is_bad;
  }
  // For an operator. Empty unless has().
  std::string fault_of(Address worker) const;

 private:
  struct Suspect {
    Micros since = kNever;
    Micros first_toll_us = 0;  // then
    // When it last seemed bad.
    Micros toll_us = 0;
    bool stalls = false;
    bool is_bad = false;
    Probation probation;
  };

  static void follow(Suspect& suspect, bool seems_bad, Micros now);

  LinkDelays& delays_;
  std::map<Address, Suspect> suspects_;
  Micros usual_us_ = 0;
};

}  // namespace moehub
