#pragma once

#include <chrono>
#include <cstddef>
#include <functional>

#include "kernels/isa.h"

namespace moehub {

// Each a second, for all the threads together.
struct Limits {
  double multiply_adds = 0;  // exact int8 ones, in registers; AVX2 stands in for the portable kernels
  double bytes = 0;          // read in order from a buffer far larger than the caches
  double four_bit_multiply_adds = 0;
  double sixteen_bit_multiply_adds = 0;
};

Limits measure_limits(Isa isa, size_t threads);

// Of so many threads that start together. The task is given its thread's number.
double mean_seconds(size_t threads, const std::function<void(size_t)>& task);
double median_seconds(size_t rounds, size_t threads, const std::function<void(size_t)>& task);

double seconds_taken(const auto& call) {
  const auto start = std::chrono::steady_clock::now();
  call();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

}  // namespace moehub
