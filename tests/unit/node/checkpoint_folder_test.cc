#include "node/checkpoint_folder.h"

#include <gtest/gtest.h>

#include "support/temp_dir.h"

namespace moehub {
namespace {

TEST(CheckpointFolder, ReadsNoMoreThanIsAskedForWhateverSizeAFileClaims) {
  const TempDir dir;
  CheckpointFolder folder(dir.path(), 0, [] { return true; });
  const Bytes contents{1, 2, 3};
  folder.write("file", contents);
  std::filesystem::resize_file(dir.path() / "file", uint64_t{1} << 40);
  EXPECT_EQ(folder.read("file", contents.size()), contents);
  std::filesystem::resize_file(dir.path() / "file", 2);
  EXPECT_EQ(folder.read("file", contents.size()), Bytes());
}

}  // namespace
}  // namespace moehub
