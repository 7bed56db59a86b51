#include "node/host_page_file.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <cstdlib>

#include <gmock/gmock.h>

namespace moehub {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class HostPageFile : public testing::Test {
 protected:
  HostPageFile() {
    EXPECT_NE(mkdtemp(folder_.data()), nullptr);
    keep_pages_in(folder_ + "/pages");
  }
  ~HostPageFile() override { fs::remove_all(folder_); }

  static void keep_pages_in(const std::string& folder) { setenv("MOEHUB_RUNTIME_DIR", folder.c_str(), 1); }

  std::string folder_ = "/dev/shm/moehub-test-XXXXXX";
  const NodeConfig node_{.name = "c0", .data_dir = "/srv/one"};
};

TEST_F(HostPageFile, OutlastsItsMappingButNotItsRemoval) {
  map_host_page(node_).value()->reported = 7;
  EXPECT_EQ(map_host_page({.name = "c0", .data_dir = "/srv/./one/"}).value()->reported, 7);
  remove_host_page(node_);
  EXPECT_TRUE(map_host_page(node_).value()->is_blank());
}

TEST_F(HostPageFile, IsNotThatOfAnotherClustersNode) {
  const auto page = map_host_page(node_).value();
  page->reported = 7;
  EXPECT_TRUE(map_host_page({.name = "c0", .data_dir = "/srv/two"}).value()->is_blank());
}

// Two containers may give their folders one path.
TEST_F(HostPageFile, ServesNeitherOfTwoThatClaimIt) {
  auto page = map_host_page(node_).value();
  page->reported = 7;
  EXPECT_FALSE(map_host_page(node_));
  page.reset();
  EXPECT_TRUE(map_host_page(node_).value()->is_blank());
}

TEST_F(HostPageFile, IsRefusedWhereOthersCanWrite) {
  ASSERT_TRUE(map_host_page(node_));
  fs::permissions(folder_ + "/pages", fs::perms::others_write, fs::perm_options::add);
  EXPECT_THAT(map_host_page(node_).error().message, HasSubstr("another user"));
}

TEST_F(HostPageFile, IsRefusedOnADisk) {
  std::string on_disk = fs::current_path() / "pages-XXXXXX";
  struct statfs system{};
  if (statfs(".", &system) == 0 && system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "the tests run on a tmpfs";
  keep_pages_in(mkdtemp(on_disk.data()));
  const auto page = map_host_page(node_);
  fs::remove_all(on_disk);
  EXPECT_THAT(page.error().message, HasSubstr("tmpfs"));
}

TEST_F(HostPageFile, SaysWhyItsFolderCannotBeMade) {
  keep_pages_in(folder_ + "/missing/pages");
  EXPECT_THAT(map_host_page(node_).error().message, HasSubstr("cannot make"));
}

}  // namespace
}  // namespace moehub
