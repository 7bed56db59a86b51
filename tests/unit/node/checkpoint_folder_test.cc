#include "node/checkpoint_folder.h"

#include <gtest/gtest.h>

#include "support/temp_dir.h"

namespace moehub {
namespace {

TEST(CheckpointFolder, ReadsNoMoreThanIsAskedForWhateverSizeAFileClaims) {
  const TempDir dir;
  CheckpointFolder folder(dir.path(), 0, [] { return true; });
  const Bytes contents{1, 2, 3};
  ASSERT_TRUE(folder.write("file", 0, contents));
  std::filesystem::resize_file(dir.path() / "file", uint64_t{1} << 40);
  Bytes read(contents.size());
  EXPECT_TRUE(folder.read("file", 0, read));
  EXPECT_EQ(read, contents);
  std::filesystem::resize_file(dir.path() / "file", 2);
  EXPECT_FALSE(folder.read("file", 0, read));
}

TEST(CheckpointFolder, WipesAndCutsOnlyWhatItIsToldTo) {
  const TempDir dir;
  CheckpointFolder folder(dir.path(), 0, [] { return true; });
  ASSERT_TRUE(folder.write("file", 1, Bytes{1, 2, 3, 4, 5}));
  ASSERT_TRUE(folder.wipe("file", 2, 2) && folder.cut("file", 5) && folder.cut("file", 9));
  Bytes read(std::filesystem::file_size(dir.path() / "file"));
  EXPECT_TRUE(folder.read("file", 0, read));
  EXPECT_EQ(read, (Bytes{0, 1, 0, 0, 4}));
  EXPECT_TRUE(folder.cut("file", 0) && folder.wipe("file", 0, 1) && folder.cut("file", 1));
  EXPECT_TRUE(std::filesystem::is_empty(dir.path()));
}

}  // namespace
}  // namespace moehub
