// A group that has room for its copies is never refused, however tightly they fit.

#include <numeric>
#include <random>
#include <utility>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "plan/placement.h"

namespace moehub {
namespace {

// Tries every pair of workers for each part from `part` on.
bool two_copies_fit(const std::vector<PartNeed>& needs, size_t part, std::vector<WorkerSeat>& seats) {
  if (part == needs.size()) return true;
  const uint64_t bytes = needs[part].bytes();
  for (size_t first = 0; first < seats.size(); ++first) {
    for (size_t second = first + 1; second < seats.size(); ++second) {
      if (seats[first].memory < bytes || seats[second].memory < bytes) continue;
      for (const size_t seat : {first, second}) seats[seat].memory -= bytes;
      const bool fits = two_copies_fit(needs, part + 1, seats);
      for (const size_t seat : {first, second}) seats[seat].memory += bytes;
      if (fits) return true;
    }
  }
  return false;
}

TEST(TightGroups, AreRefusedOnlyIfNoPlacementFits) {
  std::mt19937 random(1);
  int fitting = 0;
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::vector<PartNeed> needs(3 + random() % 4);
    for (PartNeed& need : needs) need = {9 + random() % 2, 0, 1, 1.0 + random() % 9, 2, 100};
    std::vector<WorkerSeat> seats(3 + random() % 3);
    const uint64_t mean = 20 * needs.size() / seats.size();
    for (uint32_t i = 0; i < seats.size(); ++i) seats[i] = {i + 1, i, mean * 2 / 3 + random() % mean, 100};
    const bool fits = two_copies_fit(needs, 0, seats);
    const std::vector<uint32_t> missing = place_required_copies(needs, seats, Moves::kAny);
    const bool placed = std::reduce(missing.begin(), missing.end()) == 0;
    fitting += fits;
    refused += fits && !placed;

    std::vector<uint32_t> copies = missing;
    for (const WorkerSeat& seat : seats) {
      uint64_t bytes = 0;
      for (const PartId part : seat.parts) {
        bytes += needs[part].bytes();
        ++copies[part];
      }
      ASSERT_LE(bytes, seat.memory);
      ASSERT_EQ(std::ranges::adjacent_find(seat.parts), seat.parts.end());
    }
    ASSERT_GE(std::ranges::min(copies), 2);
  }
  EXPECT_GT(fitting, 2000);
  EXPECT_EQ(refused, 0) << "of " << fitting;
}

TEST(TightGroups, ExtraCopiesOnSmallWorkersMakeWayForALargePartsSecond) {
  std::vector<PartNeed> needs(4, PartNeed{1, 0, 1, 1.0, 2, 100});
  needs[0].weight_bytes = 2;
  std::vector<WorkerSeat> seats{{1, 1, 2, 9, 100, {0}}, {2, 2, 2, 9, 100, {1, 2}}, {3, 3, 2, 9, 100, {1, 2}}};
  for (uint32_t node = 4; node < 8; ++node) seats.push_back({node, node, 1, 9, 100, {3}});
  for (int round = 0; round < 2; ++round) {
    const std::vector<WorkerSeat> before = seats;
    place_required_copies(needs, seats, Moves::kOneEach);
    for (PartId part = 1; part < needs.size(); ++part) {
      int kept = 0;
      for (size_t i = 0; i < seats.size(); ++i)
        kept += holds(before[i].parts, part) && holds(seats[i].parts, part);
      EXPECT_GE(kept, 2) << part;
    }
  }
  EXPECT_EQ(std::ranges::count_if(seats, [](const WorkerSeat& seat) { return holds(seat.parts, 0); }), 2);
}

TEST(TightGroups, ASecondCopyMakesWayForAPartThatHasNone) {
  const std::vector<PartNeed> needs(2, PartNeed{1, 0, 1, 1.0, 2, 100});
  std::vector<WorkerSeat> seats{{1, 1, 1, 9, 100, {0}}, {2, 2, 1, 9, 100, {0}}};
  for (int round = 0; round < 3; ++round) place_required_copies(needs, seats, Moves::kLastResort);
  const auto is_held = [&](PartId part) {
    return holds(seats[0].parts, part) || holds(seats[1].parts, part);
  };
  EXPECT_TRUE(is_held(0));
  EXPECT_TRUE(is_held(1));
}

// Expected to fail: packing is NP-hard, and the search gives up after a fixed number of steps.
TEST(TightGroups, ALargeOneThatOnlyJustFitsShouldBePlaced) {
  std::mt19937 random(3);
  std::vector<PartNeed> needs;
  std::vector<WorkerSeat> seats;
  // Each pair of workers has exactly the room for three parts.
  for (uint32_t node = 0; node < 40; node += 2) {
    uint64_t memory = 0;
    for (int part = 0; part < 3; ++part) {
      needs.push_back({1000 + random() % 1000, 0, 1, 1.0, 2, 100});
      memory += needs.back().bytes();
    }
    for (const uint32_t each : {node, node + 1}) seats.push_back({each + 1, each, memory, 100});
  }
  const std::vector<uint32_t> missing = place_required_copies(needs, seats, Moves::kAny);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::ranges::max(missing), 0), "missing");
}

