#pragma once

#include "protocol/audits.h"

namespace moehub {

// As a bad core might: one bit of one value, or the neighbouring token.
inline void spoil_row(SampleKind kind, ByteView output, uint64_t chance) {
  auto* const bytes = const_cast<uint8_t*>(output.data());
  if (kind == SampleKind::kDraw || kind == SampleKind::kSliceAnswer || kind == SampleKind::kSearch) {
    bytes[0] ^= 1;
  } else {
    // The first half has no exponents, and an odd byte is a high one.
    bytes[chance % (output.size() / 4) * 2 + 1] ^= 0x20;
  }
}

}  // namespace moehub
