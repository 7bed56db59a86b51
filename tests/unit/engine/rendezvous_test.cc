// Keeping in step only saves time, so nothing that a runner says or leaves unsaid may hold a call for ever.

#include "engine/experts/rendezvous.h"

#include "engine/tuning/rounds.h"
#include "plan/planner.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

// Answers every question at once, with a promise that it never keeps.
class StuckRunner final : public Actor {
 public:
  explicit StuckRunner(SimLane& lane) : lane_(lane) { lane.add(*this); }

  void promise(Address server, Tick tick) {
    tick_ = tick;
    lane_.send(server, NextCalls{.tick = tick});
  }
  void on_message(const Envelope& envelope) override {
    envelope.handle<AskNextCalls>([&](const AskNextCalls&) {
      ++questions;
      promise(envelope.from, tick_);
    });
  }
  Micros poll() override { return kNever; }

  size_t questions = 0;

 private:
  SimLane& lane_;
  Tick tick_ = kNoTick;
};

TEST(Rendezvous, NoPromisesHoldATickBeyondTheBound) {
  constexpr Micros kTimeToAsk = 5 * kMillisecond;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SimNetwork network(seed);
    std::mt19937_64& random = network.random();
    Rendezvous rendezvous(0, {0, 8}, kTimeToAsk, network.lane(Address::of(1)));
    Micros now = 0;
    for (Tick tick = 1; tick < 20; ++tick) {
      const Micros began = now;
      for (Micros later = kNever; later > now;) {
        for (NodeId runner = 2; runner < 6; ++runner) {
          if (random() % 50 != 0) rendezvous.on_promise(Address::of(runner), tick + 1 - random() % 3, now);
        }
        later = rendezvous.hold(tick, now);
        ASSERT_LE(later - began, kLongestHold * kMostPatience * kTimeToAsk) << "seed " << seed;
        if (later > now) now += random() % (later - now) + 1, later = kNever;
      }
    }
  }
}

TEST(Rendezvous, StreamsGoOnBesideARunnerThatNeverKeepsItsPromise) {
  constexpr uint32_t kWorkers = 4;
  for (uint32_t seed = 1; seed <= 8; ++seed) {
    Layout layout = make_layout({LayoutKind::kMixed, 1, kWorkers}, *find_preset("tiny"));
    layout.in_step = true;
    EngineCluster cluster(layout, kWorkers, 2, seed);
    cluster.start_many(12, 4, 20);
    Tick latest = kNoTick;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<ExpertCall>([&](const ExpertCall& call) { latest = std::max(latest, call.tick); });
    };
    ASSERT_TRUE(cluster.run_to_token(seed));
    cluster.network.on_send = nullptr;
    StuckRunner stuck(cluster.network.lane(Address::of(99)));
    for (uint32_t worker = 0; worker < kWorkers; ++worker)
      stuck.promise(Address::of(EngineCluster::kFirstWorker + worker), latest + 2 * kMostMicroBatches);
    cluster.expect_reference_answers();
    EXPECT_GT(stuck.questions, 0);
  }
}

}  // namespace
}  // namespace moehub
