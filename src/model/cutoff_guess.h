#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "model/logit_slice.h"

namespace moehub {

// Guesses from the slices' sketches where a row's cutoff is. A wrong guess costs time and changes no token,
// which is why it may use floating point.
class CutoffGuess {
 public:
  CutoffGuess(std::span<const SliceAnswer> answers, Softmax softmax, Opening::Sketch kind);

  // Each gives a window that holds few tokens, and almost always the last one that is kept.
  LogitRange around_top_k(uint32_t top_k) const;
  LogitRange around_top_p(uint32_t top_p) const;

 private:
  float count_in(int32_t index) const;
  // Just below (`side` is 1) or above (-1) the logit down to which the buckets add up to `wanted`.
  int32_t edge(float wanted, float side) const;

  Softmax softmax_;
  bool has_masses_;
  Buckets buckets_;
  std::array<float, Buckets::kMost> sums_{};
};

}  // namespace moehub
