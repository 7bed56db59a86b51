#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace moehub {

// The most decoding rows in a pass of a heavy model.
constexpr uint32_t kMostHeavyRows = 256;

// With one busy copy of each span, streams go round in convoys: one at each span and one on the way. Larger
// ones would leave spans idle, and smaller ones would read the weights for too little.
class Convoy {
 public:
  Convoy(uint32_t streams, size_t spans)
      : rows_(std::min<uint32_t>(streams * 10 / (spans * 10 + 10) + 1, kMostHeavyRows)) {}

  uint32_t rows() const { return rows_; }

  // How long the oldest step may wait for company. A convoy comes from each hub separately, and a prompt adds
  // little to a convoy's pass.
  Micros gathering_time(size_t decoding_rows) const {
    constexpr Micros kForTheRestUs = 20;
    constexpr Micros kForAConvoyUs = 100;
    if (decoding_rows * 10 >= size_t{rows_} * 8) return 0;
    return (rows_ - 1) * (decoding_rows > 0 ? kForTheRestUs : kForAConvoyUs);
  }

 private:
  uint32_t rows_;
};

}  // namespace moehub
