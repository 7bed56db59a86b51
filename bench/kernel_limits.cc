#include "kernel_limits.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <numeric>
#include <thread>
#include <vector>

#include "kernels/layouts.h"
#include "kernels/pages.h"
#include "kernels/vector/amx_tiles.h"

namespace moehub {
namespace {

// About 0.2 s, since a busy machine keeps up its best pace only for moments.
constexpr size_t kRounds = 80'000'000;

// Twelve independent sums, as assembly so that the compiler can neither fold nor reorder them.
#define MOEHUB_SPIN(instructions)                                                                      \
  for (size_t round = 0; round < kRounds; ++round) {                                                   \
    asm volatile(".irp n,0,1,2,3,4,5,6,7,8,9,10,11\n" instructions "\n .endr" ::                       \
                     : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", \
                       "xmm10", "xmm11");                                                              \
  }

__attribute__((target("avx512f"))) void spin_avx512(size_t /*thread*/) {
  MOEHUB_SPIN("vpdpbusd %%zmm14, %%zmm15, %%zmm\\n")
}

__attribute__((target("avx2"))) void spin_avx2(size_t /*thread*/) {
  MOEHUB_SPIN("vpmaddubsw %%ymm14, %%ymm15, %%ymm\\n")
}

// Each sum is a tile of 16 x 16, to which 64 products are added. Four take turns.
void spin_amx(size_t /*thread*/) {
  const amx::Tiles tiles({16, 16, 16, 16, 16, 16, 16, 16});
  for (size_t round = 0; round < kRounds / 16; ++round)
    asm volatile(".irp n,0,1,2,3,0,1,2,3,0,1,2,3\n tdpbsud %%tmm6, %%tmm4, %%tmm\\n\n .endr" ::);
}

void read_lines(const volatile uint8_t* data, size_t bytes) {
  for (size_t offset = 0; offset < bytes; offset += kCacheLine) {
    __builtin_prefetch(const_cast<const uint8_t*>(data) + offset + kPrefetchBytes, 0, /*second level*/ 2);
    data[offset];
  }
}

// New threads may otherwise share a processor for longer than they run.
void keep_to_one_processor(size_t index) {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  index %= CPU_COUNT(&allowed);
  for (size_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed) && index-- != 0) CPU_CLR(cpu, &allowed);
  }
  sched_setaffinity(0, sizeof allowed, &allowed);
}

double best_seconds(size_t threads, const std::function<void(size_t)>& task) {
  double best = 1e9;
  for (int trial = 0; trial < 3; ++trial) best = std::min(best, mean_seconds(threads, task));
  return best;
}

}  // namespace

double mean_seconds(size_t threads, const std::function<void(size_t)>& task) {
  std::vector<double> seconds(threads);
  std::atomic<size_t> unready = threads;
  std::vector<std::jthread> team(threads);
  for (size_t thread = 0; thread < threads; ++thread) {
    team[thread] = std::jthread([&, thread] {
      keep_to_one_processor(thread);
      // Sleeping threads would wake milliseconds apart, and have their cores to themselves meanwhile.
      for (--unready; unready > 0;) std::this_thread::yield();
      seconds[thread] = seconds_taken([&] { task(thread); });
    });
  }
  team.clear();
  return std::reduce(seconds.begin(), seconds.end()) / threads;
}

double median_seconds(size_t rounds, size_t threads, const std::function<void(size_t)>& task) {
  std::vector<double> seconds(rounds);
  for (double& one : seconds) one = mean_seconds(threads, task);
  std::ranges::sort(seconds);
  return seconds[rounds / 2];
}

Limits measure_limits(Isa isa, size_t threads) {
  const auto rate_of = [&](auto spin, double each) {
    return 12 * each * kRounds * threads / median_seconds(5, threads, spin);
  };
  Limits limits;
  if (isa == Isa::kAmx) {
    limits.multiply_adds = limits.four_bit_multiply_adds = rate_of(spin_amx, 16 * 64);
  } else if (isa == Isa::kAvx512) {
    limits.multiply_adds = limits.four_bit_multiply_adds = rate_of(spin_avx512, 64);
  } else {
    // Sums of 16 bits are widened by a third multiplication after two, or with 4 bits by a ninth after eight.
    const double rate = rate_of(spin_avx2, 32);
    limits.multiply_adds = rate * 2 / 3;
    limits.four_bit_multiply_adds = rate * 8 / 9;
  }
  limits.sixteen_bit_multiply_adds = limits.multiply_adds * (isa >= Isa::kAvx512 ? 0.5 : 0.75);
  const size_t share = std::max((size_t{1} << 30) / threads, size_t{128} << 20);
  const Pages buffer = allocate_huge_pages(threads * share);
  mean_seconds(threads, [&](size_t thread) { std::memset(buffer.get() + thread * share, 1, share); });
  limits.bytes = threads * share / best_seconds(threads, [&](size_t thread) {
                   read_lines(buffer.get() + thread * share, share);
                 });
  return limits;
}

}  // namespace moehub
