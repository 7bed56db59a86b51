#pragma once

#include <chrono>
#include <cstddef>

#include "kernels/isa.h"

namespace moehub {

// Each a second, for all the threads together.
struct Limits {
  double multiply_adds = 0;  // exact int8 ones, in registers; AVX2 stands in for the portable kernels
  double bytes = 0;          // read in order from a buffer far larger than the caches
};

Limits measure_limits(Isa isa, size_t threads);

double seconds_taken(const auto& call) {
  const auto start = std::chrono::steady_clock::now();
  call();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace moehub
