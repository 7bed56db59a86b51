#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <random>

#include "base/clock.h"

namespace moehub {

// The simulator's random choices.
class Dice {
 public:
  explicit Dice(uint64_t seed) : random_(seed) {}

  uint64_t bits() { return random_(); }
  // Both ends are included.
  uint32_t between(uint32_t least, uint32_t most) { return least + random_() % (most - least + 1); }
  bool one_in(uint32_t count) { return random_() % count == 0; }
  // Each order of magnitude is equally likely.
  Micros duration(Micros least, Micros most) {
    const double ratio = static_cast<double>(most) / static_cast<double>(least);
    return static_cast<Micros>(static_cast<double>(least) * std::pow(ratio, between(0, 1000) / 1000.0));
  }
  template <typename List>
  auto& pick(List& list) {
    return list[random_() % list.size()];
  }
  template <typename T>
  T pick(std::initializer_list<T> list) {
    return list.begin()[random_() % list.size()];
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace moehub
