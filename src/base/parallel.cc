#include "base/parallel.h"

#include <linux/sched.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include <fmt/ranges.h>

#include "base/cgroup.h"

namespace moehub {

std::vector<unsigned> process_cores() {
  cpu_set_t set;
  if (sched_getaffinity(getpid(), sizeof set, &set) != 0) return {0};
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

unsigned available_cores() {
  static const std::optional<double> quota = read_cgroup_limits().cores;
  const double cores = process_cores().size();
  // Rounded down, because a group that uses up its quota has all its threads stopped until the next period.
  return std::clamp(quota.value_or(cores), 1.0, cores);
}

Result<> run_on_cores(std::span<const unsigned> cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const unsigned core : cores) CPU_SET(core, &set);
  // The kernel leaves out, without a word, those that do not exist or are not ours.
  const bool confined =
      sched_setaffinity(0, sizeof set, &set) == 0 && sched_getaffinity(0, sizeof set, &set) == 0;
  if (confined && std::ranges::all_of(cores, [&](unsigned core) { return CPU_ISSET(core, &set); })) return {};
  return fail(fmt::format("this process may not run on cores {}", fmt::join(cores, ",")));
}

void become_background_thread(int niceness) {
  // On Linux these concern the calling thread alone.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + niceness);
  std::ignore = run_on_cores(process_cores());
}

void take_short_turns() {
  // The kernel's sched_attr, whose header cannot be included beside the C library's.
  struct {
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0) return;
  attributes.flags |= SCHED_FLAG_RESET_ON_FORK;
  attributes.runtime_ns = 300'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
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
