#include "kernel_limits.h"

#include <algorithm>
#include <cstring>
#include <functional>

#include "kernels/layouts.h"
#include "kernels/pages.h"
#include "kernels/thread_pool.h"

namespace moehub {
namespace {

constexpr size_t kRounds = 2'000'000;

// Twelve independent sums, as assembly so that the compiler can neither fold nor reorder them.
__attribute__((target("avx512f"))) void spin_avx512() {
  for (size_t round = 0; round < kRounds; ++round) {
    asm volatile(".irp n,0,1,2,3,4,5,6,7,8,9,10,11\n vpdpbusd %%zmm14, %%zmm15, %%zmm\\n\n .endr" ::
                     : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9",
                       "xmm10", "xmm11");
  }
}

__attribute__((target("avx2"))) void spin_avx2() {
  for (size_t round = 0; round < kRounds; ++round) {
    asm volatile(
        ".irp n,0,1,2,3,4,5,6,7,8,9,10,11\n vpmaddwd %%ymm14, %%ymm15, %%ymm13\n"
        "vpaddd %%ymm13, %%ymm\\n, %%ymm\\n\n .endr" ::
            : "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", "xmm8", "xmm9", "xmm10",
              "xmm11", "xmm13");
  }
}

void read_lines(const volatile uint8_t* data, size_t bytes) {
  for (size_t offset = 0; offset < bytes; offset += kCacheLine) {
    __builtin_prefetch(const_cast<const uint8_t*>(data) + offset + 4096);
    data[offset];
  }
}

double best_seconds(ThreadPool& pool, const std::function<void(size_t)>& task) {
  double best = 1e9;
  for (int trial = 0; trial < 5; ++trial)
    best = std::min(best, seconds_taken([&] { pool.run(pool.threads(), task); }));
  return best;
}

}  // namespace

Limits measure_limits(Isa isa, size_t threads) {
  ThreadPool pool(threads);
  const bool wide = isa == Isa::kAvx512;
  const double multiply_adds = 12.0 * kRounds * threads * (wide ? 64 : 16);
  constexpr size_t kBytes = size_t{1} << 30;
  const Pages buffer = allocate_huge_pages(kBytes);
  std::memset(buffer.get(), 1, kBytes);
  const size_t share = kBytes / threads;
  return {
      multiply_adds / best_seconds(pool, [&](size_t) { wide ? spin_avx512() : spin_avx2(); }),
      kBytes / best_seconds(pool, [&](size_t thread) { read_lines(buffer.get() + thread * share, share); })};
}

}  // namespace moehub
