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
  Convoy(uint32_t streams, size_t span, size_t spans)
      : rows_(std::min<uint32_t>(streams / (spans + 1) + 1, kMostHeavyRows)), forms_here_(span == 0) {}

  uint32_t rows() const { return rows_; }
  bool is_whole(size_t decoding_rows) const { return decoding_rows * 5 >= size_t{rows_} * 4; }

  // How long the oldest step may wait for company. A convoy comes to the first span from each hub separately,
  // and to the others in one piece. A prompt costs less in a convoy's pass than in its own.
  Micros gathering_time(size_t decoding_rows) const {
    constexpr Micros kForTheRestUs = 60;
    constexpr Micros kForAConvoyUs = 100;
    if (decoding_rows == 0) return (rows_ - 1) * kForAConvoyUs;
    return forms_here_ && !is_whole(decoding_rows) ? (rows_ - 1) * kForTheRestUs : 0;
  }

 private:
  uint32_t rows_;
  bool forms_here_;
};

}  // namespace moehub
