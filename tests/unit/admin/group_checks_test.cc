#include "admin/group_checks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace moehub {
namespace {

using nlohmann::json;
using testing::HasSubstr;

std::string complaint(const auto& result) { return result ? "" : result.error().message; }

// Groups 0, 1 and 2 have the models "old", "other" and "new". `edited_` lacks the first one's workers.
class GroupChecks : public testing::Test {
 protected:
  GroupChecks() {
    json rows;
    for (const int group : {0, 1, 2})
      rows.push_back(
          {{"group", group}, {"standby", group == 0}, {"state", "serving"}, {"coordinators", {"url"}}});
    for (GroupId group = 0; const std::string name : {"old", "other", "new"}) {
      edited_.nodes.push_back({.name = "c" + name, .role = Role::kCoordinator, .group = group});
      if (group > 0) edited_.nodes.push_back({.name = "w" + name, .group = group});
      edited_.group_table(group).model = name;
      const json node{{"name", "c" + name}, {"role", "coordinator"},      {"state", "up"},
                      {"caught_up", true},  {"knows_every_stream", true}, {"awaits_restart", json::array()}};
      statuses_[group].emplace_back(json{{"group", group},
                                         {"coordinator", "c" + name},
                                         {"model", name},
                                         {"model_fingerprint", name + "'s"},
                                         {"coverage", {{"complete", true}}},
                                         {"health", {{"serving", true}}},
                                         {"groups", rows},
                                         {"nodes", {node}}});
      ++group;
    }
  }

  json& status(GroupId group) { return *statuses_[group][0]; }
  std::string switch_to_new() { return complaint(check_can_take_over({0}, {2}, statuses_)); }
  std::string switch_with(GroupId group, const std::string& pointer, const json& value) {
    json& field = status(group)[json::json_pointer(pointer)];
    const json before = std::exchange(field, value);
    std::string why = switch_to_new();
    field = before;
    return why;
  }

  ClusterConfig edited_;
  RepliesByGroup statuses_;
  GroupReplies closures_ =
      GroupReplies(3, json{{"state", "closed"}, {"binds_all", false}, {"bars_keys", false}});
};

TEST_F(GroupChecks, ASwitchWaitsUntilTheNewGroupCanTakeEveryRequestFromEveryCoordinator) {
  EXPECT_THAT(switch_with(2, "/coverage/complete", false), HasSubstr("group 2 does not serve"));
  EXPECT_THAT(switch_with(1, "/nodes/0/config_error", "no such folder"),
              HasSubstr("cother ignores the cluster file"));
  EXPECT_THAT(switch_with(2, "/nodes/0/knows_every_stream", false), HasSubstr("takes no keyed request"));
  EXPECT_THAT(switch_with(2, "/nodes/0/awaits_restart", {"model"}), HasSubstr("cnew runs another model"));
  EXPECT_THAT(switch_with(1, "/groups/2/state", "silent"), HasSubstr("cother does not hear group 2"));
  EXPECT_EQ(switch_to_new(), "");
}

TEST_F(GroupChecks, ASwitchNeedsNoOtherGroup) {
  statuses_[0] = statuses_[1] = {fail("refused")};
  EXPECT_EQ(switch_to_new(), "");
}

TEST_F(GroupChecks, ARemovalWaitsForEveryRunningCoordinatorToReadTheSwitch) {
  status(2)["groups"][0]["standby"] = false;
  EXPECT_THAT(complaint(check_all_know_of_standby({0}, statuses_)),
              HasSubstr("file of cnew still has group 0"));
  statuses_[2] = {fail("refused")};
  EXPECT_TRUE(check_all_know_of_standby({0}, statuses_));
}

TEST_F(GroupChecks, WorkersAreTheLastUnlessOthersThatRunHaveTheirFingerprint) {
  EXPECT_EQ(are_last_workers(0, statuses_, edited_), true);
  status(2)["model_fingerprint"] = "old's";
  EXPECT_EQ(are_last_workers(0, statuses_, edited_), false);
  status(2)["coverage"]["complete"] = false;
  EXPECT_THAT(complaint(are_last_workers(0, statuses_, edited_)), HasSubstr("group 2 does not serve"));
}

TEST_F(GroupChecks, TheLastWorkersStayWhileAnyGroupMayHaveAnUnfinishedStreamOfTheirs) {
  const auto remove_old = [&] { return complaint(check_none_unfinished(1, closures_, status(0))); };
  (*closures_[1])["unfinished_streams"] = {{"old's", 2}, {"other's", 5}};
  EXPECT_THAT(remove_old(), HasSubstr("group 1 has 2 unfinished streams of old"));
  (*closures_[1])["unfinished_streams"].erase("old's");
  EXPECT_EQ(remove_old(), "");
  closures_[0] = closures_[2] = fail("refused");
  EXPECT_THAT(remove_old(), HasSubstr("no majority of group 1"));
}

TEST_F(GroupChecks, AnAbsentCoordinatorIsBoundOnlyOnceItsLeaseIsOver) {
  EXPECT_TRUE(check_is_closed(0, closures_));
  closures_[0] = fail("refused");
  EXPECT_FALSE(check_is_closed(0, closures_));
  (*closures_[1])["binds_all"] = true;
  EXPECT_TRUE(check_is_closed(0, closures_));
}

TEST_F(GroupChecks, CoordinatorsStayWhileAnyHoldsAStreamAKeyOrAChargeToCome) {
  const auto may_go = [&] {
    return check_holds_no_streams(0, closures_) && check_usage_is_final(0, closures_);
  };
  EXPECT_TRUE(may_go());
  for (const json& held : {json{{"saved_streams", 1}}, json{{"bars_keys", true}}, json{{"streams_in_use", 1}},
                           json{{"uncharged_choices", 1}}}) {
    closures_[2] = closures_[0];
    closures_[2]->update(held);
    EXPECT_FALSE(may_go()) << held;
  }
}

TEST_F(GroupChecks, AModelStaysListedWhileAnotherGroupMayKeepItsStreams) {
  const auto may_go = [&](int streams, const json& kept) {
    return check_none_readable(1, {json{{"saved_streams", streams}, {"kept_models", kept}}}, status(0))
        .has_value();
  };
  EXPECT_TRUE(may_go(0, nullptr));
  EXPECT_TRUE(may_go(1, json::array({"other's"})));
  EXPECT_FALSE(may_go(1, nullptr));
  EXPECT_FALSE(may_go(1, json::array({"old's"})));
}

}  // namespace
}  // namespace moehub
