#include "plan/cluster_config.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/cluster_configs.h"

namespace moehub {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kSmallest = R"(version = 1
model = "model"
secret_file = "/etc/secret"
[[node]]
name = "c0"
role = "coordinator"
link = 7000
api = "localhost:8000"
[[node]]
name = "w0"
role = "worker"
link = "[::1]:7001"
)";

std::string edited(std::string_view from, std::string_view to) {
  std::string text(kSmallest);
  return text.replace(text.find(from), from.size(), to);
}

std::string mistake_in(const std::string& text) {
  const Result<ClusterConfig> config = parse_cluster_config(text, "/x/c.toml");
  return config ? "none" : config.error().message;
}

TEST(ClusterFile, DefaultsAreLoopbackAndPathsStartAtTheFile) {
  const ClusterConfig config = parse_cluster_config(kSmallest, "/x/c.toml").value();
  EXPECT_EQ(config.model, "/x/model");
  EXPECT_EQ(config.find("c0")->link.to_string(), "127.0.0.1:7000");
  EXPECT_EQ(config.find("w0")->link.host, "::1");
  EXPECT_EQ(config.find("w0")->data_dir, "/x/w0");
  EXPECT_EQ(config.find("w0")->machine_name(), "w0");
  EXPECT_EQ(config.settings, Settings());
}

TEST(ClusterFile, ReadsAFileWithABomAndCrlf) {
  std::string text = "\xEF\xBB\xBF";
  for (const char c : kSmallest) text += c == '\n' ? "\r\n" : std::string(1, c);
  EXPECT_EQ(parse_cluster_config(text, "/c.toml").value(),
            parse_cluster_config(kSmallest, "/c.toml").value());
}

TEST(ClusterFile, WhatIsWrittenReadsBackTheSame) {
  ClusterConfig config = cluster_of(3, {10, 48});
  add_node(config, "s0", Role::kWorker).spare = true;
  ASSERT_TRUE(apply_overrides(
      config, {"model=/a \"b\"\\ü", "layout=mixed", "spans=4", "retention_s=0.25", "w1.speed=50",
               "settings.hub_lanes=3", "workers.memory=1.5 GB", "w2.machine=7"}));
  EXPECT_EQ(config.settings.retention, 250 * kMillisecond);
  EXPECT_EQ(config.find("w2")->memory, 1'500'000'000);
  EXPECT_EQ(parse_cluster_config(format_cluster_config(config), "/c.toml").value(), config);
}

TEST(ClusterFile, TheRetiredSettingIsAcceptedAndDropped) {
  const std::string text = std::string(kSmallest) + "[settings]\none_busy_copy = 1\n";
  ClusterConfig config = parse_cluster_config(text, "/c.toml").value();
  EXPECT_TRUE(config.had_one_busy_copy);
  EXPECT_TRUE(apply_override(config, "one_busy_copy=0"));
  EXPECT_EQ(parse_cluster_config(format_cluster_config(config), "/c.toml").value(),
            parse_cluster_config(kSmallest, "/c.toml").value());
}

TEST(ClusterFile, AMistakeIsReportedWithItsLineAndKey) {
  const std::string all(kSmallest);
  const std::vector<std::pair<std::string, std::string>> cases{
      {edited("version = 1", "version = 2"), "1: version: must be 1"},
      {edited("model =", "modle ="), "2: modle: is not a key"},
      {edited("model = \"model\"", ""), "1: model: is missing"},
      {edited("link = 7000", "link = 70000"), "7: link: must be"},
      {edited("link = 7000", "link = \"7000"), "7: "},
      {edited("localhost", "10.0.0.1"), "8: api: is not on loopback, so keys_file"},
      {edited("localhost", "127.example.org"), "8: api: is not on loopback"},
      {edited("\"w0\"", "\"c0\""), "10: name: clashes with that of node c0"},
      {edited("\"w0\"", "\"../w\""), "10: name: must be"},
      {edited("\"[::1]:7001\"", "7000"), "12: link: clashes"},
      {edited("\"worker\"", "\"coordinator\"\napi = 8001"), "11: role: group 0 has 2 coordinators"},
      {all + "memory = \"32 gigs\"", "13: memory: must be a size"},
      {all + "max_expert_share = \"3/2\"", "13: max_expert_share: must be a fraction"},
      {all + "spare = true\ngroup = 0", "13: spare: is only for"},
      {all + "[settings]\nhub_lanes = 9", "14: hub_lanes: must be a whole number from 0 to 8"},
      {all + "[settings]\nretention_s = nan", "14: retention_s: must be a number"},
      {all + "[" + std::string(100'000, '.'), "13: the line is longer"},
      {"", "1: version"},
  };
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(mistake_in(text), StartsWith("/x/c.toml:" + expected));
}

TEST(ClusterFile, ABadOverrideNamesTheKey) {
  ClusterConfig config = cluster_of(2);
  EXPECT_THAT(apply_override(config, "retention=5").error().message, HasSubstr("retention_s"));
  EXPECT_THAT(apply_override(config, "rtt_ms=-1").error().message, StartsWith("rtt_ms: must be"));
  EXPECT_THAT(apply_override(config, "w9.speed=1").error().message, HasSubstr("no node w9"));
  EXPECT_THAT(apply_override(config, "layout").error().message, HasSubstr("key=value"));
  EXPECT_EQ(config, cluster_of(2));
}

}  // namespace
}  // namespace moehub
