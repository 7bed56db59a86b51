#include "text/grammar/characters.h"

#include <algorithm>
#include <array>

#include <utf8proc.h>

namespace moehub {
namespace {

// Splits the interval until its bytes vary independently.
void add_spellings(Interval interval, std::vector<Spelling>& spellings) {
  const auto [first, last] = interval;
  const auto split_after = [&](uint32_t middle) {
    add_spellings({interval.first, middle}, spellings);
    add_spellings({middle + 1, interval.last}, spellings);
  };
  for (const uint32_t last_of_length : {0x7F, 0x7FF, 0xFFFF}) {
    if (first <= last_of_length && last_of_length < last) return split_after(last_of_length);
  }
  for (const uint32_t tail : {0x3F, 0xFFF, 0x3FFFF}) {
    if (last <= 0x7F || (first | tail) == (last | tail)) break;
    if ((first & tail) != 0) return split_after(first | tail);
    if ((last & tail) != tail) return split_after((last & ~tail) - 1);
  }
  std::array<uint8_t, 4> lowest{};
  std::array<uint8_t, 4> highest{};
  utf8proc_encode_char(static_cast<int32_t>(first), lowest.data());
  Spelling& spelling =
      spellings.emplace_back(utf8proc_encode_char(static_cast<int32_t>(last), highest.data()));
  for (size_t i = 0; i < spelling.size(); ++i) spelling[i] = {lowest[i], highest[i]};
}

}  // namespace

Characters complement_of(Characters characters) {
  std::ranges::sort(characters);
  Characters others;
  uint32_t next = 0;
  for (const auto [first, last] : characters) {
    if (next < first) others.push_back({next, first - 1});
    next = std::max(next, last + 1);
  }
  if (next <= kLastCharacter) others.push_back({next, kLastCharacter});
  return others;
}

Characters without(const Characters& characters, const Characters& unwanted) {
  Characters others = complement_of(characters);
  others.insert(others.end(), unwanted.begin(), unwanted.end());
  return complement_of(std::move(others));
}

std::vector<Spelling> utf8_spellings(const Characters& characters) {
  std::vector<Spelling> spellings;
  for (const Interval interval : without(characters, {{0xD800, 0xDFFF}})) add_spellings(interval, spellings);
  return spellings;
}

}  // namespace moehub
