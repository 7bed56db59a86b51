// In step every layer waits for every worker, so links that are only a little worse set everybody's pace.

#include "protocol/bad_links.h"
#include "base/probe.h"
#include "engine_cluster.h"
#include "plan/planner.h"

namespace moehub {
namespace {

constexpr NodeId kFirst = EngineCluster::kFirstWorker;
constexpr LinkDelay kSound{600, 100};
constexpr LinkDelay kLossy{600, 100, 0.01};
constexpr LinkDelay kLong{1500, 100};

ModelConfig narrow_model(bool are_experts_large) {
  ModelConfig model = *find_preset("tiny");
  model.layers = 24;
  model.vocabulary = 64;
  model.counts_as_large = are_experts_large;
  return model;
}

Layout one_stage(const ModelConfig& model, uint32_t workers) {
  Layout layout = make_layout({LayoutKind::kMixed, 1, workers}, model);
  layout.in_step = true;
  return layout;
}

uint64_t verdicts() { return probe_counts()["delays.bad_links_avoided"]; }

// What membership does, on a coordinator's control lane.
class Judge final : public Actor {
 public:
  Judge(EngineCluster& cluster, uint32_t workers)
      : cluster_(cluster), lane_(cluster.network.lane(Address::of(EngineCluster::kHub))) {
    for (NodeId worker = kFirst; worker < kFirst + workers; ++worker) workers_.push_back(Address::of(worker));
    cluster.network.on_send = [&](Address, const Envelope& envelope) { envelope.read(roster_); };
    cluster.give_every_worker(0);
    cluster.network.on_send = nullptr;
    lane_.add(*this);
    lane_.add(delays_);
  }

  void on_message(const Envelope&) override {}
  Micros poll() override {
    if (lane_.now() < due_) return due_;
    const HubReport& report = cluster_.control().report;
    const Micros step_us =
        (report.step_us - before_.step_us) / std::max(report.timed_steps - before_.timed_steps, 1UL);
    before_ = report;
    bad_links_.judge(workers_, step_us / cluster_.config().layers, lane_.now());
    for (const Address worker : workers_) {
      if (sees_streams) delays_.watch(worker, lane_.now());
    }
    for (Holder& holder : roster_.holders) holder.has_bad_links = bad_links_.has(Address::of(holder.node));
    for (const Holder& holder : roster_.holders) {
      cluster_.network.lane(Address::of(holder.node))
          .send(Address::of(holder.node, holder.node < kFirst ? kFirstHubLane : kControlLane), roster_);
    }
    return due_ = lane_.now() + 200 * kMillisecond;
  }
  bool blames(NodeId worker) const { return bad_links_.has(Address::of(worker)); }

  bool sees_streams = true;

 private:
  EngineCluster& cluster_;
  SimLane& lane_;
  LinkDelays delays_{lane_, lane_};
  BadLinks bad_links_{delays_};
  std::vector<Address> workers_;
  Roster roster_;
  HubReport before_;
  Micros due_ = 0;
};

class BadLinksInStep : public testing::TestWithParam<uint64_t> {
 protected:
  explicit BadLinksInStep(bool are_experts_large = false) : model_(narrow_model(are_experts_large)) {}

  void SetUp() override {
    network_.set_delay(kSound);
    cluster_.start_many(workers_, 4, 2000);
    network_.run_for(kSecond);
    healthy_ = tokens_in(kSecond);
  }

  void set_links(LinkDelay out, LinkDelay in) {
    for (NodeId other = EngineCluster::kHub; other < kFirst + workers_; ++other) {
      network_.set_delay(victim_, other, out);
      network_.set_delay(other, victim_, in);
    }
  }

  double tokens_in(Micros duration) {
    size_t tokens = 0;
    network_.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<TokensMade>([&](const TokensMade& made) { tokens += made.tokens.size(); });
    };
    network_.run_for(duration);
    network_.on_send = nullptr;
    return 1.0 * tokens * kSecond / duration;
  }

