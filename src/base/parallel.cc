#include "base/parallel.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

namespace moehub {

unsigned available_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

Result<> run_in_parallel(size_t count, const std::function<Result<>(size_t)>& job, unsigned threads) {
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  std::map<size_t, Error> failures;
  const auto work = [&] {
    for (size_t index = next++; index < count; index = next++) {
      const Result<> result = job(index);
      if (result) continue;
      next = count;
      const std::lock_guard lock(mutex);
      failures[index] = result.error();
    }
  };
  {
    std::vector<std::jthread> helpers;
    while (helpers.size() + 1 < std::min<size_t>(threads, count)) helpers.emplace_back(work);
    work();
  }
  if (failures.empty()) return {};
  return tl::unexpected(failures.begin()->second);
}

}  // namespace moehub
