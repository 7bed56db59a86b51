#include "admin/group_changes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "plan/offers.h"
#include "plan/pools.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

// Groups 0, 1 and 2 have the models "old", "other" and "new", and the last is on standby.
class GroupChanges : public testing::Test {
 protected:
  GroupChanges() {
    for (GroupId group = 0; const std::string name : {"old", "other", "new"}) {
      config_.nodes.push_back({.name = "c" + name, .role = Role::kCoordinator, .group = group});
      config_.nodes.push_back({.name = "w" + name, .group = group});
      if (group > 0) config_.group_tables.push_back({.number = group, .model = name, .standby = group == 2});
      statuses_.push_back({{"group", group},
                           {"model", name},
                           {"model_fingerprint", name + "'s"},
                           {"coverage", {{"complete", true}}},
                           {"health", {{"serving", true}}},
                           {"groups", {{{"group", 0}, {"standby", true}}}},
                           {"unfinished_streams", json::object()}});
      ++group;
    }
  }

  static std::string complaint(const Result<>& result) { return result ? "" : result.error().message; }
  std::string switch_to_new() { return complaint(switch_groups({0}, {2}, statuses_, config_)); }
  std::string remove_old() { return complaint(remove_workers({0}, statuses_, config_)); }

  ClusterConfig config_{.model = "old", .cut = {LayoutKind::kSpans, 2}, .models = {{"old", {"chat"}}}};
  std::vector<json> statuses_;
};

TEST_F(GroupChanges, ASwitchWaitsForTheNewWorkersAndEveryCoordinatorAndPassesTheNamesOn) {
  statuses_[2]["coverage"]["complete"] = false;
  EXPECT_THAT(switch_to_new(), HasSubstr("group 2 does not serve"));
  statuses_[2]["coverage"]["complete"] = true;
  statuses_[1]["nodes"] = {{{"name", "c1"}, {"config_error", "no such folder"}}};
  EXPECT_THAT(switch_to_new(), HasSubstr("c1 ignores the cluster file"));
  EXPECT_TRUE(config_.is_standby(2));
  statuses_[1].erase("nodes");
  EXPECT_EQ(switch_to_new(), "");
  EXPECT_THAT(offers_of(config_),
              ElementsAre(Offer{"other"}, Offer{"new", Offer::Use::kServed, {"chat", "old"}},
                          Offer{"old", Offer::Use::kStandby, {"chat"}}));
}

TEST_F(GroupChanges, ModelsThatAreInServiceAgainAnswerToTheirOwnNames) {
  switch_to_new();
  ASSERT_TRUE(switch_groups({2}, {0}, statuses_, config_));
  ASSERT_TRUE(switch_groups({}, {2}, statuses_, config_));
  for (const Offer& offer : offers_of(config_)) EXPECT_THAT(offer.aliases, testing::Each("chat"));
}

TEST_F(GroupChanges, TheLastWorkersStayWhileAnyGroupMayHaveAnUnfinishedStreamOfTheirs) {
  switch_to_new();
  statuses_[1]["unfinished_streams"] = nullptr;
  EXPECT_THAT(remove_old(), HasSubstr("group 1 cannot count"));
  statuses_[1]["unfinished_streams"] = {{"old's", 2}, {"other's", 5}};
  EXPECT_THAT(remove_old(), HasSubstr("group 1 has 2 unfinished streams of old"));
  statuses_[1]["unfinished_streams"].erase("old's");
  EXPECT_EQ(remove_old(), "");
  EXPECT_TRUE(config_.workers(0).empty());
  EXPECT_EQ(config_.model, "new");
}

TEST_F(GroupChanges, ANamesakeTakesTheTopLevelAndNoGroupsCutChanges) {
  statuses_[2]["model"] = "old";
  const ClusterConfig before = config_;
  switch_to_new();
  EXPECT_EQ(remove_old(), "");
  EXPECT_EQ(config_.model, "new");
  for (const GroupId group : {0, 1, 2}) {
    EXPECT_EQ(config_.model_of(group), before.model_of(group));
    EXPECT_EQ(pool_of(config_, group).cut, pool_of(before, group).cut);
  }
}

}  // namespace
}  // namespace moehub
