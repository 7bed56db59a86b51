#include "base/cgroup.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace moehub {
namespace {

namespace fs = std::filesystem;

template <typename Number>
void tighten(std::optional<Number>& limit, Number value) {
  limit = std::min(limit.value_or(value), value);
}

// "max", -1 and a missing file all mean no limit.
void read_folder(const fs::path& folder, CgroupLimits& limits) {
  double quota = 0;
  double period = 0;
  std::ifstream(folder / "cpu.max") >> quota >> period;
  std::ifstream(folder / "cpu.cfs_quota_us") >> quota;
  std::ifstream(folder / "cpu.cfs_period_us") >> period;
  if (quota > 0 && period > 0) tighten(limits.cores, quota / period);
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (uint64_t bytes = 0; std::ifstream(folder / name) >> bytes) tighten(limits.memory_bytes, bytes);
  }
}

}  // namespace

CgroupLimits read_cgroup_limits(const fs::path& memberships, const fs::path& mount) {
  CgroupLimits limits;
  std::ifstream lines(memberships);
  // Each line is "number:controllers:path". Version 2 names no controllers.
  for (std::string number, controllers, path; std::getline(lines, number, ':') &&
                                              std::getline(lines, controllers, ':') &&
                                              std::getline(lines, path);) {
    // Starting at the top also serves a container, where the top is its own group and the path leads nowhere.
    fs::path folder = mount / controllers;
    read_folder(folder, limits);
    for (const fs::path& step : fs::path(path).relative_path()) read_folder(folder /= step, limits);
  }
  return limits;
}

uint64_t available_memory() {
  const uint64_t present = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(present, read_cgroup_limits().memory_bytes.value_or(present));
}

}  // namespace moehub
