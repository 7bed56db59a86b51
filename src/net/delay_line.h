#pragma once

#include <cstdint>
#include <vector>

#include "net/frames.h"

namespace moehub {

// Holds what has arrived from other nodes until its injected delay has passed.
class DelayLine {
 public:
  // Items with the same time leave in the order in which they came.
  void hold(Micros due, Address from, Frame frame);
  void hold_link_down(Micros due, Address peer);

  Micros next_due() const { return heap_.empty() ? kNever : heap_.front().due; }
  // Gives `actor` everything that is due. The actor must not call hold().
  void release(Micros now, Actor& actor);

 private:
  struct Item {
    Micros due = 0;
    uint64_t order = 0;
    Address from;
    Frame frame;
  };
  static bool later(const Item& a, const Item& b);

  std::vector<Item> heap_;
  uint64_t next_order_ = 0;
};

}  // namespace moehub
