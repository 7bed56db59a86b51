// Who waits for whom at a hub, and what their readers hear meanwhile.

#include "protocol/scheduling.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kHub = EngineCluster::kHub;
constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr OwnerId kAna = 1;
constexpr OwnerId kBob = 2;

ModelConfig one_layer() {
  ModelConfig config = *find_preset("tiny");
  config.layers = 1;
  return config;
}

class Rig : public EngineCluster {
 public:
  explicit Rig(bool splits_head = false)
      : EngineCluster({.kind = LayoutKind::kSpans, .spans = {{0, 1}}, .splits_head = splits_head}, 1, 1, 1,
                      one_layer()) {
    network.set_delay({10 * kMillisecond, 0});
    network.on_send = [this](Address, const Envelope& envelope) {
      locates += envelope.kind == Locate::kKind;
      envelope.handle<StreamsInLine>([this](const StreamsInLine& line) {
        for (const StreamId& id : line.ids) heard_at_[id] = network.now();
      });
    };
    network.run_for(kSecond);
  }

  void tell_hub(const auto& message) {
    network.lane(Address::of(kHub)).send(Address::of(kHub, kFirstHubLane), message);
  }
  StreamId begin(const Generation& generation, OwnerId owner, Precedence precedence = {}) {
    const StreamId id{++count_, 1};
    tell_hub(StartStream{.id = id,
                         .driver = count_,
                         .owner = owner,
                         .generation = generation,
                         .fresh = true,
                         .precedence = precedence,
                         .team = team});
    return id;
  }
  bool has_token(const StreamId& id) { return !control().made[id].empty(); }
  Micros silence_of(const StreamId& id) { return network.now() - heard_at_[id]; }

  // Ana keeps eight prompts in line, and the budget lets through one at a time.
  void keep_busy_for(int prompts) {
    tell_hub(Allowance{.rows_away = {20, 20, 20}});
    while (prompts-- > 0) {
      busy_.push_back(begin(random_generation(100, 1), kAna));
      ASSERT_TRUE(network.run_until([this] {
        std::erase_if(busy_, [this](const StreamId& id) { return has_token(id); });
        return busy_.size() < 8;
      }));
    }
  }

  size_t locates = 0;
  std::string team;

 private:
  uint64_t count_ = 0;
  std::vector<StreamId> busy_;
  std::map<StreamId, Micros> heard_at_;
};

TEST(FairWaits, OneKeysPrioritiesDelayNoOtherKey) {
  Rig rig;
  rig.keep_busy_for(16);
  const StreamId later = rig.begin(rig.random_generation(5, 1), kAna, {.priority = 1});
  const StreamId others = rig.begin(rig.random_generation(20, 1), kBob);
  rig.keep_busy_for(8);
  EXPECT_TRUE(rig.has_token(others));
  EXPECT_FALSE(rig.has_token(later));
}

TEST(FairWaits, AnUrgentPromptDoesNotWaitForALaterOnesSharedStart) {
  Rig rig;
  rig.keep_busy_for(16);
  const Generation shared = rig.random_generation(140, 1);
  rig.begin(shared, kAna, {.priority = 1});
  const StreamId urgent = rig.begin(shared, kAna, {.priority = -1});
  rig.keep_busy_for(8);
  EXPECT_TRUE(rig.has_token(urgent));
}

TEST(FairWaits, APromptDoesNotWaitLongForATeammatesThatIsAlwaysPassed) {
  Rig rig;
  rig.team = "both";
  rig.keep_busy_for(16);
  const Generation shared = rig.random_generation(140, 1);
  rig.begin(shared, kAna, {.priority = 1});
  const StreamId others = rig.begin(shared, kBob, {.priority = 1});
  for (const Micros began = rig.network.now();
       rig.network.now() < began + 20 * kSecond && !rig.has_token(others);)
    rig.keep_busy_for(1);
  EXPECT_TRUE(rig.has_token(others));
}

TEST(FairWaits, TheFollowersOfAPromptThatTheBudgetHoldsAreKeptAlive) {
  Rig rig;
  rig.tell_hub(Allowance{.rows_away = {0, 0, 0}});
  rig.network.run_for(kSecond);
  const Generation shared = rig.random_generation(300, 1);
  const std::array ids{rig.begin(shared, kAna, {.flex = true}), rig.begin(shared, kAna, {.flex = true})};
  rig.network.run_for(10 * kSecond);
  for (const StreamId& id : ids) {
    EXPECT_FALSE(rig.has_token(id));
    EXPECT_LT(rig.silence_of(id), 2 * kSecond);
  }
}

// The test speaks for a frozen runner, which has the prompt's pieces.
TEST(FairWaits, FollowersAreToldWhetherOtherHubsPiecesMove) {
  Rig rig;
  RunnerState state;
  PromptProgress told;
  rig.network.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<StepBatch>([&](const StepBatch& batch) { state.serials.push_back(batch.serial); });
    std::ignore = envelope.read(told);
  };
  rig.begin(rig.random_generation(300, 1), kAna);
  ASSERT_TRUE(rig.network.run_until([&] { return !state.serials.empty(); }));
  rig.network.pause(kWorker);
  for (const bool moves : {true, false}) {
    state.pieces_move = moves;
    for (int turn = 0; turn < 1000; ++turn) {
      rig.network.lane(Address::of(kWorker)).send(Address::of(kHub, kFirstHubLane), state);
      rig.network.run_for(10 * kMillisecond);
    }
    EXPECT_EQ(told.line_moves, moves);
  }
}

TEST(FairWaits, ScoredPromptsAreKeptAliveWhileASplitHeadScoresOthers) {
  Rig rig(/*splits_head=*/true);
  rig.network.set_delay({150 * kMillisecond, 0});
  StreamId last;
  for (int prompt = 0; prompt < 40; ++prompt) {
    Generation scored = rig.random_generation(100, 1);
    scored.extras = Extras{.top_logprobs = 1, .echo = true};
    last = rig.begin(scored, kAna);
  }
  rig.network.run_for(6 * kSecond);
  ASSERT_FALSE(rig.has_token(last));
  EXPECT_LT(rig.silence_of(last), 2 * kSecond);
}

TEST(FairWaits, OnlyTheOldestStreamsThatLackRoomAskForItAndAllGetIt) {
  Rig rig;
  rig.let_draws_take(20 * kMillisecond);
  rig.holdings(kWorker).cache_capacity_bytes = SpanCache::bytes_for(rig.config(), 0, 1, 505);
  rig.begin(rig.random_generation(5, 500), kBob);
  rig.network.run_for(kSecond);
  std::vector<StreamId> waiting(400);
  for (StreamId& id : waiting) id = rig.begin(rig.random_generation(5, 1), kAna);
  rig.network.run_for(4 * kSecond);
  rig.locates = 0;
  rig.network.run_for(kSecond);
  EXPECT_LT(rig.locates, waiting.size());
  for (const StreamId& id : waiting) {
    ASSERT_FALSE(rig.has_token(id));
    ASSERT_LT(rig.silence_of(id), 2 * kSecond);
  }
  const auto has_token = [&](const StreamId& id) { return rig.has_token(id); };
  EXPECT_TRUE(rig.network.run_until([&] { return std::ranges::all_of(waiting, has_token); }, 120 * kSecond));
}

}  // namespace
}  // namespace moehub
