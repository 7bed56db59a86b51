#include "plan/pools.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/presets.h"
#include "plan/config_changes.h"
#include "plan/offers.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum Offer::Use;

// Groups 0 to 2 have a worker each, and group 3 has none.
Result<ClusterConfig> cluster_with(std::string_view tables) {
  std::string text = "version = 1\nmodel = 'a'\nsecret_file = 's'\nlayout = 'spans'\nspans = 2\n";
  for (int group = 0; group < 4; ++group) {
    text += fmt::format(
        "[[node]]\nname = 'c{0}'\nrole = 'coordinator'\ngroup = {0}\nlink = 700{0}\napi = 800{0}\n", group);
    if (group < 3)
      text += fmt::format("[[node]]\nname = 'w{0}'\nrole = 'worker'\ngroup = {0}\nlink = 710{0}\n", group);
  }
  text += "[[node]]\nname = 's0'\nrole = 'worker'\nspare = true\nlink = 7200\n";
  return parse_cluster_config(text.append(tables), "/x/c.toml");
}

TEST(Pools, GroupsWithOneModelAndCutArePlannedTogetherAndOnlyTheTopLevelsHaveSpares) {
  const ClusterConfig config =
      *cluster_with("[[group]]\nnumber = 1\nmodel = 'b'\n[[group]]\nnumber = 2\nmodel = 'a/'");
  EXPECT_THAT(pool_of(config, 0).groups(), ElementsAre(0, 2));
  EXPECT_EQ(pool_of(config, std::nullopt), pool_of(config, 3));
  EXPECT_EQ(as_run_by(*config.find("c2"), config, pool_of(config, 2)), config);

  const ClusterConfig other = pool_of(config, 1);
  EXPECT_THAT(other.groups(), ElementsAre(1));
  EXPECT_EQ(other.model, "/x/b");
  EXPECT_EQ(other.cut, Cut());
  EXPECT_THAT(as_run_by(*config.find("c1"), config, other).spares(), IsEmpty());
}

TEST(Pools, ASettledCutIsSavedForItsGroupsAloneAndReadsBack) {
  const ClusterConfig open = *cluster_with(
      "[[group]]\nnumber = 0\nmodel = 'b'\nstandby = true\n[[models]]\npath = 'b'\naliases = 'x/y'");
  ClusterConfig pool = pool_of(open, 0);
  ASSERT_TRUE(settle_pool(pool, *find_preset("tiny")));
  ClusterConfig settled = open;
  save_pool(pool, settled);
  EXPECT_EQ(pool_of(settled, 0), pool);
  EXPECT_EQ(pool_of(settled, 1), pool_of(open, 1));
  EXPECT_EQ(offers_of(settled), offers_of(open));
  EXPECT_EQ(parse_cluster_config(format_cluster_config(settled), "/c.toml").value(), settled);
}

TEST(Pools, AGroupWithNoWorkersStillGetsACut) {
  ClusterConfig pool = pool_of(*cluster_with("[[group]]\nnumber = 3\nmodel = 'b'"), 3);
  EXPECT_THAT(pool.groups(), IsEmpty());
  EXPECT_TRUE(settle_pool(pool, *find_preset("tiny")));
}

TEST(Pools, OnlyTheEditedGroupAwaitsARestart) {
  const ClusterConfig before = *cluster_with("");
  ClusterConfig edited = before;
  ASSERT_TRUE(apply_overrides(edited, {"group1.layout=spans", "group1.spans=4", "group0.standby=true"}));
  EXPECT_THAT(keys_awaiting_restart(before, edited, "w1"), ElementsAre("spans"));
  EXPECT_THAT(keys_awaiting_restart(before, edited, "c0"), IsEmpty());
}

TEST(Offers, ServedModelsComeBeforeStandbyOnesAndThoseWithNoWorkers) {
  ClusterConfig config = *cluster_with("[[models]]\npath = 'd'\n[[models]]\npath = 'b'\naliases = ['chat']");
  ASSERT_TRUE(apply_overrides(config, {"group0.model=/x/b", "group3.model=/x/c"}));
  const Offer b{"/x/b", kServed, {"chat"}};
  const Offer c{"/x/c", kOnlyRead};
  const Offer d{"/x/d", kOnlyRead};
  EXPECT_THAT(offers_of(config), ElementsAre(Offer{"/x/a"}, b, c, d));
  const uint64_t digest = digest_of(offers_of(config));

  ASSERT_TRUE(apply_override(config, "group1.standby=true"));
  EXPECT_EQ(digest_of(offers_of(config)), digest);
  ASSERT_TRUE(apply_override(config, "group2.standby=true"));
  EXPECT_THAT(offers_of(config), ElementsAre(b, Offer{"/x/a", kStandby}, c, d));
  EXPECT_NE(digest_of(offers_of(config)), digest);
}

TEST(Pools, MistakesInTheirTablesAreNamed) {
  for (const auto& [tables, complaint] :
       {std::pair{"[[group]]\nmodel = 'b'", "number: is missing"},
        {"[[group]]\nnumber = 9", "number: is no node's group"},
        {"[[group]]\nnumber = 1\n[[group]]\nnumber = 1", "another [[group]]"},
        {"[[group]]\nnumber = 1\nstandby = 1", "standby: must be true or false"},
        {"[group]\nnumber = 1", "group: must be [[group]] tables"},
        {"[[models]]\naliases = ['x']", "path: is missing"},
        {"[[models]]\npath = 'b'\naliases = ['']", "aliases: must be a list"}}) {
    const Result<ClusterConfig> config = cluster_with(tables);
    EXPECT_THAT(config ? "none" : config.error().message, HasSubstr(complaint));
  }
}

}  // namespace
}  // namespace moehub
