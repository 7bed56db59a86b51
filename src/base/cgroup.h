#pragma once

// What a container or a systemd unit allows this process, which may be far less than its machine has.

#include <cstdint>
#include <filesystem>
#include <optional>

namespace moehub {

// Each is the tightest on the way from the process's control group to the root, and empty if there is none.
struct CgroupLimits {
  std::optional<double> cores;
  std::optional<uint64_t> memory_bytes;
};

// Reads both versions of control groups, since hosts of each are still common.
CgroupLimits read_cgroup_limits(const std::filesystem::path& memberships = "/proc/self/cgroup",
                                const std::filesystem::path& mount = "/sys/fs/cgroup");

// The machine's memory, or the control group's limit if that is less.
uint64_t available_memory();

}  // namespace moehub
