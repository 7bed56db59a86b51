#include "kernels/topology.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <numeric>
#include <set>

#include "base/parallel.h"
#include "kernels/pages.h"
#include "kernels/parallel_kernels.h"

namespace moehub {
namespace {

// Two sockets of two caches, with two threads on each of 16 cores. Linux numbers every core's first thread
// first.
constexpr const char* kTwoSockets = "pack:2 [numa] l3:2 core:4 pu:2(indexes=2*16:1*2)";

std::vector<unsigned> first_cores(unsigned count) {
  std::vector<unsigned> cores(count);
  std::iota(cores.begin(), cores.end(), 0);
  return cores;
}

// The first core of each seat's group.
std::vector<unsigned> seating(const Placement& placement) {
  std::vector<unsigned> cores(placement.threads());
  for (size_t seat = 0; seat < cores.size(); ++seat) cores[seat] = placement.group_of(seat).cores[0];
  return cores;
}

TEST(Topology, GroupsFollowCachesWhateverTheCoresNumbers) {
  const auto groups = find_core_groups(first_cores(32), kTwoSockets);
  ASSERT_EQ(groups.size(), 4);
  EXPECT_EQ(groups[1].cores, (std::vector<unsigned>{4, 20, 5, 21, 6, 22, 7, 23}));
  EXPECT_EQ(groups[1].node, 0);
  EXPECT_EQ(groups[2].node, 1);
}

TEST(Topology, NodesWithinOneCacheAreGroupsOfTheirOwn) {
  const auto groups = find_core_groups(first_cores(8), "pack:1 l3:1 group:2 [numa] core:4 pu:1");
  ASSERT_EQ(groups.size(), 2);
  EXPECT_EQ(groups[1].node, 1);
}

TEST(Topology, ThisMachinesGroupsHoldEachOfTheProcesssCoresOnce) {
  std::multiset<unsigned> cores;
  for (const CoreGroup& group : find_core_groups(process_cores()))
    cores.insert(group.cores.begin(), group.cores.end());
  EXPECT_EQ(std::vector(cores.begin(), cores.end()), process_cores());
}

TEST(Topology, NeighbouringSeatsShareACacheAndOnlyAllowedCoresAreUsed) {
  const std::vector<unsigned> allowed{2, 3, 4, 5, 6, 7, 8, 9};
  const Placement placement(find_core_groups(allowed, kTwoSockets), 8);
  EXPECT_EQ(seating(placement), (std::vector<unsigned>{2, 2, 4, 4, 4, 4, 8, 8}));
  EXPECT_EQ(placement.group_of(7).cores, (std::vector<unsigned>{8, 9}));
}

TEST(Topology, WorkersThatShareAMachineCrowdNoGroup) {
  const auto groups = find_core_groups(first_cores(32), kTwoSockets);
  for (size_t workers = 1; workers <= 32; ++workers) {
    std::map<unsigned, size_t> threads_by_group;
    for (const unsigned group : seating(Placement(groups, 32 / workers))) threads_by_group[group] += workers;
    EXPECT_EQ(threads_by_group.size(), workers <= 2 ? 4 : 0);
    for (const auto& [group, threads] : threads_by_group) EXPECT_EQ(threads, 8);
  }
}

// The first is how many virtual machines describe themselves.
TEST(Topology, NoThreadIsBoundToASingleCore) {
  const auto own_caches = find_core_groups(first_cores(32), "[numa] pack:32 l3:1 core:1 pu:1");
  const auto ragged = find_core_groups(first_cores(5), kTwoSockets);
  ASSERT_EQ(own_caches.size(), 32);
  for (const auto& groups : {own_caches, ragged}) {
    for (size_t threads = 1; threads <= 32; ++threads) {
      const Placement placement(groups, threads);
      for (size_t seat = 0; seat < placement.threads(); ++seat)
        ASSERT_GT(placement.group_of(seat).cores.size(), 1) << threads << " threads";
    }
  }
}

TEST(Topology, OneCacheNeedsNoPlacing) {
  const Placement placement(find_core_groups(first_cores(8), "pack:1 l3:1 core:8 pu:1"), 8);
  EXPECT_EQ(placement.threads(), 0);
  EXPECT_EQ(placement.nodes(), 1);
}

TEST(Topology, HugePagesGoToTheTeamsNodesInTurn) {
  const auto groups = find_core_groups(first_cores(32), kTwoSockets);
  EXPECT_EQ(Placement(std::span(groups).first(2), 16).nodes(), 1);
  const Placement placement(groups, 32);
  ASSERT_EQ(placement.nodes(), 2);
  const Pages pages = allocate_huge_pages(3 * kHugePage);
  const auto node_at = [&](size_t offset) { return placement.node_of(pages.get() + offset); };
  EXPECT_EQ(node_at(0), node_at(kHugePage - 1));
  EXPECT_NE(node_at(0), node_at(kHugePage));
  EXPECT_EQ(node_at(0), node_at(2 * kHugePage));
}

TEST(Topology, AProductsTasksAreDealtInTheOrderOfTheirWeightsNodes) {
  const auto groups = find_core_groups(first_cores(6), "pack:3 [numa] l3:1 core:2 pu:1");
  const Placement earlier = std::exchange(placement(), Placement(groups, 6));
  const Pages weights = allocate_huge_pages(8 * kHugePage);
  const PackedMatrix matrix{weights.get(), 16000, 1024, MatrixForm::kEightBits};
  static std::vector<size_t> nodes;
  nodes.clear();
  Kernels kernel = kernels(Arithmetic::kWholeRow);
  kernel.stage = [](const PackedMatrix&, std::span<const QuantizedRow>, StagedRows&) {};
  kernel.multiply = [](const Product& part, const uint8_t*) {
    nodes.push_back(placement().node_of(part.matrix.data));
    std::fill_n(part.out, part.matrix.outputs, 1 << 8);
  };
  std::vector<int32_t> out(matrix.outputs);
  {
    ThreadPool pool(2);
    // With all its places taken, the pool leaves the product to this thread, which runs the tasks in order.
    std::deque<Chain> others;
    for (size_t i = 0; i < ThreadPool::kPlaces; ++i) others.emplace_back(&pool).each_task(2, [](size_t) {});
    Chain chain(&pool);
    const QuantizedRow row;
    multiply_onto(chain, kernel, {matrix, &row, 1, out.data(), out.size()});
    chain.finish();
  }
  placement() = earlier;
  EXPECT_TRUE(std::ranges::is_sorted(nodes));
  EXPECT_EQ(std::set(nodes.begin(), nodes.end()).size(), 3);
  EXPECT_EQ(out, std::vector(out.size(), 1 << 8));
}

}  // namespace
}  // namespace moehub
