#include "coordinator/admitting/admission.h"

#include <gmock/gmock.h>

#include "model/presets.h"
#include "plan/cost_model.h"
#include "support/cluster_configs.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Requests are numbered from 1, and each arrives a microsecond after the last.
class Gate {
 public:
  Gate(uint32_t max_running, uint32_t max_queued) : admission(max_running, max_queued, 300) {}

  void offer(OwnerId owner, uint32_t count = 1, int32_t priority = 0, uint32_t prompt = 0) {
    while (count-- > 0) {
      owners_.push_back(owner);
      admission.enqueue(owner, {{{}, owners_.size()}, static_cast<Micros>(owners_.size()), priority, prompt});
      settle();
    }
  }
  void finish(OwnerId owner) {
    admission.remove_running(owner);
    settle();
  }
  void settle() {
    while (const auto next = admission.pop_next()) {
      admission.add_running(owners_[next->reader - 1]);
      started.push_back(next->reader);
    }
    while (const auto excess = admission.pop_excess()) refused.push_back(excess->reader);
  }

  Admission admission;
  std::vector<ReaderId> started;
  std::vector<ReaderId> refused;

 private:
  std::vector<OwnerId> owners_;
};

TEST(Admission, StartsUpToTheLimitQueuesAFewAndRefusesTheRest) {
  Gate gate(2, 2);
  gate.offer(1, 6);
  EXPECT_THAT(gate.started, ElementsAre(1, 2));
  EXPECT_THAT(gate.refused, ElementsAre(5, 6));
  gate.finish(1);
  EXPECT_THAT(gate.started, ElementsAre(1, 2, 3));
}

TEST(Admission, KnowsHowLongItsOldestRequestHasWaited) {
  Admission admission(0, 4, 0);
  EXPECT_EQ(admission.longest_wait(kSecond), 0);
  admission.enqueue(2, {{.reader = 1}, kSecond});
  admission.enqueue(1, {{.reader = 2}, 3 * kSecond});
  EXPECT_EQ(admission.longest_wait(5 * kSecond), 4 * kSecond);
}

TEST(Admission, AFloodingOwnerCannotShutOutAnother) {
  Gate gate(16, 4);
  gate.offer(1, 100);
  gate.offer(2, 3);
  EXPECT_EQ(gate.admission.running(), 18);
  EXPECT_EQ(gate.started.back(), 102);
  EXPECT_EQ(gate.refused.back(), 20) << "the flood gives up its newest place in the queue";
  gate.finish(1);
  EXPECT_EQ(gate.started.back(), 103);
}

TEST(Admission, TwoFloodsEndUpWithEqualShares) {
  Gate gate(16, 100);
  gate.offer(1, 50);
  gate.offer(2, 50);
  for (int finished = 0; finished < 8; ++finished) gate.finish(1);
  EXPECT_EQ(std::ranges::count_if(gate.started, [](ReaderId request) { return request > 50; }), 8);
  EXPECT_EQ(gate.admission.running(), 16);
}

TEST(Admission, ManyOwnersCannotPassTheHeadroom) {
  Gate gate(16, 0);
  for (OwnerId owner = 1; owner <= 100; ++owner) gate.offer(owner);
  EXPECT_EQ(gate.admission.running(), 18);
}

TEST(Admission, TooManyPromptsHoldBackAllButALightOwner) {
  Gate gate(100, 10);
  gate.offer(1, 4);
  gate.admission.add_prompt(200);
  gate.admission.add_prompt(200);
  gate.offer(1);
  gate.offer(2);
  EXPECT_THAT(gate.started, ElementsAre(1, 2, 3, 4, 6));
  gate.admission.add_prompt(100);
  gate.offer(3);
  EXPECT_EQ(gate.admission.queued(), 2);
  gate.admission.remove_prompt(200);
  gate.settle();
  EXPECT_EQ(gate.admission.queued(), 0);
}

TEST(Admission, AShortPromptPassesTheLongOnesThatAreHeldBack) {
  Gate gate(100, 10);
  gate.offer(1);
  gate.admission.add_prompt(4000);
  gate.offer(1, 2, 0, 4000);
  gate.offer(1, 1, 0, 20);
  EXPECT_THAT(gate.started, ElementsAre(1, 4));
}

TEST(Admission, PriorityOrdersAnOwnersRequestsButGainsNothingOverOthers) {
  Gate gate(0, 3);
  gate.offer(2);
  gate.offer(1, 2);
  gate.offer(1, 1, -10);
  EXPECT_THAT(gate.refused, ElementsAre(3));
  gate.admission.set_max_running(3);
  gate.settle();
  EXPECT_THAT(gate.started, ElementsAre(1, 4, 2));
}

TEST(Admission, ResumedStreamsGoAheadOfNewOnes) {
  Gate gate(1, 1);
  gate.offer(1, 2);
  gate.admission.add_running(1);
  gate.finish(1);
  EXPECT_THAT(gate.started, ElementsAre(1));
  gate.finish(1);
  EXPECT_THAT(gate.started, ElementsAre(1, 2));
}

TEST(Admission, WaitsWhileTheHubsAreShortOfCacheRoom) {
  Gate gate(100, 10);
  gate.admission.set_backlog(50);
  gate.offer(1);
  EXPECT_THAT(gate.started, IsEmpty());
  gate.admission.set_backlog(0);
  gate.settle();
  EXPECT_THAT(gate.started, ElementsAre(1));
}

TEST(Admission, ThePromptsUnderWayNeedAboutAnEighthOfTheDeadline) {
  constexpr uint32_t kPrompt = 100;
  const ModelConfig model = *find_preset("full");
  ClusterConfig config = cluster_of(15);
  for (const Micros deadline : {600 * kSecond, 3600 * kSecond, 36'000 * kSecond}) {
    config.settings.deadline = deadline;
    Admission admission(1'000'000, 0, prompt_backlog_limit(config, model, 0));
    while (admission.has_room(1, kPrompt)) {
      admission.add_running(1);
      admission.add_prompt(kPrompt);
    }
    EXPECT_EQ(admission.limit_reached(), Admission::Limit::kPrompts);
    EXPECT_NEAR(3.0 * kPrompt * admission.running(), positions_within(deadline, config, model, 0) / 8.0,
                3 * kPrompt + 1);
  }
}

}  // namespace
}  // namespace moehub
