#pragma once

#include <functional>
#include <map>

#include "protocol/closure.h"
#include "streams/replica.h"

namespace moehub {

// Whether the group takes new streams. That is a row of its ledger, which `moehub group` sets before it
// counts what the group still holds.
class Closure {
 public:
  // `clock` must go on while the process is frozen.
  Closure(Replica& replica, const Clock& clock, Micros retention)
      : replica_(replica), clock_(clock), retention_(retention) {}

  ClosureOrder order() const;
  bool is_open() const { return order().state == ClosureState::kOpen && !is_forgotten(); }
  bool is_stopped() const { return order().state == ClosureState::kStopped || is_forgotten(); }
  // It holds streams from before it was taken out of the census. No order opens it meanwhile.
  bool is_forgotten() const;
  // Otherwise the group may have closed behind this member's back, so it must begin no stream.
  bool is_known() const;

  // Takes `wanted` unless a later order stands. `done` gets the one that does once a majority has saved it,
  // and adds the obligations.
  void save(const ClosureOrder& wanted, const std::function<void(ClosureReply)>& done);
  // Call a few times a second, with the count by model, or with nothing if that is unknown.
  void note_unfinished(const std::optional<std::map<uint64_t, uint32_t>>& unfinished);

 private:
  std::optional<std::vector<uint64_t>> recent_models() const;

  Replica& replica_;
  const Clock& clock_;
  const Micros retention_;
  ClosureOrder saved_;
  Micros saved_at_ = 0;
  Micros blind_at_ = clock_.now();
  std::map<uint64_t, Micros> unfinished_at_;  // by model
};

// Linear in the ledger's charges.
uint64_t count_uncharged_choices(Replica& replica);

}  // namespace moehub
