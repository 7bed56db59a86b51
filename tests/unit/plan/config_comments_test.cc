#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/files.h"
#include "plan/cluster_config.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

using testing::HasSubstr;

constexpr std::string_view kPlain = R"(version = 1
model = "model#\"1"
secret_file = '/etc/#secret\'
[settings]
retention_s = 7200
[[node]]
name = "c0"
role = """coordinator"""
link = 7000
api = "localhost:8000"
[[node]]
name = "w0"
role = "worker"
link = 7001
[[node]]
name = "w1"
role = "worker"
link = 7002
)";

class ClusterFileComments : public testing::Test {
 protected:
  // Takes w0 out, and puts the settings back to their defaults.
  std::string after_an_edit(const std::string& text) {
    const std::string path = folder_.path() / "cluster.toml";
    EXPECT_TRUE(rewrite_file(path, text));
    ClusterConfig config = read_cluster_config(path, Paths::kAsWritten).value();
    std::erase_if(config.nodes, [](const NodeConfig& node) { return node.name == "w0"; });
    config.settings = {};
    EXPECT_TRUE(write_cluster_config(config, path));
    EXPECT_EQ(format_cluster_config(read_cluster_config(path, Paths::kAsWritten).value()),
              format_cluster_config(config));
    return read_file(path).value();
  }

 private:
  TempDir folder_;
};

TEST_F(ClusterFileComments, StayByTheirKeysAndTables) {
  std::string text(kPlain);
  const auto add_after = [&](std::string_view old, std::string_view more) {
    text.insert(text.find(old) + old.size(), more);
  };
  add_after("7200", " # for the audit");
  add_after("7001", " # loud fan\n\n# rack two");
  add_after(":8000\"", "\n# threads = 4");
  add_after("\"w1\"", " # on loan");
  const std::string edited = after_an_edit("# Ask first\n" + text);
  EXPECT_THAT(edited, testing::StartsWith("# Ask first\nversion = 1\n"));
  EXPECT_THAT(edited, HasSubstr("[settings]\n# retention_s = 7200 # for the audit\n"));
  EXPECT_THAT(edited, HasSubstr("data_dir = \"c0\"\n# threads = 4\n"));
  EXPECT_THAT(edited, HasSubstr("# rack two\n[[node]]\nname = \"w1\" # on loan\n"));
  EXPECT_THAT(edited, testing::EndsWith("# Of \"node w0\", which is gone:\n# link = 7001 # loud fan\n"));
}

TEST_F(ClusterFileComments, AreEachKeptOnceWhereverTheyStand) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    const char* newline = seed % 2 == 0 ? "\n" : "\r\n";
    std::string text = seed % 3 == 0 ? "\xEF\xBB\xBF" : "";
    std::vector<std::string> comments;
    const auto comment = [&] {
      return comments.emplace_back(fmt::format("# it's \"n°{}.", comments.size()));
    };
    for (const char letter : kPlain) {
      if (letter != '\n') {
        text += letter;
        continue;
      }
      text += (random() % 2 == 0 ? comment() : "") + newline;
      if (random() % 2 == 0) text += comment() + newline;
    }
    const std::string edited = after_an_edit(after_an_edit(text));
    for (const std::string& one : comments) {
      EXPECT_THAT(edited, HasSubstr(one));
      EXPECT_EQ(edited.find(one), edited.rfind(one));
    }
  }
}

}  // namespace
}  // namespace moehub
