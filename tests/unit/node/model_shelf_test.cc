#include "node/model_shelf.h"

#include <unistd.h>

#include <gtest/gtest.h>

#include "model/presets.h"

namespace moehub {
namespace {

// Group 0 has the model "tiny", and group 1 "fernhollow".
class ModelShelfTest : public testing::Test {
 protected:
  void SetUp() override {
    for (GroupId group = 0; const std::string name : {"tiny", "fernhollow"}) {
      ASSERT_TRUE(write_model(*find_preset(name), folder_ / name, {.with_weights = false}));
      config_.nodes.push_back({.name = name, .group = group});
      config_.group_table(group++).model = folder_ / name;
    }
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  std::shared_ptr<const Catalogue> catalogue() { return shelf_.catalogue_for(config_).value(); }

  const std::filesystem::path folder_ = testing::TempDir() + "model_shelf_" + std::to_string(getpid());
  ClusterConfig config_{.model = folder_ / "fernhollow"};
  ModelShelf shelf_{""};
};

TEST_F(ModelShelfTest, TheTopLevelModelIsTheDefaultWhateverTheLowestGroupHas) {
  EXPECT_EQ(catalogue()->names().front().text, "fernhollow");
}

TEST_F(ModelShelfTest, AGroupInServiceKeepsItsModelThroughAnEdit) {
  catalogue();
  config_.group_table(0).model = config_.model;
  EXPECT_NE(catalogue()->find("tiny"), nullptr);
  config_.group_table(0).standby = true;
  EXPECT_EQ(catalogue()->find("tiny"), nullptr);
}

TEST_F(ModelShelfTest, ItKeepsItsAliasesAndStaysTheDefaultToo) {
  config_.model = folder_ / "tiny";
  config_.models = {{config_.model, {"chat"}}};
  const auto before = catalogue();
  ASSERT_TRUE(write_model(*find_preset("fernhollow", 7), folder_ / "new", {.with_weights = false}));
  config_.model = config_.models[0].path = config_.group_table(0).model = folder_ / "new";
  EXPECT_EQ(catalogue()->digest(), before->digest());
}

TEST_F(ModelShelfTest, AStandbyGroupsFolderIsReadAgainAsItGoesIntoService) {
  config_.group_table(0).standby = true;
  catalogue();
  std::filesystem::remove_all(folder_ / "tiny");
  ASSERT_TRUE(write_model(*find_preset("tiny", 7), folder_ / "tiny", {.with_weights = false}));
  config_.group_table(0).standby = false;
  EXPECT_EQ(catalogue()->find("tiny")->model->folder.fingerprint, open_model(folder_ / "tiny")->fingerprint);
}

}  // namespace
}  // namespace moehub
