#include "base/cgroup.h"

#include <fstream>
#include <map>

#include <gtest/gtest.h>

#include "support/temp_dir.h"

namespace moehub {
namespace {

CgroupLimits limits_in(const std::string& memberships, const std::map<std::string, std::string>& files) {
  const TempDir dir;
  std::ofstream(dir.path() / "memberships") << memberships;
  for (const auto& [name, text] : files) {
    std::filesystem::create_directories((dir.path() / name).parent_path());
    std::ofstream(dir.path() / name) << text << '\n';
  }
  return read_cgroup_limits(dir.path() / "memberships", dir.path());
}

TEST(Cgroup, TheTightestLimitOnTheWayCounts) {
  const CgroupLimits limits =
      limits_in("0::/firm.slice/moehub@w0.service\n", {{"firm.slice/cpu.max", "250000 100000"},
                                                       {"firm.slice/memory.max", "9000"},
                                                       {"firm.slice/moehub@w0.service/cpu.max", "max 100000"},
                                                       {"firm.slice/moehub@w0.service/memory.max", "4096"},
                                                       {"other.slice/cpu.max", "100000 100000"}});
  EXPECT_EQ(limits.cores, 2.5);
  EXPECT_EQ(limits.memory_bytes, 4096);
}

TEST(Cgroup, AContainerOfVersionOneSeesItsOwnGroupAtTheTop) {
  const CgroupLimits limits = limits_in("4:memory:/docker/ab12\n2:cpu,cpuacct:/docker/ab12\n0::/\n",
                                        {{"cpu,cpuacct/cpu.cfs_quota_us", "100000"},
                                         {"cpu,cpuacct/cpu.cfs_period_us", "50000"},
                                         {"memory/memory.limit_in_bytes", "8192"}});
  EXPECT_EQ(limits.cores, 2);
  EXPECT_EQ(limits.memory_bytes, 8192);
}

TEST(Cgroup, NoLimitIsEmpty) {
  const CgroupLimits limits =
      limits_in("1:cpu:/\n0::/\n",
                {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}, {"memory.max", "max"}});
  EXPECT_FALSE(limits.cores);
  EXPECT_FALSE(limits.memory_bytes);
}

}  // namespace
}  // namespace moehub
