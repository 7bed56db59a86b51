#include "groups/census.h"

#include <gtest/gtest.h>

#include "groups/chooser.h"
#include "groups/gossiper.h"
#include "many_groups.h"

namespace moehub {
namespace {

bool is_asked(const Census& census, Micros age, uint64_t tenure) {
  GroupTable table = table_of(groups_of_three(2), 0);
  table.groups[1].age = age;
  table.groups[1].tenure = tenure;
  census.list_unaware_groups(table);
  return Chooser(table, Address::of(coordinator(0)), 1).coordinator_in(1, {}, [](NodeId) { return false; }) !=
         0;
}

TEST(ForgottenGroups, AreAskedOnlyOnceTheirNewsShowsThatTheyKnow) {
  Census census;
  census.merge(GroupFact{.group = 1});
  EXPECT_TRUE(is_asked(census, kNever, 0));
  census.remove(1, /*birth=*/0);
  for (int listed_again = 0; listed_again < 2; ++listed_again) {
    EXPECT_FALSE(is_asked(census, kNever, 0));
    EXPECT_FALSE(is_asked(census, 0, 1));
    for (const uint64_t tenure : {0, 2, 3}) EXPECT_TRUE(is_asked(census, 0, tenure));
    census.bring_back(1);
  }
}

}  // namespace
}  // namespace moehub
