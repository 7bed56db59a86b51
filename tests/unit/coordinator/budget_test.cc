#include "coordinator/admitting/budget.h"

#include <deque>
#include <random>

#include <gtest/gtest.h>

namespace moehub {
namespace {

constexpr float kBeatUs = kSecond / 32.0F;

// A group as a fluid, under the real policy. A step takes a fixed time and some more for each row on its way,
// and the policy hears of that two periods late and a tenth off.
class Group {
 public:
  struct Tier {
    float users = 0;  // who ask back to back
    float prompt_rows = 1000;
    float prompts = 0;
    float answers = 0;
    float tokens_per_s = 0;

    TierLoad demand() const {
      const auto running = static_cast<uint32_t>(std::ceil(prompts + answers));
      return {running, static_cast<uint32_t>(std::max(0.0F, users - running))};
    }
  };

  Group(float fixed_us, float row_us) : fixed_us_(fixed_us), row_us_(row_us) {}

  void run_for(Micros time) {
    longest_gap_us = 0;
    for (; time > 0; time -= kSchedulingPeriod) {
      const std::span<const MemberLoad> members(&heard_.front(), 1);
      budget_ = next_budget(policy_, budget_, members);
      compute(share_of(policy_, budget_, members, 0, {&members[0].hubs, 1}));
      heard_.pop_front();
    }
  }

  Settings settings;
  Tier people;
  Tier flex;
  float long_rows = 0;     // left of eight long prompts
  float unevenness = 0.1;  // the standard deviation of a gap's logarithm
  float late_part = 0;
  float gap_us = 0;
  float longest_gap_us = 0;

 private:
  static constexpr float kWindow = 896;
  static constexpr float kPieceSteps = 4;  // that a piece is away for

  static PromptLoad send(float prompts, float allowed) {
    const auto streams = static_cast<uint32_t>(std::lround(prompts));
    return {streams, 1, std::min(streams * kWindow, allowed), streams * kWindow > allowed};
  }

  static void advance(Tier& tier, uint32_t limit, float rows, float tokens) {
    const float begun = std::min(tier.prompts, rows / tier.prompt_rows);
    tier.answers += begun - tokens / 2000;
    tier.prompts = std::max(tier.prompts - begun, std::min<float>(limit, tier.users) - tier.answers);
    tier.tokens_per_s = std::lerp(tier.tokens_per_s, tokens * kSecond / kSchedulingPeriod, 0.02F);
  }

  void compute(const BudgetShare& share) {
    const Allowance& allowed = share.hubs[0];
    HubLoad load{.decoding = static_cast<uint32_t>(std::lround(people.answers)),
                 .flex_decoding = std::min<uint32_t>(flex.answers, allowed.flex_decoding),
                 .prompts = {send(people.prompts, allowed.rows_away[kShortPrompts]),
                             send(long_rows > 0 ? 8 : 0, allowed.rows_away[kLongPrompts]),
                             send(flex.prompts, allowed.rows_away[kFlexPrompts])}};
    load.flex_paused = static_cast<uint32_t>(flex.answers) - load.flex_decoding;
    float others_us = fixed_us_;
    for (const PromptLoad& prompts : load.prompts) others_us += prompts.rows_away * row_us_ / kPieceSteps;
    const float decoding_us = (load.decoding + load.flex_decoding) * row_us_;
    gap_us = std::max<float>(others_us + decoding_us, allowed.period_us);
    const float step_us = others_us / (1 - decoding_us / gap_us);
    if (load.decoding > 0) longest_gap_us = std::max(longest_gap_us, gap_us);

    const auto rows = [&](PromptKind kind) {
      return load.prompts[kind].rows_away * kSchedulingPeriod / (kPieceSteps * step_us);
    };
    long_rows -= rows(kLongPrompts);
    load.prompts_done = std::lround(std::min(people.prompts, rows(kShortPrompts) / people.prompt_rows));
    advance(people, share.streams, rows(kShortPrompts), load.decoding * kSchedulingPeriod / gap_us);
    advance(flex, share.flex_streams, rows(kFlexPrompts), load.flex_decoding * kSchedulingPeriod / gap_us);
    if (decoding_us > 0) load.step_us = step_us * (90 + random_() % 21) / 100;
    const float late = std::erfc(std::log(kLateBeats * kBeatUs / gap_us) / unevenness / std::sqrt(2)) / 2;
    late_part = std::lerp(late_part, late, 0.01F);
    load.gaps = load.decoding * kSchedulingPeriod / gap_us;
    load.late_gaps = std::lround(late * load.gaps);
    heard_.push_back({load, people.demand(), flex.demand()});
  }

