#pragma once

#include <array>
#include <map>

#include "protocol/delays.h"

namespace moehub {

// A worker's measure of its own Toll, from the round trip that every write carries. It pools all of its
// links, so it sees a rare loss long before any one peer could, and it sends nothing.
class TollMeter {
 public:
  // For each message from another node.
  void add(Address peer, Micros round_trip_us, size_t bytes, Micros now);
  Toll read(Micros now);

 private:
  // A sample is judged against this many on either side, so a lasting change of delay is no spike.
  static constexpr size_t kNeighbours = 4;
  struct Link {
    std::array<Micros, 2 * kNeighbours + 1> samples{};  // oldest first
    std::array<Micros, 2 * kNeighbours + 1> times{};
  };

  void fade(Micros now);

  std::map<Address, Link> links_;
  // Sums that fade.
  double writes_ = 0;
  double bytes_ = 0;
  double spikes_ = 0;
  double spikes_us_ = 0;
  Micros faded_at_ = 0;
  Micros stalled_until_ = 0;  // the end of the latest spike
  Toll toll_;
  Micros read_at_ = -kNever;
};

}  // namespace moehub
