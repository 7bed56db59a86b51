#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

namespace moehub {

// A piece's standing in any of a runner's lines. It is passed by those of a lower rank, but not for ever.
struct Ranking {
  // A piece late in a long prompt costs as much as twenty early ones.
  static constexpr uint8_t kMostTimesPassed = 32;

  uint8_t rank = 0;  // as in StepBatch
  uint8_t times_passed = 0;

  bool yields_to(uint8_t other_rank) const { return rank > other_rank && times_passed < kMostTimesPassed; }
};

// Where a newcomer of `rank` joins the line.
auto take_place_in(auto& line, uint8_t rank, const auto& ranking_of) {
  const auto place = std::ranges::find_if(
      line, [rank](const Ranking& ranking) { return ranking.yields_to(rank); }, ranking_of);
  if (place != line.end()) ++std::invoke(ranking_of, *place).times_passed;
  return place;
}

}  // namespace moehub
