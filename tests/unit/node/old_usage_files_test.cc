#include "node/old_usage_files.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "base/files.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

// One with no accounts.
void write_old_file(const std::filesystem::path& folder, Micros since_wall) {
  Bytes bytes;
  wire::encode(uint32_t{1}, bytes);
  wire::encode(since_wall, bytes);
  wire::encode(uint32_t{0}, bytes);
  Bytes summed = bytes;
  wire::encode(uint64_t{0}, summed);
  wire::encode(uint64_t{XXH3_64bits(summed.data(), summed.size())}, bytes);
  std::filesystem::create_directories(folder);
  ASSERT_TRUE(write_file_atomically(folder / "c0.usage", std::string(bytes.begin(), bytes.end()), 0600));
}

TEST(OldUsageFiles, ARestoreLeavesOutAFileThatAnOldRestoreHasAddedToThePresentOne) {
  for (const auto& [backup_since, files] : {std::pair{100, 2}, {200, 2}, {300, 1}}) {
    const TempDir dir;
    write_old_file(dir.path() / "data", 200);
    write_old_file(dir.path() / "backup", backup_since);
    ASSERT_TRUE(restore_old_usage(dir.path() / "backup", dir.path() / "data", "c0"));
    EXPECT_THAT(read_old_usage(dir.path() / "data", "c0"), testing::SizeIs(files)) << backup_since;
  }
}

}  // namespace
}  // namespace moehub
