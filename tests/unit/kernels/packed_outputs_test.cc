#include "kernels/packed_outputs.h"

#include <gtest/gtest.h>

#include <random>

#include "kernels/plain.h"
#include "kernels/whole_row.h"

namespace moehub {
namespace {

constexpr uint32_t kCount = 4 * kBlockSize;

// Each block's peak is next to a power of two, where rounding may carry it over.
plain::Values rounded_output(std::mt19937& random) {
  constexpr int32_t kLimit = kWholeRowRanges.value_limit;
  plain::Values values(kCount);
  for (size_t start = 0; start < kCount; start += kBlockSize) {
    const int32_t peak = std::min((1 << random() % 30) - static_cast<int32_t>(random() % 2), kLimit);
    for (size_t i = 0; i < kBlockSize; ++i)
      values[start + i] = std::uniform_int_distribution(-peak, peak)(random);
    values[start + random() % kBlockSize] = random() % 2 == 0 ? peak : -peak;
  }
  Bytes compact(compact_bytes(Arithmetic::kWholeRow, kCount));
  whole_row::compact(values, compact.data());
  return whole_row::expand(compact);
}

TEST(PackedOutputs, WeighingAfterTheWireGivesTheSameBits) {
  std::mt19937 random(1);
  for (int turn = 0; turn < 2000; ++turn) {
    const plain::Values output = rounded_output(random);
    Bytes packed(compact_bytes(Arithmetic::kWholeRow, kCount));
    pack_output(output.data(), kCount, packed.data());
    for (const uint16_t weight : {0, 1, static_cast<int>(random() % 32'768), 32'768}) {
      plain::Values expected(kCount, turn);
      plain::Values total = expected;
      plain::add_weighted(output, weight, expected);
      add_packed_output(packed.data(), weight, kCount, total.data());
      ASSERT_EQ(total, expected);
    }
  }
}

}  // namespace
}  // namespace moehub
