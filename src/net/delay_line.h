#pragma once

#include <cstdint>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// Holds what has arrived from other nodes until its injected delay has passed. Reuses its buffers.
class DelayLine {
 public:
  // Items with the same time leave in the order in which they came.
  void hold(Micros due, const Envelope& message);
  void hold_link_down(Micros due, Address peer);

  Micros next_due() const { return heap_.empty() ? kNever : heap_.front().due; }
  // Gives `actor` everything that is due.
  void release(Micros now, Actor& actor);

 private:
  struct Item {
    Micros due = 0;
    uint64_t order = 0;
    Address from;
    MessageKind kind = 0;
    Bytes body;
  };
  static bool later(const Item& a, const Item& b);

  std::vector<Item> heap_;
  std::vector<Bytes> spare_bodies_;
  uint64_t next_order_ = 0;
};

}  // namespace moehub
