// Two machines compute different tokens for one index. Only the version that a majority holds may be shown.

#include <gmock/gmock.h>

#include "unit/streams/sim_group.h"

namespace moehub {
namespace {

constexpr StreamId kId{1, 1};
constexpr uint32_t kWrongLength = 10;

// The parameter is the length of the majority's version.
using TwoVersions = testing::TestWithParam<uint32_t>;

TEST_P(TwoVersions, APeerThatChangesSidesDoesNotVouchForItsOldOne) {
  SimNetwork network;
  const auto members = make_members(network, 5, {});
  for (const auto& member : members) member->start();
  network.run_for(2 * kSecond);
  SimMember& broken = *members[0];
  SimMember& misled = *members[1];
  SimMember& sound = *members[2];
  broken->create(kId, make_request(broken->wall(), 100), false);
  network.run_for(kSecond);
  for (SimMember* member : {&misled, &sound}) (*member)->open(kId);
  network.run_for(kSecond);
  misled.on_view = [](const RecordView& view) {
    for (uint32_t index = 0; const Token token : view.saved) ASSERT_EQ(token, true_token(kId, index++));
  };
  const auto cut_off = [&](const SimMember& member) {
    for (const auto& other : std::span(members).subspan(2)) network.cut(member.node, other->node);
  };

  cut_off(broken);
  cut_off(misled);
  for (uint32_t index = 0; index < kWrongLength; ++index)
    broken->append(kId, index, true_token(kId, index) + 1, Finish::kNone);
  for (uint32_t index = 0; index < GetParam(); ++index)
    sound->append(kId, index, true_token(kId, index), Finish::kNone);
  network.run_for(kSecond);
  network.heal();
  cut_off(misled);
  network.run_for(3 * kSecond);
  network.heal();
  network.run_for(5 * kSecond);
  EXPECT_EQ(misled.replica().view(kId).value().saved.size(), GetParam());
  EXPECT_EQ(misled.replica().view(kId).value().ending, Finish::kDiverged);
}

INSTANTIATE_TEST_SUITE_P(, TwoVersions, testing::Values(kWrongLength - 2, kWrongLength, kWrongLength + 2));

}  // namespace
}  // namespace moehub
