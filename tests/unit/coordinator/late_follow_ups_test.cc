// Follow-ups that wait for longer than their sources are kept.

#include <gmock/gmock.h>

#include <deque>

#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

using Ids = std::vector<StreamId>;
using Step = Erase::Step;
using testing::ElementsAre;

// Two groups of one coordinator each. kStream is in the first.
struct LateFollowUps : testing::Test {
  static constexpr Micros kDeadline = 10 * kSecond;
  static constexpr Micros kRetention = 20 * kSecond;
  static constexpr Micros kErasuresLife = kDeadline + kRetention + 2 * kSecond + kLongestHoldUp;

  explicit LateFollowUps(Micros second_groups_deadline = kDeadline) {
    GroupTable table{.groups = {{.group = 0, .age = 0, .coordinators = {{1}}, .store_format = 6},
                                {.group = 1, .age = 0, .coordinators = {{2}}, .store_format = 6}}};
    for (const NodeId node : {1, 2}) {
      StreamOptions options{.members = {node}};
      options.settings.hub_lanes = 1;
      options.settings.deadline = node == 1 ? kDeadline : second_groups_deadline;
      options.settings.retention = kRetention;
      options.settings.max_clock_skew = options.settings.queue_timeout = kSecond;
      groups.emplace_back(network, node, options).service.set_workers(table, Coverage::kWhole);
      ++table.home;
    }
    network.run_for(5 * kSecond);
    EXPECT_TRUE(is_acknowledged(kStream));
  }

  StreamId new_id(GroupId group) { return StreamId{2, ++numbers}.in_group(group); }

  bool is_acknowledged(const StreamId& id, Ids sources = {}, Micros age = 0, SourcesRead read = {}) {
    SimulatedCoordinator& member = groups[id.group()];
    Submit submit{.reader = ++numbers,
                  .id = id,
                  .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                  .idempotent = sources.empty(),
                  .sent_wall = member.service.replica().wall(),
                  .age = age,
                  .sources_read = std::move(read)};
    if (!sources.empty()) submit.request.created_wall = SimNetwork::kWallAtStart;
    submit.request.sources = std::move(sources);
    const size_t before = member.mail.count<Opened>();
    member.ask(submit);
    network.run_for(4 * kSecond);
    return member.mail.count<Opened>() > before;
  }

  void erase_follow_ups() {
    groups[0].ask(Erase{.owner = kOwner, .step = Step::kEraseFollowUps, .sources = {kStream}});
    network.run_for(kSecond);
  }

  void expect_no_waiting_request_to_begin(GroupId group, const Ids& sources, Micros arrived_at) {
    while (network.now() < arrived_at + 2 * kErasuresLife) {
      const Micros age = network.now() - arrived_at;
      EXPECT_FALSE(is_acknowledged(sources.empty() ? kStream : new_id(group), sources, age)) << age;
    }
  }

  bool excuses_the_second_group(const StreamId& id) {
    const Micros created_wall = groups[0].service.replica().created_wall_of(id).value();
    groups[0].ask(
        Erase{.owner = kOwner, .step = Step::kExcuse, .excuse = ExcuseQuery{id, created_wall, {0}}});
    network.run_for(kSecond);
    return groups[0].mail.all<EraseAnswer>().back().excusing > 0;
  }

  // Returns the last turn, in the second group.
  StreamId talk_until_the_key_makes_a_second_stream() {
    StreamId turn = new_id(1);
    EXPECT_TRUE(is_acknowledged(turn, {kStream}));
    for (const Micros end = network.now() + kErasuresLife; network.now() < end;) {
      const StreamId parent = std::exchange(turn, new_id(1));
      EXPECT_TRUE(is_acknowledged(turn, {parent, kStream}));
    }
    EXPECT_TRUE(is_acknowledged(kStream));
    EXPECT_TRUE(excuses_the_second_group(kStream));
    return turn;
  }

  SimNetwork network;
  std::deque<SimulatedCoordinator> groups;
  uint64_t numbers = 0;
};

TEST_F(LateFollowUps, OutwaitNoDelete) {
  const Micros arrived_at = network.now();
  erase_follow_ups();
  expect_no_waiting_request_to_begin(0, {kStream}, arrived_at);
}

TEST_F(LateFollowUps, NorDoesAnAttemptAtTheStreamItself) {
  const Micros arrived_at = network.now();
  groups[0].ask(Erase{.id = kStream, .owner = kOwner});
  network.run_for(kSecond);
  expect_no_waiting_request_to_begin(0, {}, arrived_at);
}

