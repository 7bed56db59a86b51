#include "model/cutoff_guess.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace moehub {
namespace {

// Weights come in steps of 0.27%, which a slice counts from its own best, and a Rough number loses 0.1%.
constexpr float kMassError = 0.006F;
constexpr float kCountError = 0.001F;
// Of a bucket's width, since its density is no straight line: for the bend, and three deviations of chance.
constexpr float kBendError = 0.015F;
constexpr float kChanceError = 1.7F;

}  // namespace

CutoffGuess::CutoffGuess(std::span<const SliceAnswer> answers, Softmax softmax, Opening::Sketch kind)
    : softmax_(softmax), has_masses_(kind == Opening::Sketch::kMasses), buckets_{softmax.best} {
  const int32_t lowest = softmax.lowest();
  LogitRange all{softmax.best, softmax.best};
  for (const SliceAnswer& answer : answers) {
    all.low = std::max(std::min(all.low, answer.weighty.low), lowest);
    buckets_.shift = std::max(buckets_.shift, Buckets::covering(answer.weighty).shift);
  }
  buckets_.shift = std::max(buckets_.shift, Buckets::covering(all).shift);
  const int32_t last = buckets_.index_of(all.low);
  for (const SliceAnswer& answer : answers) {
    const Buckets own = Buckets::covering(answer.weighty);
    const float scale = has_masses_ ? 1.0F * softmax.weight(own.high) / softmax.weight(softmax.best) : 1;
    for (int32_t index = 0; index < std::ssize(answer.sketch); ++index) {
      const int32_t common = buckets_.index_of(own.range_of(index).low);
      if (common > last) break;
      sums_[common] += scale * Rough::value(answer.sketch[index]);
    }
  }
}

LogitRange CutoffGuess::around_top_k(uint32_t top_k) const {
  return {edge(top_k, 1), edge(top_k * (1 - kCountError), -1)};
}

LogitRange CutoffGuess::around_top_p(uint32_t top_p) const {
  float total = 0;
  float rounded_away =
      0;  // weights are whole numbers, so a long tail weighs less than it seemed to its slice
  for (int32_t index = 0; index < Buckets::kMost; ++index) {
    if (sums_[index] == 0) continue;
    total += sums_[index];
    rounded_away += std::min(sums_[index], 0.6F * count_in(index));
  }
  const float share = 1.0F * top_p / Sampling::kOne;
  const float error = 2 * kMassError * share * (1 - share) * total;
  return {edge(share * total + error, 1), edge(share * (total - rounded_away) - error, -1)};
}

float CutoffGuess::count_in(int32_t index) const {
  if (!has_masses_) return sums_[index];
  const LogitRange range = buckets_.range_of(index);
  return sums_[index] / (softmax_.weight(std::midpoint(range.low, range.high)) + 0.5F);
}

int32_t CutoffGuess::edge(float wanted, float side) const {
  for (int32_t index = 0; index < Buckets::kMost; ++index) {
    if (sums_[index] > 0 && wanted <= sums_[index]) {
      const LogitRange range = buckets_.range_of(index);
      const float doubt = kBendError + kChanceError / std::sqrt(count_in(index));
      const float part = wanted / sums_[index];
      const float rise = sums_[std::min(index + 1, Buckets::kMost - 1)] - sums_[std::max(index - 1, 0)];
      const float slope = std::clamp(rise / (2 * sums_[index]), -1.0F, 1.0F);
      const float depth = std::clamp(part + slope / 2 * part * (1 - part) + side * doubt, 0.0F, 1.0F);
      const auto below = static_cast<int32_t>(depth * (range.high - range.low + 1));
      return std::max({range.high - below, range.low, softmax_.lowest()});
    }
    wanted -= sums_[index];
  }
  return side > 0 ? softmax_.lowest() : softmax_.best;
}

}  // namespace moehub
