#include "kernels/parity.h"

#include <cstring>

#include "kernels/cloned.h"

namespace moehub {

MOEHUB_CLONED Parity parity_of(const void* from, size_t bytes) {
  constexpr size_t kWords = 16;
  const auto* next = static_cast<const uint8_t*>(from);
  const auto word_at = [&](size_t index) {
    Parity word = 0;
    std::memcpy(&word, next + index * sizeof word, sizeof word);
    return word;
  };
  // In runs of a fixed length, which GCC vectorises.
  Parity line[kWords] = {};
  for (; bytes >= sizeof line; bytes -= sizeof line, next += sizeof line) {
    for (size_t i = 0; i < kWords; ++i) line[i] ^= word_at(i);
  }
  Parity parity = 0;
  for (const Parity word : line) parity ^= word;
  for (; bytes >= sizeof parity; bytes -= sizeof parity, next += sizeof parity) parity ^= word_at(0);
  for (size_t i = 0; i < bytes; ++i) parity ^= Parity{next[i]} << 8 * i;
  return parity;
}

}  // namespace moehub
