#pragma once

// In version 4 an expert's output is rounded to 16 bits a value and an exponent a block, so it fits the bytes
// of a compact hidden state. `count` is a multiple of kBlockSize.

#include <cstdint>

namespace moehub {

// Loses nothing of such an output. Compact would: a block that was rounded to -32,768 takes another exponent
// the second time.
// `part` is values [first, first + count) of an output of `width`.
void pack_output_part(const int32_t* part, uint32_t first, uint32_t count, uint32_t width, uint8_t* packed);
inline void pack_output(const int32_t* output, uint32_t count, uint8_t* packed) {
  pack_output_part(output, 0, count, count, packed);
}
// Gives the bits of add_weighted() on the output itself.
void add_packed_output(const uint8_t* packed, uint16_t weight, uint32_t count, int32_t* total);

}  // namespace moehub