  float fixed_us_;
  float row_us_;
  Policy policy_{settings, {128, static_cast<uint32_t>(kWindow)}};
  Budget budget_;
  std::deque<MemberLoad> heard_{2};
  std::mt19937 random_{1};
};

// The Fernhollow run on a group that can make 50,000 tokens/s.
class QuickGroup : public testing::Test, public Group {
 protected:
  QuickGroup() : Group(2000, 20) {
    people.users = 400;
    run_for(30 * kSecond);
  }
};

TEST_F(QuickGroup, PlannedStreamsRunAsFastAsTheyCan) {
  EXPECT_GT(people.answers, 395);
  EXPECT_GT(people.tokens_per_s / people.answers, 60);
}

TEST_F(QuickGroup, ACrowdGetsTheCapacityAndNobodyLosesThePace) {
  people.users = 15000;
  run_for(2 * kSecond);
  run_for(120 * kSecond);
  EXPECT_LT(longest_gap_us, kBeatUs);
  EXPECT_GT(people.tokens_per_s, 0.85 * 50'000 / 1.5) << "a token comes with half a row of a prompt";
}

TEST_F(QuickGroup, UnevenHostsGetFewerStreamsUntilTheyAreEvenAgain) {
  people.users = 15000;
  unevenness = 0.4;
  run_for(120 * kSecond);
  EXPECT_LT(late_part, 0.015);
  EXPECT_GT(people.tokens_per_s, 0.8 * 50'000 / 1.5);
  const float streams = people.answers;
  unevenness = 0.1;
  run_for(60 * kSecond);
  EXPECT_GT(people.answers, 1.2 * streams);
}

TEST_F(QuickGroup, ACrowdWithNoPromptsToBrakeIsKeptOut) {
  people = {.users = 15000, .prompt_rows = 1, .answers = 400};
  run_for(2 * kSecond);
  run_for(60 * kSecond);
  EXPECT_LT(longest_gap_us, 40 * kMillisecond);
  EXPECT_GT(people.tokens_per_s, 0.85 * 50'000);
}

TEST_F(QuickGroup, LongPromptsGetWhatIsLeftAndShortOnesDoNotWaitForThem) {
  long_rows = 1'000'000;
  run_for(kSecond);
  run_for(19 * kSecond);
  EXPECT_LT(longest_gap_us, kBeatUs);
  EXPECT_LT(long_rows, 1'000'000 - 20 * 50'000 / 4);
  EXPECT_LT(people.prompts, 5);
}

TEST_F(QuickGroup, FlexTakesWhatIsSpareAndGivesItUpToACrowd) {
  flex.users = 8000;
  run_for(60 * kSecond);
  EXPECT_LT(longest_gap_us, kBeatUs);
  EXPECT_GT(flex.tokens_per_s, 10'000);
  people.users = 15000;
  run_for(20 * kSecond);
  EXPECT_LT(flex.tokens_per_s, 100);
  EXPECT_GT(flex.answers, 100) << "its streams only pause";
}

TEST(NearlyIdleGroup, FlexTakesHalfOfItWithoutSlowingPeopleToTheKeptPace) {
  Group group(2000, 20);
  group.people.users = 20;
  group.flex.users = 8000;
  group.run_for(30 * kSecond);
  group.run_for(30 * kSecond);
  EXPECT_LT(group.longest_gap_us, kBeatUs / 2);
  EXPECT_GT(group.flex.tokens_per_s, 0.5 * 50'000 / 1.5);
}

TEST(PartlyIdleGroup, FlexTakesWhatIsIdleButOnlyDoublesAStep) {
  Group group(2000, 20);
  group.people.users = 200;
  group.run_for(30 * kSecond);
  const float alone = group.people.tokens_per_s;
  group.flex.users = 8000;
  group.run_for(60 * kSecond);
  EXPECT_GT(group.people.tokens_per_s, 0.5 * alone);
  EXPECT_GT(group.flex.tokens_per_s, 50'000 / 1.5 - alone);
}

TEST(SlowGroup, EveryPlannedUserHasAStreamAndNobodyElse) {
  Group group(30'000, 200);
  group.people.users = 1000;
  group.run_for(600 * kSecond);
  EXPECT_GT(group.people.answers, 360);
  EXPECT_LE(group.people.answers + group.people.prompts, 400.5);
}

TEST(SlowGroup, FlexHasItAllUntilAPersonComes) {
  Group group(40'000, 2000);
  group.flex = {.users = 200, .prompt_rows = 20};
  group.run_for(60 * kSecond);
  EXPECT_GT(group.flex.answers, 190);
  group.people = {.users = 1, .prompt_rows = 20};
  group.run_for(5 * kSecond);
  group.run_for(10 * kSecond);
  EXPECT_LT(group.longest_gap_us, 1.3 * 42'000);
}

std::vector<uint32_t> streams_for(const std::vector<TierLoad>& demands, const Settings& settings = {}) {
  std::vector<MemberLoad> members(demands.size());
  std::vector<uint32_t> streams(demands.size());
  for (size_t i = 0; i < demands.size(); ++i) members[i].people = demands[i];
  for (size_t i = 0; i < demands.size(); ++i) streams[i] = share_of({settings}, {}, members, i, {}).streams;
  return streams;
}

TEST(BudgetShare, ThePlannedStreamsAreTheGroupsAndGoWhereTheyAreWanted) {
  using Streams = std::vector<uint32_t>;
  EXPECT_EQ(streams_for({{0, 500}, {0, 500}, {0, 500}}), (Streams{133, 133, 134}));
  EXPECT_EQ(streams_for({{0, 500}, {10, 0}, {20, 0}}), (Streams{370, 10, 20}));
  EXPECT_EQ(streams_for({{400, 500}, {0, 100}}), (Streams{300, 13})) << "the rest as the first's streams end";
}

TEST(BudgetShare, OnlyTheHardLimitIsLeftWithoutAPace) {
  EXPECT_EQ(streams_for({{0, 1}}, {.kept_tokens_per_s = 0})[0], 2048);
  EXPECT_EQ(streams_for({{0, 1}}, {.max_running_streams = 16})[0], 16);
}

TEST(BudgetShare, FlexGoesOnWhilePeopleOnlyWaitForTheRoomThatItHolds) {
  const MemberLoad member{{.flex_paused = 1}, {.running = 3}, {.running = 1}};
  EXPECT_GT(share_of({Settings()}, {}, {&member, 1}, 0, {&member.hubs, 1}).hubs[0].flex_decoding, 0);
}

TEST(BudgetShare, ASpareFlexPlaceThatCannotBeDividedIsOfferedByEveryMember) {
  const Settings settings{.planned_streams = 1};
  std::vector<MemberLoad> members(3, {.flex_at_lanes = 1});
  for (size_t self = 0; self < members.size(); ++self)
    EXPECT_EQ(share_of({settings}, {}, members, self, {}).flex_streams, 1);
  members[0].flex.running = 1;
  EXPECT_EQ(share_of({settings}, {}, members, 1, {}).flex_streams, 0);
}

TEST(Budget, ACrowdsLongPromptsDoNotPileUpPastThePlan) {
  const Settings settings;
  MemberLoad member{{.decoding = 500, .step_us = 15'000}};
  Budget budget;
  for (int period = 0; period < 100; ++period) {
    budget = next_budget({settings}, budget, {&member, 1});
    member.hubs.prompts[kLongPrompts].streams = budget.streams - member.hubs.decoding;
  }
  EXPECT_GT(budget.streams, 508) << "eight of them keep no short prompt out";
  EXPECT_LT(budget.streams, 550);
}

TEST(Budget, AFewLongPromptsTakeNoPlannedPlaceWhereThePaceIsOutOfReach) {
  Settings settings;
  settings.planned_streams = 28;
  const auto admitted_beside = [&](uint32_t long_prompts) {
    MemberLoad member{{.decoding = 27, .step_us = 100'000}, {.running = 27 + long_prompts, .queued = 1}};
    member.hubs.prompts[kLongPrompts].streams = long_prompts;
    const Budget budget = next_budget({settings}, {}, {&member, 1});
    return share_of({settings}, budget, {&member, 1}, 0, {}).streams - long_prompts;
  };
  for (const uint32_t long_prompts : {0, 1, 3}) EXPECT_EQ(admitted_beside(long_prompts), 28) << long_prompts;
  EXPECT_EQ(admitted_beside(4), 27);
}

// Steps miss the target and some prompt is always on its way, so only a rest can show the bare step.
struct Rests {
  Rests(uint32_t short_prompts, PromptKind other_kind) {
    const Settings settings;
    Budget budget;
    MemberLoad member{{.decoding = 300, .step_us = 25'000}, {.running = 300}, {.running = 8}};
    member.hubs.prompts[kShortPrompts] = {short_prompts, 1, 100, true};
    member.hubs.prompts[other_kind] = {8, 1, 100, true};
    for (Micros time = 0; time < 30 * kSecond; time += kSchedulingPeriod) {
      budget = next_budget({settings}, budget, {&member, 1});
      const Allowance allowed = share_of({settings}, budget, {&member, 1}, 0, {&member.hubs, 1}).hubs[0];
      for (const PromptKind kind : {kShortPrompts, other_kind})
        member.hubs.prompts[kind].rows_away = std::min(100.0F, allowed.rows_away[kind]);
      stop_short_prompts |= allowed.rows_away[kShortPrompts] == 0;
      longest_us = std::max(longest_us, budget.bare.resting_us);
    }
    bare_step_us = budget.bare.step_us;
  }

  bool stop_short_prompts = false;
  float longest_us = 0;
  float bare_step_us = 0;
};

TEST(Budget, OnlyABacklogOfShortPromptsWaitsWhileTheBareStepIsTimed) {
  for (const PromptKind other_kind : {kLongPrompts, kFlexPrompts}) {
    for (const uint32_t short_prompts : {3, 30}) {
      const Rests rests(short_prompts, other_kind);
      EXPECT_EQ(rests.stop_short_prompts, short_prompts == 30);
      EXPECT_LT(rests.longest_us, 200 * kMillisecond);
      EXPECT_FLOAT_EQ(rests.bare_step_us, 25'000);
    }
  }
}

TEST(HubLoad, OneHubWithSlowLinksHardlyCounts) {
  const std::vector<HubLoad> hubs{{.decoding = 200, .step_us = 10'000},
                                  {.decoding = 100, .step_us = 500'000}};
  EXPECT_LT(sum_of(hubs).step_us, 15'000);
}

}  // namespace
}  // namespace moehub
