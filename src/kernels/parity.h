#pragma once

// Parity is the XOR of some memory, so any one flipped bit changes it. docs/internals/kernels.md says what
// has one.

#include <cstddef>
#include <cstdint>
#include <span>

namespace moehub {

// The XOR of four-byte words. Each bit stands for one place in a word, so XORing parts gives the whole's.
using Parity = uint32_t;

// Of any length and alignment. A last, short word is filled with zeros.
Parity parity_of(const void* from, size_t bytes);
Parity parity_of(const auto& values) {
  const std::span all(values);
  return parity_of(all.data(), all.size_bytes());
}

// The XOR of the same bytes, which does not depend on their order.
constexpr uint8_t byte_parity(Parity parity) {
  parity ^= parity >> 16;
  return static_cast<uint8_t>(parity ^ parity >> 8);
}

}  // namespace moehub
