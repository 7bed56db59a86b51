#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>

#include "streams/records/record.h"

namespace moehub {

// One bit for each member.
using MemberSet = uint32_t;
constexpr MemberSet only(Seat member) { return 1U << member; }

// The greatest number that a majority of so many members has.
inline uint64_t on_a_majority_of(Seat size, const auto& number_at) {
  std::array<uint64_t, kMaxMembers> numbers{};
  for (Seat member = 0; member < size; ++member) numbers[member] = number_at(member);
  std::ranges::sort(numbers, std::greater());
  return numbers[size / 2];
}

}  // namespace moehub
