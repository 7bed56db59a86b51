// The token log names records by id, and may still have the runs of an earlier record with that id.

#include <random>

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class TokenLog : public GroupFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr Micros kDeadline = 10 * kSecond;

  TokenLog()
      : GroupFixture({.retention = kDeadline,
                      .longest_deadline = kDeadline,
                      .longest_delay = kDeadline,
                      .max_clock_skew = 2 * kSecond}) {}

  // As a chat whose template tells the date.
  void begin_and_drive(Token day, uint32_t length) {
    const bool has_begun = network_.run_until([&] {
      Request request = make_request(a_->wall(), kMaxTokens);
      request.generation.prompt.push_back(day);
      request.deadline_wall = request.created_wall + kDeadline;
      a_->create(kId, request, true, {.digest = kId.low, .epoch = 77}, std::nullopt, kNever, true);
      wait(200 * kMillisecond);
      return a_.replica().view(kId).has_value();
    });
    ASSERT_TRUE(has_begun);
    for (uint32_t index = 0; index < length; ++index) {
      a_->append(kId, index, day, Finish::kNone);
      wait(20 * kMillisecond);
    }
  }
};

TEST_P(TokenLog, ARestartGivesAKeysSecondStreamNoTokenOfTheFirst) {
  std::mt19937 random(GetParam());
  begin_and_drive(/*day=*/1, 5 + random() % 20);
  a_->close(kId);
  const uint32_t sleepers = 1 + random() % 3;
  for (const auto& member : std::span(members_).last(sleepers)) network_.pause(member->node);
  wait(6 * kDeadline);
  for (const auto& member : std::span(members_).last(sleepers)) network_.resume(member->node);
  wait(kSecond);

  const uint32_t length = random() % 3 * 4;
  begin_and_drive(/*day=*/2, length);
  a_->close(kId);
  wait(random() % (2 * kSecond));
  for (const auto& member : members_) {
    if (random() % 3 != 0) restart(*member);
  }
  wait();
  for (const auto& member : members_) {
    ASSERT_EQ(open(*member), std::nullopt);
    wait(100 * kMillisecond);
    EXPECT_THAT(member->replica().view(kId)->saved, testing::ElementsAreArray(std::vector<Token>(length, 2)));
  }
}

TEST_P(TokenLog, NorDoesASalvageThatBringsBackOldSlots) {
  begin_and_drive(/*day=*/1, 1 + GetParam());
  a_->close(kId);
  const std::map<std::string, Bytes> first_life = c_.disk.contents;
  wait(6 * kDeadline);
  begin_and_drive(/*day=*/2, 0);
  restart(c_);
  wait();

  MemoryDisk disk = c_.disk;
  disk.contents.insert(first_life.lower_bound(key_of(KeyKind::kLog)),
                       first_life.lower_bound(key_of(KeyKind::kUnfinished)));
  disk.contents = disk.salvaged();
  EXPECT_EQ(stored_lengths(disk).at(kId), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TokenLog, testing::Range(0, 24));

}  // namespace
}  // namespace moehub
