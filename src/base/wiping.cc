#include "base/wiping.h"

#include <array>
#include <atomic>
#include <cstring>
#include <vector>

namespace moehub {
namespace {

// Attention's sheets are the largest things there, at up to 125 KB.
constexpr size_t kUsedStackBytes = 192 << 10;

std::atomic<bool> wiping = false;
thread_local std::vector<std::function<void()>> emptiers;

}  // namespace

void begin_wiping() { wiping = true; }
bool is_wiping() { return wiping.load(std::memory_order_relaxed); }

void at_thread_wipe(std::function<void()> empty) { emptiers.push_back(std::move(empty)); }

void wipe_thread() {
  for (const auto& empty : emptiers) empty();
  std::array<uint8_t, kUsedStackBytes> stack;
  explicit_bzero(stack.data(), stack.size());
}

}  // namespace moehub
