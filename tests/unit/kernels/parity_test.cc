#include "kernels/parity.h"

#include <vector>

#include <gtest/gtest.h>

#include "kernels/fixed_point.h"

namespace moehub {
namespace {

TEST(Parity, IsTheXorOfWordsAtAnyLengthAndAlignment) {
  std::vector<uint8_t> bytes(600);
  for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = random_at(1, i);
  for (size_t first = 0; first < 5; ++first) {
    Parity words = 0;
    uint8_t each_byte = 0;
    for (size_t count = 0; first + count < bytes.size(); ++count) {
      const Parity parity = parity_of(std::span(bytes).subspan(first, count));
      ASSERT_EQ(parity, words) << first << " " << count;
      ASSERT_EQ(byte_parity(parity), each_byte) << first << " " << count;
      words ^= Parity{bytes[first + count]} << count % 4 * 8;
      each_byte ^= bytes[first + count];
    }
  }
}

}  // namespace
}  // namespace moehub
