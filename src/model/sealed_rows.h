#pragma once

#include <cstdint>
#include <optional>

#include "base/wire.h"
#include "kernels/parity.h"

namespace moehub {

// A view of cache rows outside their pages. Whoever copies them hands the parity on, and whoever puts them
// in pages compares it, so they are covered in every buffer between.
struct SealedRows {
  ByteView bytes;
  uint8_t parity = 0;  // the XOR of the bytes as they were made

  bool is_intact() const { return byte_parity(parity_of(bytes)) == parity; }
};

// Vouches for the bytes as they are now.
inline SealedRows seal(ByteView rows) { return {rows, byte_parity(parity_of(rows))}; }

// For rows from another node. Nothing unless they came with a parity and still have it: either node's
// memory may be at fault, so that stops neither.
std::optional<SealedRows> accept_rows(ByteView rows, std::optional<uint8_t> parity);

}  // namespace moehub
