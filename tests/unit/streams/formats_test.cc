#include <gmock/gmock.h>

#include "group_fixture.h"

namespace moehub {
namespace {

constexpr uint32_t kNextFormat = kNewestFormat + 1;

class Formats : public GroupFixture {
 protected:
  void install(SimMember& member, uint32_t newest_format) {
    member.options().newest_format = newest_format;
    restart(member);
    wait();
  }

  static uint32_t on_disk(const SimMember& member) {
    return version_in({.value = member.disk.contents.at(key_of(KeyKind::kVersion))}).value();
  }
  std::vector<uint32_t> on_disks() const { return {on_disk(a_), on_disk(b_), on_disk(c_)}; }
};

TEST_F(Formats, ANewOneBeginsOnlyWhenEveryMemberReadsIt) {
  create(a_);
  install(a_, kNextFormat);
  install(b_, kNextFormat);
  EXPECT_THAT(on_disks(), testing::Each(kNewestFormat));
  c_.crash();
  wait();
  EXPECT_THAT(on_disks(), testing::Each(kNewestFormat));
  install(c_, kNextFormat);
  EXPECT_THAT(on_disks(), testing::Each(kNextFormat));
  EXPECT_EQ(c_->health().format, kNextFormat);
  EXPECT_EQ(open(c_), std::nullopt);
}

TEST_F(Formats, AMemberCanGoBackUntilThen) {
  install(a_, kNextFormat);
  install(a_, kNewestFormat);
  create(a_);
  for (const auto& member : members_) install(*member, kNextFormat);
  install(a_, kNewestFormat);
  EXPECT_THAT(a_->health().store_error, testing::HasSubstr(fmt::format("format version {}", kNextFormat)));
}

TEST_F(Formats, ALostMemberIsNotWaitedForAndStaysOutUntilItIsUpgraded) {
  c_.crash();
  install(a_, kNextFormat);
  install(b_, kNextFormat);
  ASSERT_TRUE(a_->declare_lost(c_.node, false));
  wait();
  EXPECT_THAT(on_disks(), testing::ElementsAre(kNextFormat, kNextFormat, kNewestFormat));

  c_.start();
  wait();
  create(a_);
  wait();
  EXPECT_THAT(c_->health().store_error, testing::HasSubstr("upgrade"));
  EXPECT_FALSE(c_->health().has_majority);
  EXPECT_THAT(stored_lengths(c_.disk), testing::IsEmpty());
  install(c_, kNextFormat);
  EXPECT_EQ(open(c_), std::nullopt);
}

TEST_F(Formats, AnEmptyDiskTakesItsPeersFormatWhileTheThirdIsAway) {
  for (const auto& member : members_) install(*member, kNextFormat);
  c_.crash();
  wipe(b_);
  wait();
  EXPECT_EQ(on_disk(b_), kNextFormat);
}

}  // namespace
}  // namespace moehub
