#include "plan/group_edits.h"

#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "plan/config_changes.h"
#include "plan/pools.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kFile = "/m/cluster.toml";

class GroupEdits : public testing::Test {
 protected:
  ClusterConfig design_of(const std::string& folder) {
    const std::string host = fmt::format("host{}", ++hosts_);
    return {.model = folder,
            .secret_file = "secret",
            .cut = {LayoutKind::kSpans, 1 + hosts_ % 2},
            .nodes = {{.name = "c0",
                       .role = Role::kCoordinator,
                       .link = {host, 1},
                       .api = {.port = 2},
                       .data_dir = "c0"},
                      {.name = "w0", .link = {host, 3}, .data_dir = "w0"}}};
  }

  // As a command saves it, and the next one reads it.
  void apply(const Result<ClusterConfig>& edited) {
    ASSERT_TRUE(edited) << edited.error().message << "\n" << format_cluster_config(config_);
    config_ = parse_cluster_config(format_cluster_config(*edited), kFile, Paths::kAsWritten).value();
  }
  OwnNames own() const {
    OwnNames spelt;
    for (const auto& [folder, name] : own_) spelt[spelling_in(config_, folder, kFile)] = name;
    return spelt;
  }
  Result<ClusterConfig> with(const std::string& folder) {
    return with_standby_groups(design_of(spelling_in(config_, folder, kFile)), own(), config_);
  }
  void switch_groups(const std::vector<GroupId>& from, const std::vector<GroupId>& to) {
    apply(switched(from, to, own(), config_));
  }

  ClusterConfig as_nodes_read_it() const {
    return *parse_cluster_config(format_cluster_config(config_), kFile);
  }
  NameMap names() const { return names_in(as_nodes_read_it(), own_); }
  std::string model_of(GroupId group) const { return anchored(config_.model_of(group), kFile); }
  bool is_served(const std::string& folder) const {
    return std::ranges::any_of(config_.groups(), [&](GroupId group) {
      return model_of(group) == folder && !config_.is_standby(group);
    });
  }

  // Groups 0, 1 and 2 have the models "old", "other" and "new", and the last is on standby.
  void set_up_three() {
    config_ = design_of("old");
    config_.models = {{"/m/old/", {"chat"}}, {"other", {"side"}}};
    apply(config_);
    apply(with("/m/other"));
    switch_groups({}, {1});
    apply(with("/m/new"));
  }

  OwnNames own_{{"/m/old", "old"}, {"/m/other", "other"}, {"/m/new", "new"}, {"/m/newer", "newer"}};
  ClusterConfig config_;
  uint32_t hosts_ = 0;
};

TEST_F(GroupEdits, ASwitchPassesTheNamesAndTheDefaultOn) {
  set_up_three();
  switch_groups({0}, {2});
  EXPECT_THAT(offers_of(config_), ElementsAre(Offer{"other", Offer::Use::kServed, {"side"}},
                                              Offer{"/m/new", Offer::Use::kServed, {"chat", "old"}},
                                              Offer{"old", Offer::Use::kStandby, {"chat", "old"}}));
  EXPECT_EQ(names().default_folder, "/m/new");
}

TEST_F(GroupEdits, ANamesakeTakesTheTopLevelAndNoGroupsCutChanges) {
  own_["/m/new"] = own_["/m/other"] = "old";
  set_up_three();
  const ClusterConfig before = config_;
  switch_groups({0}, {2});
  apply(without_workers({0}, own(), config_));
  EXPECT_TRUE(config_.workers(0).empty());
  EXPECT_EQ(config_.model, "/m/new");
  EXPECT_EQ(names().folders["old"], "/m/new");
  for (const GroupId group : {0, 1, 2}) {
    EXPECT_EQ(config_.model_of(group), before.model_of(group));
    EXPECT_EQ(pool_of(config_, group).cut, pool_of(before, group).cut);
  }
}

