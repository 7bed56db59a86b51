#include "kernels/packed_outputs.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "kernels/cloned.h"
#include "kernels/fixed_point.h"

namespace moehub {

MOEHUB_CLONED void pack_output_part(const int32_t* part, uint32_t first, uint32_t count, uint32_t width,
                                    uint8_t* packed) {
  for (size_t start = first; start < first + count; start += kBlockSize) {
    const int32_t* block = part + (start - first);
    uint32_t used_bits = 0;
    for (size_t i = 0; i < kBlockSize; ++i) used_bits |= block[i] ^ (block[i] >> 31);
    const auto exponent = static_cast<uint8_t>(std::bit_width(used_bits >> 15));
    int16_t halves[kBlockSize];
    for (size_t i = 0; i < kBlockSize; ++i) halves[i] = static_cast<int16_t>(block[i] >> exponent);
    std::memcpy(packed + 2 * start, halves, sizeof halves);
    packed[2 * size_t{width} + start / kBlockSize] = exponent;
  }
}

MOEHUB_CLONED void add_packed_output(const uint8_t* packed, uint16_t weight, uint32_t count, int32_t* total) {
  for (size_t start = 0; start < count; start += kBlockSize) {
    const int shift = kWeightBits - std::min<int>(packed[2 * size_t{count} + start / kBlockSize],
                                                  kWholeRowRanges.hidden_exponent_limit);
    int16_t halves[kBlockSize];
    std::memcpy(halves, packed + 2 * start, sizeof halves);
    for (size_t i = 0; i < kBlockSize; ++i)
      total[start + i] += (halves[i] * weight + (1 << shift >> 1)) >> shift;
  }
}

}  // namespace moehub
