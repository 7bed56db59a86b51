#pragma once

#include <functional>

#include "base/sleep_meter.h"
#include "protocol/closure.h"
#include "streams/replica.h"

namespace moehub {

// Whether the group takes new streams. That is a row of its ledger, which `moehub group` sets before it
// counts what the group still holds.
class Closure {
 public:
  // `clock` must go on while the process is frozen.
  Closure(Replica& replica, const Clock& clock) : replica_(replica), clock_(clock) {}

  ClosureOrder order() const;
  bool is_open() const { return order().state == ClosureState::kOpen && !is_forgotten(); }
  bool is_stopped() const { return order().state == ClosureState::kStopped || is_forgotten(); }
  // The group holds streams or keys from before it left the census. No order opens it meanwhile.
  bool is_forgotten() const;
  // Otherwise the group may have closed behind this member's back, so it must begin no stream.
  bool is_known() const;

  // Takes `wanted` unless a later order stands. `done` gets the one that does once a majority has saved it,
  // and adds the obligations.
  void save(const ClosureOrder& wanted, const std::function<void(ClosureReply)>& done);

 private:
  Replica& replica_;
  const Clock& clock_;
  mutable SleepMeter sleep_{clock_};
  ClosureOrder saved_;
  Micros saved_at_ = 0;
};

// Linear in the ledger's charges.
uint64_t count_uncharged_choices(Replica& replica);

}  // namespace moehub