TEST_F(GroupEdits, WithoutTheTopLevelsNameTheFirstModelIsTheDefault) {
  set_up_three();
  std::erase_if(config_.nodes, [](const NodeConfig& node) { return node.name == "w0"; });
  EXPECT_EQ(names().default_folder, "/m/other");
}

TEST_F(GroupEdits, SeveralModelsArePairedInOrder) {
  set_up_three();
  apply(with("/m/newer"));
  switch_groups({0, 1}, {2, 3});
  EXPECT_EQ(names().folders["chat"], "/m/new");
  EXPECT_EQ(names().folders["side"], "/m/newer");
}

TEST_F(GroupEdits, ANameWhoseOwnerTheLastReleaseDidNotNoteIsNotGuessedAt) {
  set_up_three();
  config_.models.push_back({"/m/new", {"chat", "old"}});
  ASSERT_TRUE(apply_overrides(config_, {"group0.standby=true", "group2.standby=false"}));
  switch_groups({2}, {0});
  EXPECT_EQ(names().folders["old"], "/m/old");
  const Result<ClusterConfig> both = switched({}, {2}, own(), config_);
  ASSERT_FALSE(both);
  EXPECT_THAT(both.error().message, HasSubstr("delete one of those aliases"));
}

class RandomGroupEdits : public GroupEdits {
 protected:
  template <typename T>
  T pick(const std::vector<T>& choices) {
    return choices[random_() % choices.size()];
  }

  // Many share a name. Each has a name that no other has too, by which it can be told apart.
  std::string new_model(std::vector<ListedModel>& tables) {
    const std::string name = fmt::format("m{}", own_.size());
    std::string folder = fmt::format("/m/{}/model", name);
    own_[folder] = pick<std::string>({"a", "a", "b", name});
    if (own_[folder] != name || random_() % 2 == 0) tables.push_back({folder, {name + "-alias"}});
    return folder;
  }

  void respell() {
    for (std::string* path : paths_of(config_)) {
      const std::string folder = anchored(*path, kFile);
      if (own_.contains(folder))
        *path = pick<std::string>({folder, folder + "/", folder.substr(3), ".." + folder});
    }
    apply(config_);
  }

  void add() {
    const NameMap before = names();
    std::vector<ListedModel> tables;
    const Result<ClusterConfig> edited =
        with(random_() % 3 == 0 ? model_of(pick(config_.groups())) : new_model(tables));
    apply(edited);
    std::ranges::copy(tables, std::back_inserter(config_.models));
    EXPECT_THAT(names().folders, testing::IsSupersetOf(before.folders));
    EXPECT_EQ(names().default_folder, before.default_folder);
  }

  void add_to_service() {
    add();
    respell();
    const GroupId group = config_.groups().back();
    if (!names().leads_to(model_of(group))) return;
    const NameMap before = names();
    const auto was_served = [&](const std::string& folder) {
      return folder != model_of(group) && is_served(folder);
    };
    switch_groups({}, {group});
    for (const auto& [name, folder] : before.folders)
      EXPECT_TRUE(!was_served(folder) || names().folders[name] == folder) << name;
    EXPECT_EQ(names().default_folder, before.default_folder);
  }

