#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

// C is suspended with a copy of a key's first stream, and wakes while A drives the second.
class AReusedKey : public GroupFixture {
 protected:
  AReusedKey() : GroupFixture({.retention = 5 * kSecond}) {
    Request request = make_request(c_->wall(), kMaxTokens);
    request.deadline_wall = request.created_wall + 10 * kSecond;
    c_->create(kId, request, true);
    wait(100 * kMillisecond);
    c_->claim(kId, 0);
    drive(c_, 10);
    network_.isolate(c_.node);
  }

  void begin_the_second_stream_without_c() {
    constexpr Micros kAway = 600 * kSecond;
    network_.pause(c_.node);
    wait(kAway);
    network_.jump_clocks(c_.node, -kAway);
    create(a_, kId, true);
    a_->claim(kId, 0);
    drive(a_, 10);
    // Fetching the second stream would replace the first, and that is a race.
    for (SimMember* peer : {&a_, &b_}) peer->muted.emplace(c_.node, RecordCopies::kKind);
    network_.heal();
    network_.resume(c_.node);
    wait(300 * kMillisecond);
  }
};

TEST_F(AReusedKey, IsNotEndedByACancelOfItsFirstStream) {
  c_->end(kId, Finish::kCancelled);
  wait(20 * kMillisecond);
  begin_the_second_stream_without_c();
  wait(5 * kSecond);
  drive(a_, 20);
  EXPECT_EQ(ending(a_), Finish::kNone);
  EXPECT_EQ(saved(a_), 20);
}

TEST_F(AReusedKey, IsNotSavedByACopyOfItsFirstStream) {
  begin_the_second_stream_without_c();
  b_.crash();
  drive(a_, 15);
  drive(a_, 20);
  wait(200 * kMillisecond);
  EXPECT_EQ(saved(a_), 10);

  c_->close(kId);
  a_.muted.clear();
  wait();
  EXPECT_EQ(saved(a_), 20);
}

// A chat's prompt may have the date in it.
TEST_F(AReusedKey, TakesNoTokenOfItsFirstStream) {
  begin_the_second_stream_without_c();
  c_->append(kId, 10, true_token(kId, 10) + 1, Finish::kNone);
  wait(100 * kMillisecond);
  EXPECT_EQ(saved(a_), 10);
  drive(a_, 20);
  wait();
  EXPECT_EQ(ending(a_), Finish::kNone);
  EXPECT_EQ(saved(a_), 20);
}

}  // namespace
}  // namespace moehub