// Makes the proposer's moves until there are none, and returns the most copies that any part then lacks.
uint32_t settle(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats, bool is_calm) {
  for (int step = 0; step < 100; ++step) {
    const std::vector<WorkerSeat> before = seats;
    const std::vector<uint32_t> missing = place_required_copies(needs, seats, Moves::kOneEach);
    place_extra_copies(needs, seats);
    if (seats == before && !(is_calm && move_copies_apart(needs, seats))) return std::ranges::max(missing);
    for (PartId part = 0; part < needs.size(); ++part) {
      int held = 0;
      int kept = 0;
      for (size_t i = 0; i < seats.size(); ++i) {
        held += holds(before[i].parts, part);
        kept += holds(before[i].parts, part) && holds(seats[i].parts, part);
      }
      EXPECT_GE(kept, std::min(held, 1));
    }
  }
  ADD_FAILURE() << "the moves do not end";
  return 1;
}

TEST(TightGroups, NoRackEndsUpWithBothCopiesAsWorkersReturnOneByOne) {
  std::mt19937 random(4);
  int huddled = 0;
  int left = 0;
  for (int round = 0; round < 3000; ++round) {
    const std::vector<PartNeed> needs(3 + random() % 8, PartNeed{1, 0, 1, 1.0, 2, 100});
    std::vector<WorkerSeat> seats;
    for (uint64_t room = 2 * needs.size(); room > 0; room -= seats.back().memory) {
      const auto node = static_cast<NodeId>(seats.size() + 1);
      seats.push_back(
          {node, static_cast<uint32_t>(random() % 3), std::min<uint64_t>(room, 1 + random() % 4), 100});
      settle(needs, seats, /*is_calm=*/false);
    }
    std::vector<WorkerSeat> afresh = seats;
    if (std::ranges::max(place_required_copies(needs, afresh, Moves::kAny)) > 0) continue;
    huddled += settle(needs, seats, /*is_calm=*/false) > 0;
    left += settle(needs, seats, /*is_calm=*/true) > 0;
  }
  EXPECT_GT(huddled, 30);
  EXPECT_EQ(left, 0) << "of " << huddled;
}

TEST(TightGroups, CopiesInOneRackShouldMoveApart) {
  const std::vector<PartNeed> needs(4, PartNeed{1, 0, 1, 1.0, 2, 100});
  std::vector<WorkerSeat> seats{{1, 1, 3, 9, 100, {0, 1, 2}},
                                {2, 2, 1, 9, 100, {3}},
                                {3, 3, 3, 9, 100, {0, 1, 3}},
                                {4, 1, 1, 9, 100, {2}}};
  std::vector<WorkerSeat> afresh = seats;
  ASSERT_EQ(std::ranges::max(place_required_copies(needs, afresh, Moves::kAny)), 0);
  EXPECT_EQ(settle(needs, seats, /*is_calm=*/true), 0);
}

TEST(TightGroups, MovesComeToAnEndAsWorkersStartOneByOne) {
  std::mt19937 random(2);
  for (int round = 0; round < 3000; ++round) {
    std::vector<PartNeed> needs(2 + random() % 8);
    for (PartNeed& need : needs) need = {1 + random() % 5, 0, 1, 1.0 + random() % 9, 2, 100};
    std::vector<WorkerSeat> seats;
    for (uint32_t node = 1; node <= 6; ++node) {
      seats.push_back({node, node, 2 + random() % 12, 100});
      std::vector<WorkerSeat> before;
      for (int step = 0; std::exchange(before, seats) != seats; ++step) {
        ASSERT_LT(step, 50) << round;
        place_required_copies(needs, seats, Moves::kOneEach);
        place_extra_copies(needs, seats);
      }
    }
  }
}

}  // namespace
}  // namespace moehub
