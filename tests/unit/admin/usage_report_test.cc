#include "admin/usage_report.h"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

json counts_of(int group, int since, int requests) {
  return {
      {"group", group}, {"groups", {group}}, {"since", since}, {"keys", {{"ana", {{"requests", requests}}}}}};
}

TEST(UsageReport, AGroupCountsOnceThoughItsCoordinatorsNameDifferentStarts) {
  const json sum = sum_usage({counts_of(0, 100, 5), counts_of(0, 99, 5), counts_of(0, 100, 5)});
  EXPECT_EQ(sum["total"]["requests"], 5);
  EXPECT_EQ(sum["since"], 99);
}

TEST(UsageReport, ARemovedGroupCountsBesideALaterOneWithItsNumber) {
  json heir = counts_of(0, 100, 1);
  heir["removed_groups"].push_back(counts_of(1, 100, 20));
  EXPECT_EQ(sum_usage({heir, counts_of(1, 100, 21)})["total"]["requests"], 22);
  EXPECT_EQ(sum_usage({heir, counts_of(1, 500, 300)})["total"]["requests"], 321);
}

TEST(UsageReport, WhateverAGroupKeepsFromBeforeItsRemovalsItsLaterRequestsCount) {
  json heir = counts_of(0, 100, 0);
  heir["removed_groups"] = {counts_of(1, 100, 20), counts_of(1, 200, 7)};
  const auto before = [](int removed, int requests) {
    return json{{"removed", removed}, {"keys", counts_of(1, 0, requests)["keys"]}};
  };
  for (int of_first = 0; of_first <= 20; ++of_first) {
    for (int of_second = 0; of_second <= 7; ++of_second) {
      json group = counts_of(1, 100, of_first + of_second + 3);
      const json unaware = group;
      group["before_removals"] = {before(200, of_first), before(300, of_first + of_second)};
      EXPECT_EQ(sum_usage({heir, unaware, group})["total"]["requests"], 30);
      EXPECT_EQ(sum_usage({group})["total"]["requests"], of_first + of_second + 3);
    }
  }
}

TEST(UsageReport, AHandOverHasEveryCountInSmallPiecesAndOneRowOfAnUnusedGroup) {
  json used = counts_of(0, 1, 0);
  json unused = counts_of(1, 1, 0);
  for (int key = 0; key < 20'000; ++key) {
    used["keys"][std::to_string(key)]["requests"] = key % 2;
    unused["keys"][std::to_string(key)]["requests"] = 0;
  }
  json heir = counts_of(2, 1, 0);
  for (const json& piece : pieces_to_hand_over({{0, used}, {1, unused}})) {
    EXPECT_LT(piece.dump().size(), 64 << 10);
    for (const json& group : piece) heir["removed_groups"].push_back(group);
  }
  EXPECT_EQ(sum_usage({heir, heir})["total"]["requests"], 10'000);
  EXPECT_EQ(heir["removed_groups"].back()["group"], 1);
  EXPECT_EQ(heir["removed_groups"].back()["keys"].size(), 1);
}

}  // namespace
}  // namespace moehub
