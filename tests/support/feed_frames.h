#pragma once

#include <algorithm>

#include "net/frames.h"

namespace moehub {

inline void feed(FrameReader& reader, ByteView bytes) {
  std::ranges::copy(bytes, reader.room(bytes.size()).begin());
  reader.fill(bytes.size());
}

}  // namespace moehub
