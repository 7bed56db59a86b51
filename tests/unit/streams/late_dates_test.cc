#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class LateDates : public GroupFixture {
 protected:
  LateDates() : GroupFixture({.retention = kSecond}) {}
};

TEST_F(LateDates, AnUnfinishedRecordThatIsDatedPastItsExpiryStillGoes) {
  Request request = make_request(a_->wall() + 20 * kSecond, kMaxTokens);
  request.deadline_wall = a_->wall() + 2 * kSecond;
  a_->create(kId, request, false);
  ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(kId).has_value(); }));
  drive(a_, 3);
  a_->close(kId);
  wait(30 * kSecond);
  for (const auto& member : members_) EXPECT_EQ(member->replica().health().records_in_memory, 0);
}

}  // namespace
}  // namespace moehub
