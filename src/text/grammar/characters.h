#pragma once

#include <cstdint>
#include <vector>

namespace moehub {

constexpr uint32_t kLastCharacter = 0x10FFFF;

// Of code points or of bytes, with both ends.
struct Interval {
  uint32_t first = 0;
  uint32_t last = 0;

  auto operator<=>(const Interval&) const = default;
};
using Characters = std::vector<Interval>;

// In order, and with no overlap.
Characters complement_of(Characters characters);
Characters without(const Characters& characters, const Characters& unwanted);

// Each spelling is an interval for each of its bytes. Together they are the characters' UTF-8, less
// surrogates.
using Spelling = std::vector<Interval>;
std::vector<Spelling> utf8_spellings(const Characters& characters);

// Those that a JSON string must escape.
inline Characters escaped_in_json() { return {{0, 0x1F}, {'"', '"'}, {'\\', '\\'}}; }

}  // namespace moehub
