#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// Holds what has arrived from other nodes until its injected delay has passed.
class DelayLine {
 public:
  // Items with the same time leave in the order in which they came.
  void hold(Micros due, const Envelope& message);
  void hold_link_down(Micros due, Address peer);

  Micros next_due() const { return heap_.empty() ? kNever : heap_.front().due; }
  // Gives `actor` everything that is due. The actor must not call hold().
  void release(Micros now, Actor& actor);
  void drop_buffers() {
    for (Shelf& shelf : shelves_) shelf.bodies.shrink_to_fit();
  }

 private:
  struct Item {
    Micros due = 0;
    uint64_t order = 0;
    Address from;
    MessageKind kind = 0;
    uint8_t shelf = 0;
    uint32_t size = 0;
    size_t offset = 0;
  };
  // Bodies lie end to end. One shelf fills while the other empties, so that a message allocates nothing.
  struct Shelf {
    Bytes bodies;
    size_t items = 0;
  };
  static bool later(const Item& a, const Item& b);

  std::vector<Item> heap_;
  std::array<Shelf, 2> shelves_;
  uint8_t filling_ = 0;
  uint64_t next_order_ = 0;
};

}  // namespace moehub