  bool victim_runs_streams_within(Micros limit) {
    const auto runs = std::make_shared<bool>();
    network_.on_send = [this, runs](Address, const Envelope& envelope) {
      *runs |= envelope.from.node() == victim_ && envelope.kind == BatchDone::kKind;
    };
    return network_.run_until([&] { return *runs; }, limit);
  }

  // The last seeds have a team with a spokesman.
  uint32_t workers_ = GetParam() <= 4 ? 7 : 21;
  ModelConfig model_;
  EngineCluster cluster_{one_stage(model_, workers_), workers_, 2, GetParam(), model_};
  SimNetwork& network_ = cluster_.network;
  Judge judge_{cluster_, workers_};
  NodeId victim_ = kFirst + GetParam() % workers_;
  double healthy_ = 0;
};

TEST_P(BadLinksInStep, CostLittleAfterThreeSecondsAndTheirWorkerReturnsWhenTheyMend) {
  const LinkDelay fault = GetParam() % 2 == 0 ? kLossy : kLong;
  set_links(fault, fault);
  network_.run_for(3 * kSecond);
  EXPECT_GT(tokens_in(4 * kSecond), healthy_ / 1.15);
  network_.set_delay(kSound);
  EXPECT_TRUE(victim_runs_streams_within(15 * kSecond));
}

TEST_P(BadLinksInStep, ThatLoseOnlyOneWayAreTriedEverMoreRarely) {
  GetParam() % 2 == 0 ? set_links(kLossy, kSound) : set_links(kSound, kLossy);
  network_.run_for(3 * kSecond);
  EXPECT_GT(tokens_in(12 * kSecond), healthy_ / 1.3);
}

TEST_P(BadLinksInStep, StandInForAFrozenHolder) {
  set_links(kLong, kLong);
  network_.run_for(2 * kSecond);
  network_.pause(kFirst + (victim_ - kFirst + (GetParam() % 2 == 0 ? 1 : workers_ - 1)) % workers_);
  cluster_.control().longest_pause = 0;
  EXPECT_GT(tokens_in(kSecond), healthy_ / 4);
  EXPECT_LT(cluster_.control().longest_pause, 250 * kMillisecond);
}

TEST_P(BadLinksInStep, AreNotFoundWhereAllAreAlikeOrOneStopsForAMoment) {
  const uint64_t before = verdicts();
  for (const LinkDelay all : {kLossy, kSound, kLong, LinkDelay{600, 8 * kMillisecond}, kSound}) {
    network_.set_delay(all);
    network_.run_for(2 * kSecond);
  }
  network_.isolate(victim_);
  network_.run_for(300 * kMillisecond);
  network_.heal();
  network_.run_for(2 * kSecond);
  EXPECT_EQ(verdicts(), before);
}

TEST_P(BadLinksInStep, AreClearedIfTheyMendWhileTheGroupIsIdle) {
  set_links(kLong, kLong);
  ASSERT_TRUE(network_.run_until([&] { return judge_.blames(victim_); }, 3 * kSecond));
  judge_.sees_streams = false;
  network_.run_for(3 * kSecond);
  EXPECT_TRUE(judge_.blames(victim_));
  network_.set_delay(kSound);
  EXPECT_TRUE(network_.run_until([&] { return !judge_.blames(victim_); }, 3 * kSecond));
}

INSTANTIATE_TEST_SUITE_P(Seeds, BadLinksInStep, testing::Range<uint64_t>(1, 7));

// Calls to large experts are seldom repeated, and a wide team does not probe its quick holders.
class LaggardsWithLargeExperts : public BadLinksInStep {
 protected:
  LaggardsWithLargeExperts() : BadLinksInStep(true) {}
};

TEST_P(LaggardsWithLargeExperts, StandInForAFrozenHolder) {
  constexpr LinkDelay kFar{10 * kMillisecond, 100};
  set_links(kFar, kFar);
  network_.run_for(2 * kSecond);
  network_.pause(kFirst + (victim_ - kFirst + (GetParam() % 2 == 0 ? 1 : workers_ - 1)) % workers_);
  network_.run_for(kSecond / 2);
  EXPECT_GT(tokens_in(kSecond), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaggardsWithLargeExperts, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace moehub
