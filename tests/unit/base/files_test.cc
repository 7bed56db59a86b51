#include "base/files.h"

#include <array>

#include <gmock/gmock.h>

#include "support/temp_dir.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

TEST(Files, AWriteReplacesTheContentsAndLeavesNoDraft) {
  const TempDir dir;
  const fs::path path = dir.path() / "secret";
  for (const std::string& contents : {std::string(200'000, 'x'), std::string("a\0b", 3), std::string()}) {
    ASSERT_TRUE(write_file_atomically(path, contents, 0600));
    EXPECT_EQ(read_file(path).value(), contents);
  }
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(std::distance(fs::directory_iterator(dir.path()), {}), 1);
}

TEST(Files, AReplacementOfTheSameSizeIsAnotherVersion) {
  const TempDir dir;
  const fs::path path = dir.path() / "keys";
  EXPECT_EQ(file_version(path), FileVersion{});
  ASSERT_TRUE(write_file_atomically(path, "one"));
  const FileVersion first = file_version(path);
  EXPECT_EQ(file_version(path), first);
  ASSERT_TRUE(write_file_atomically(path, "two"));
  EXPECT_NE(file_version(path), first);
}

TEST(Files, ErrorsNameThePathAndTheCause) {
  const TempDir dir;
  EXPECT_THAT(read_file(dir.path() / "absent").error().message, HasSubstr("absent: No such file"));
  EXPECT_THAT(read_file(dir.path()).error().message, HasSubstr("Is a directory"));
  EXPECT_THAT(write_file_atomically(dir.path() / "a/b", "").error().message, HasSubstr("a/b: No such file"));

  const fs::path path = dir.path() / "five";
  ASSERT_TRUE(write_file_atomically(path, "12345"));
  EXPECT_THAT(read_file(path, 4).error().message, HasSubstr("five is larger than 4 bytes"));
  std::array<uint8_t, 2> range{};
  ASSERT_TRUE(read_file_range(path, 3, range));
  EXPECT_THAT(range, testing::ElementsAre('4', '5'));
  EXPECT_THAT(read_file_range(path, 4, range).error().message, HasSubstr("five is cut short"));
}

}  // namespace
}  // namespace moehub