TEST_F(LateFollowUps, OutwaitNoErasureOfTheirOwner) {
  const Micros arrived_at = network.now();
  groups[0].ask(Erase{.owner = kOwner, .all = true, .cut_off_wall = groups[0].service.replica().wall()});
  network.run_for(kSecond);
  expect_no_waiting_request_to_begin(0, {kStream}, arrived_at);
}

TEST_F(LateFollowUps, MayWaitOnlyForTheDeadlineThatTheirParentWasGiven) {
  EXPECT_TRUE(is_acknowledged(new_id(0), {kStream}, kDeadline, {1, kDeadline}));
  EXPECT_FALSE(is_acknowledged(new_id(0), {kStream}, kDeadline + kSecond, {1, kDeadline}));
}

// Whether the follow-up is in another group than its source, and whether the whole owner is erased.
struct FollowUpsWhoseLaneStoodStill : LateFollowUps, testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(FollowUpsWhoseLaneStoodStill, AreAsOldAsTheirReadOfTheSource) {
  const auto [is_abroad, erases_owner] = GetParam();
  const Opened shown = groups[0].mail.all<Opened>().at(0);
  const SourcesRead read{.oldest = {{0, shown.request.created_wall, shown.wall.value()}}};
  ASSERT_TRUE(is_acknowledged(new_id(is_abroad), {kStream}, 0, read));
  if (erases_owner) {
    groups[0].ask(Erase{.owner = kOwner, .all = true, .cut_off_wall = groups[0].service.replica().wall()});
  } else {
    erase_follow_ups();
  }
  network.run_for(kSecond);
  for (const Micros end = network.now() + 2 * kErasuresLife; network.now() < end;)
    EXPECT_FALSE(is_acknowledged(new_id(is_abroad), {kStream}, /*age=*/0, read)) << end - network.now();
}

INSTANTIATE_TEST_SUITE_P(Anywhere, FollowUpsWhoseLaneStoodStill,
                         testing::Combine(testing::Bool(), testing::Bool()));

struct LateFollowUpsInAPatientGroup : LateFollowUps {
  LateFollowUpsInAPatientGroup() : LateFollowUps(1000 * kSecond) {}
};

TEST_F(LateFollowUpsInAPatientGroup, OutwaitNoDeleteThatDidWithoutIt) {
  const Micros arrived_at = network.now();
  erase_follow_ups();
  network.run_for(kErasuresLife);
  expect_no_waiting_request_to_begin(1, {kStream}, arrived_at);
}

TEST_F(LateFollowUps, ThatAreRefusedDoNotBarThoseOfTheKeysSecondStream) {
  erase_follow_ups();
  network.run_for(kRetention);
  EXPECT_FALSE(is_acknowledged(new_id(1), {kStream}));
  EXPECT_THAT(groups[1].refusals(), ElementsAre(Refusal::kNotFound));
  network.run_for(kErasuresLife - kRetention);
  ASSERT_TRUE(is_acknowledged(kStream));
  EXPECT_TRUE(is_acknowledged(new_id(1), {kStream}));
}

TEST_F(LateFollowUps, OfASecondStreamAreMarkedThoughTheirGroupHasCopiedTheFirst) {
  talk_until_the_key_makes_a_second_stream();
  ASSERT_TRUE(is_acknowledged(new_id(1), {kStream}));
  EXPECT_FALSE(excuses_the_second_group(kStream));
}

TEST_F(LateFollowUps, OfBothStreamsAtOnceAreMarkedToo) {
  const StreamId turn = talk_until_the_key_makes_a_second_stream();
  ASSERT_TRUE(is_acknowledged(new_id(1), {turn, kStream}, 0, {.count = 2}));
  EXPECT_FALSE(excuses_the_second_group(kStream));
}

TEST_F(LateFollowUps, OfASecondStreamDoNotRelyOnAMarkThatIsAboutToGo) {
  network.run_for(kRetention);
  ASSERT_TRUE(is_acknowledged(new_id(1), {kStream}));
  network.run_for(kErasuresLife - kRetention - 7 * kSecond);
  ASSERT_TRUE(is_acknowledged(kStream));
  ASSERT_TRUE(is_acknowledged(new_id(1), {kStream}));
  while (groups[0].service.replica().holds(kStream)) EXPECT_FALSE(excuses_the_second_group(kStream));
}

}  // namespace
}  // namespace moehub
