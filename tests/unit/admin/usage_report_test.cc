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

}  // namespace
}  // namespace moehub
