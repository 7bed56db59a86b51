// What a restore charges for the streams that it leaves out.

#include "unit/streams/restored_disk.h"
#include "unit/streams/usage_fixture.h"

namespace moehub {
namespace {

// The parameter says whether they have expired by the time of the restore.
struct LeftOutStreams : Usages, testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Expired, LeftOutStreams, testing::Bool());

TEST_P(LeftOutStreams, CountOnceHoweverOftenAndInWhicheverWayTheyAreRestored) {
  begin(a_, 10, kId, /*keyed=*/true);
  begin(a_, 20, {2, 2});
  begin(a_, kMaxTokens, {3, 3});
  wait();
  const DiskContents backup = a_.disk.contents;
  for (const auto& member : members_) member->crash();
  for (const auto& member : members_) wipe(*member);
  wait(GetParam() ? kLongAfter : kSecond);
  for (const bool with_streams : {false, false, true, false}) {
    const Micros wall = a_->wall();
    for (const auto& member : members_) member->crash();
    restore(a_, backup, {}, wall, with_streams);
    for (const auto& member : members_) member->start();
    wait(3 * kSecond);
    EXPECT_EQ(read(b_), counts_of(3, 30 + kMaxTokens));
  }
  wait(kLongAfter);
  EXPECT_EQ(read(b_), counts_of(3, 30 + kMaxTokens));
}

}  // namespace
}  // namespace moehub