  void switch_and_perhaps_back() {
    const GroupId from = pick(config_.groups());
    const GroupId to = pick(config_.groups());
    if (from == to || config_.is_standby(from)) return;
    SCOPED_TRACE(fmt::format("from {} to {} in\n{}", from, to, format_cluster_config(config_)));
    const bool both_served = !config_.is_standby(to);
    const NameMap before = names();
    const uint64_t digest = digest_of(offers_of(as_nodes_read_it()));
    const std::vector<Offer> offers = offers_of(as_nodes_read_it());
    const std::vector<std::string>& aliases =
        std::ranges::find(offers, model_of(to), &Offer::folder)->aliases;
    const bool a_third_stands_in = std::ranges::any_of(aliases, [&](const std::string& alias) {
      const std::string& holder = before.folders.at(alias);
      return holder != model_of(to) && holder != model_of(from) && is_served(holder);
    });
    if (a_third_stands_in) {
      EXPECT_FALSE(switched({from}, {to}, own(), config_));
      return;
    }
    switch_groups({from}, {to});
    const auto heir_of = [&](const std::string& folder) {
      return folder == model_of(from) && !is_served(folder) ? model_of(to) : folder;
    };
    for (const auto& [name, folder] : before.folders) {
      const bool is_its_own =
          std::ranges::count(aliases, name) > 0 || (!is_served(folder) && name == own_[model_of(to)]);
      EXPECT_EQ(names().folders[name], is_its_own ? model_of(to) : heir_of(folder)) << name;
    }
    // This has itself undone a switch, to one of several groups that have one model.
    const auto was_lent = [&](const std::string& alias) {
      return before.folders.at(alias) == model_of(from);
    };
    if (model_of(from) != model_of(to) && is_served(model_of(from)) && std::ranges::any_of(aliases, was_lent))
      return;
    EXPECT_EQ(names().default_folder, heir_of(before.default_folder));
    EXPECT_TRUE(names() == before || digest_of(offers_of(as_nodes_read_it())) != digest);
    const NameMap between = names();
    switch_groups({from}, {to});
    EXPECT_TRUE(names() == between);
    if (random_() % 2 == 0) return;
    switch_groups({to}, {from});
    // This looks like a file in which the last release has made the switch.
    const std::string& name_of_from = own_[model_of(from)];
    const bool is_in_doubt =
        before.folders.at(name_of_from) == model_of(to) && own_[model_of(to)] != name_of_from;
    if (is_in_doubt && !switched({}, {to}, own(), config_)) return;
    if (both_served) switch_groups({}, {to});
    for (const auto& [name, folder] : before.folders) {
      EXPECT_TRUE(!is_served(folder) || names().folders[name] == folder)
          << name << format_cluster_config(config_);
    }
    EXPECT_EQ(names().default_folder, before.default_folder) << format_cluster_config(config_);
  }

  void remove() {
    const GroupId group = pick(config_.groups());
    if (!config_.is_standby(group)) return;
    const ClusterConfig before = config_;
    NameMap meant = names();
    const std::string folder = model_of(group);
    const bool shares_a_name_on_standby =
        !is_served(folder) && meant.folders.at(own_[folder]) == folder &&
        std::ranges::count(config_.groups(), folder, [this](GroupId one) { return model_of(one); }) > 1;
    std::erase_if(meant.folders, [&](const auto& name) {
      return name.second == model_of(group) && !is_served(name.second);
    });
    for (const auto edit : {without_workers, without_coordinators}) {
      const Result<ClusterConfig> edited = edit({group}, own(), config_);
      // Between namesakes on standby, no alias can keep a name where it is.
      if (!edited && shares_a_name_on_standby) return apply(before);
      apply(edited);
      EXPECT_THAT(names().folders, testing::IsSupersetOf(meant.folders));
      EXPECT_EQ(names().default_folder, meant.default_folder);
    }
  }

  std::mt19937 random_;
};

TEST_F(RandomGroupEdits, OnlyTheLeavingModelsNamesMoveAndASwitchBackRestoresThem) {
  for (uint32_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    random_.seed(seed);
    own_.clear();
    std::vector<ListedModel> tables;
    config_ = design_of(new_model(tables));
    config_.models = tables;
    for (int step = 0; step < 25 && !HasFailure(); ++step) {
      respell();
      switch (random_() % 8) {
        case 0:
          add();
          break;
        case 1:
          add_to_service();
          break;
        case 2:
        case 3:
          remove();
          break;
        default:
          switch_and_perhaps_back();
      }
    }
  }
}

}  // namespace
}  // namespace moehub
