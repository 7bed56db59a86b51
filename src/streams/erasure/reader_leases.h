#pragma once

#include <algorithm>
#include <functional>
#include <map>

#include "protocol/erasure_watch.h"

namespace moehub {

// The streams of which this member has just told API lanes that they are kept. A lane that hears nothing more
// goes on sending them for a while.
class ReaderLeases {
 public:
  using IsErased = std::function<bool(const HeldStream&)>;

  ReaderLeases(const Clock& clock, IsErased is_erased) : clock_(clock), is_erased_(std::move(is_erased)) {}

  void grant(const HeldStream& stream) {
    const Micros now = clock_.now();
    if (now >= next_sweep_) {
      next_sweep_ = now + kErasureHoldBack;
      std::erase_if(leases_, [now](const auto& entry) { return entry.second.holds_back_until <= now; });
    }
    leases_[{stream.id, stream.owner}] = {stream, now + kErasureHoldBack};
  }

  // The erasures that it holds now must not be confirmed before this.
  Micros hold_back_until() const {
    Micros until = 0;
    for (const auto& [key, lease] : leases_) {
      if (lease.holds_back_until > std::max(until, clock_.now()) && is_erased_(lease.stream))
        until = lease.holds_back_until;
    }
    return until;
  }

 private:
  struct Lease {
    HeldStream stream;
    Micros holds_back_until = 0;
  };

  const Clock& clock_;
  const IsErased is_erased_;
  std::map<std::pair<StreamId, OwnerId>, Lease> leases_;
  Micros next_sweep_ = 0;
};

}  // namespace moehub
