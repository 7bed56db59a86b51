#include "load/histogram.h"

#include <cmath>

#include "base/check.h"

namespace moehub {

void Histogram::merge(const Histogram& other) {
  MOEHUB_CHECK(precision_bits == other.precision_bits);
  buckets.resize(std::max(buckets.size(), other.buckets.size()));
  for (size_t i = 0; i < other.buckets.size(); ++i) buckets[i] += other.buckets[i];
  count += other.count;
  sum += other.sum;
  max = std::max(max, other.max);
}

Micros Histogram::largest_in(size_t bucket) const {
  const size_t shift = std::max<size_t>(bucket >> precision_bits, 1) - 1;
  return static_cast<Micros>(((bucket - (shift << precision_bits) + 1) << shift) - 1);
}

Micros Histogram::quantile(double fraction) const {
  const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count)));
  uint64_t seen = 0;
  for (size_t i = 0; i < buckets.size(); ++i) {
    seen += buckets[i];
    if (seen >= rank) return std::min(largest_in(i), max);
  }
  return max;
}

}  // namespace moehub
