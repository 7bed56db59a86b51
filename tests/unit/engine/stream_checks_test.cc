// What becomes of running streams after a conviction. The simulator has the machines that miscompute.

#include "engine/audit/stream_checks.h"

#include <gtest/gtest-spi.h>

#include "base/probe.h"
#include "protocol/audits.h"
#include "protocol/convictions.h"
#include "support/value_or_call.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr StreamId kId{1, 1};
constexpr NodeId kHub = EngineCluster::kHub;
constexpr NodeId kOtherHub = EngineCluster::kOtherHub;

// Plays the hub.
class StreamChecksTest : public testing::Test {
 protected:
  StreamChecksTest() {
    checks_.open({.id = kId, .driver = 7, .generation = generation_, .tokens = std::vector<Token>(10)});
  }

  // Of the computation that is under way. If the stream is not settled, the next is then under way.
  bool goes_on_after(const CheckOutcome& outcome) {
    if (checks_.judge(stream_, outcome, lane_.now())) return true;
    std::optional<StreamChecks::Computation> next;
    while (!is_ended() && !(next = checks_.take_due(lane_.now()))) network_.run_for(kSecond / 10);
    if (next) {
      EXPECT_TRUE(eras_.insert(next->era).second);
      EXPECT_EQ(next->from, outcome.differs ? outcome.index : 0);
    }
    return false;
  }
  bool is_ended() const { return control_.made.contains(kId); }

  SimNetwork network_;
  SimLane& lane_ = network_.lane(Address::of(1, kFirstHubLane));
  FakeControl control_{network_.lane(Address::of(1))};
  LinkDelays delays_{lane_, lane_};
  const ModelConfig model_ = *find_preset("tiny");
  const Layout layout_ = EngineCluster::spans_layout();
  const Settings settings_;
  const EngineContext context_{model_, layout_, settings_, lane_, lane_, delays_};
  const Generation generation_{.prompt = {1}, .max_tokens = 20};
  const HubStream stream_{
      .id = kId, .answer = {nullptr, model_, generation_}, .layout = AnswerLayout(generation_)};
  const HubStreams streams_;
  StreamChecks checks_{context_, streams_};
  std::set<uint64_t> eras_{0};
};

TEST_F(StreamChecksTest, OneComputationThatBearsItOutIsEnough) {
  EXPECT_TRUE(goes_on_after({false, 9, 5, 1}));
}

TEST_F(StreamChecksTest, AfterADifferenceOnlyTwoEqualOutcomesSettleIt) {
  // Any error tends to give the same runner-up at the same near tie, or the saved token by luck.
  for (uint64_t digest = 0; digest < 20; ++digest) {
    EXPECT_FALSE(goes_on_after({true, 3, 4, digest}));
    EXPECT_FALSE(goes_on_after({false, 9, 5, digest}));
  }
  EXPECT_FALSE(goes_on_after({true, 3, 4, 20}));
  EXPECT_FALSE(goes_on_after({false, 9, 5, 0})) << "it took the first three tokens as they were";
  EXPECT_FALSE(is_ended());
  EXPECT_TRUE(goes_on_after({false, 9, 5, 0}));
}

TEST_F(StreamChecksTest, ARepeatedDifferenceEndsItOnceAuditsHaveHadTime) {
  for (int computations = 0; computations < 10 && !is_ended(); ++computations)
    EXPECT_FALSE(goes_on_after({true, 3, 4, 1}));
  ASSERT_TRUE(is_ended());
  EXPECT_EQ(control_.made[kId].front().finish, Finish::kDiverged);
  EXPECT_GE(network_.now(), 8 * kSecond);
}

class CheckedStreamTest : public testing::Test {
 protected:
  static constexpr uint32_t kPrompt = 30;
  static constexpr uint32_t kSaved = 20;

  CheckedStreamTest() { begin(cluster_.random_generation(kPrompt, 300), kSaved); }

  void begin(const Generation& generation, uint32_t words) {
    order_ = {.id = cluster_.start(generation), .driver = 100, .generation = generation};
    EXPECT_TRUE(cluster_.network.run_until([&] { return made().size() >= words; }, 60 * kSecond));
    for (uint32_t index = 0; index < words; ++index) order_.tokens.push_back(made()[index].token);
    last_tokens_ = order_.tokens;
    order_.created_wall = SimNetwork::kWallAtStart;
    tell(kHub, StopStream{order_.id});
    cluster_.network.run_for(kSecond);
    made().clear();
  }

  void tell(NodeId hub, const auto& message) {
    cluster_.network.lane(Address::of(hub)).send(Address::of(hub, kFirstHubLane), message);
  }
  void convict(uint64_t count, Micros heard_wall = SimNetwork::kWallAtStart) {
    Convictions convictions;
    for (uint64_t boot = 1; boot <= count; ++boot)
      convictions.all.push_back({.boot = boot, .heard_wall = heard_wall, .is_dated = true});
    for (const NodeId hub : {kHub, kOtherHub}) tell(hub, convictions);
  }
  void start_again(NodeId hub = kHub) {
    ++order_.driver;
    if (std::exchange(last_tokens_, order_.tokens) != order_.tokens) cluster_.forget_hidden_states();
    made(hub).clear();
    tell(hub, order_);
  }
  std::vector<TokenMade>& made(NodeId hub = kHub) { return cluster_.control(hub).made[order_.id]; }
  TokenMade await_token(NodeId hub = kHub) {
    return cluster_.network.run_until([&] { return !made(hub).empty(); }, 60 * kSecond) ? made(hub).front()
                                                                                        : TokenMade{};
  }

  // As the control lanes do. Notes the earliest position that is computed.
  void relay_reports() {
    cluster_.network.on_send = [this](Address to, const Envelope& envelope) {
      envelope.handle<StepBatch>(
          [&](const StepBatch& batch) { earliest_ = std::min(earliest_, batch.steps[0].position); });
      envelope.handle<TokensChecked>([&](const TokensChecked& checked) {
        if (to.lane() == kControlLane)
          cluster_.network.after(0, [=, this] { tell(to.node() == kHub ? kOtherHub : kHub, checked); });
      });
    };
  }

  uint32_t earliest_ = UINT32_MAX;
  EngineCluster cluster_{EngineCluster::spans_layout(), 4, 2};
  StartStream order_;
  std::vector<Token> last_tokens_;
};

TEST_F(CheckedStreamTest, AWrongOneKeepsItsReadersWaitingAndThenEnds) {
  Micros heard_at = cluster_.network.now();
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.kind != StreamsInLine::kKind) return;
    EXPECT_LT(cluster_.network.now() - std::exchange(heard_at, cluster_.network.now()), 5 * kSecond);
  };
  convict(1);
  order_.tokens[9] ^= 1;
  start_again();
  EXPECT_EQ(await_token().finish, Finish::kDiverged);
  EXPECT_LT(cluster_.network.now() - heard_at, 5 * kSecond);
}

TEST_F(CheckedStreamTest, ItIsOneReplayAndMissesNoToken) {
  constexpr uint32_t kLong = 280;
  Generation generation = cluster_.random_generation(kPrompt, 300);
  generation.extras = Extras{.frequency_penalty = 1 << 12};
  begin(generation, kLong);
  uint32_t batches = 0;
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    batches += envelope.kind == BatchDone::kKind;
  };
  convict(1);
  start_again();
  EXPECT_EQ(await_token().index, kLong);
  EXPECT_LT(batches, kLong / 10);
  for (const uint32_t wrong : {0U, 1U, 97U, 98U, 99U, kLong - 1}) {
    convict(2 + wrong);
    cluster_.network.run_for(kSecond);
    order_.tokens[wrong] ^= 1;
    start_again();
    EXPECT_EQ(await_token().finish, Finish::kDiverged) << wrong;
    order_.tokens[wrong] ^= 1;
  }
}

TEST_F(CheckedStreamTest, OneWithAGrammarIsCheckedToo) {
  constexpr uint32_t kLong = 100;
  const Tokenizer& tokenizer = *Tokenizer::synthetic();
  const std::string schema = R"({"type": "array", "items": {"type": "boolean"}, "minItems": 100})";
  const Demands demands{.text = Demands::Schema{"schema", jinja::from_json(schema)}};
  Generation generation = cluster_.random_generation(kPrompt, 300);
  generation.extras = {.grammar =
                           *answer_grammar(demands, {}, tokenizer, {.eos_token = tokenizer.eos_token()})};
  begin(generation, kLong);
  uint32_t batches = 0;
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    batches += envelope.kind == BatchDone::kKind;
  };
  convict(1);
  start_again();
  EXPECT_EQ(await_token().index, kLong);
  // journal/bugs/check-takes-as-long-as-the-stream.md
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(batches, kLong / 10), "batches");

  convict(2);
  cluster_.network.run_for(kSecond);
  order_.tokens[kLong / 2] ^= 1;
  start_again();
  EXPECT_EQ(await_token().finish, Finish::kDiverged);
}

TEST_F(CheckedStreamTest, AnyWrongWordOfItsLogprobsEndsIt) {
  constexpr uint32_t kEntryWords = 4;
  convict(1);
  std::minstd_rand random(1);
  for (uint32_t trial = 0; trial < 24; ++trial) {
    Generation generation = cluster_.random_generation(kPrompt, 300);
    generation.extras = Extras{.top_logprobs = 1, .echo = trial % 2 == 0};
    // It may have stopped within its prompt, or within an entry.
    const uint32_t words = 1 + random() % (kEntryWords * (kPrompt + kSaved));
    begin(generation, words);
    const bool is_wrong = trial % 3 != 0;
    const uint32_t word = trial % 3 == 1 ? words - 1 : random() % words;
    order_.tokens[word] ^= is_wrong;
    start_again();
    const TokenMade next = await_token();
    EXPECT_EQ(next.finish, is_wrong ? Finish::kDiverged : Finish::kNone) << word << " of " << words;
    EXPECT_TRUE(is_wrong || next.index == words);
    tell(kHub, StopStream{order_.id});
  }
}

TEST_F(CheckedStreamTest, EachFurtherComputationIsAudited) {
  int hurries = 0;
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    hurries += envelope.kind == SampleNow::kKind;
  };
  convict(1);
  order_.tokens[9] ^= 1;
  start_again();
  EXPECT_EQ(await_token().finish, Finish::kDiverged);
  EXPECT_GE(hurries, 4);
}

TEST_F(CheckedStreamTest, AGuiltyHubMakesNoFurtherToken) {
  start_again();
  EXPECT_EQ(await_token().index, kSaved);
  tell(kHub, Confession{"a token's draw"});
  cluster_.network.run_for(kSecond / 100);
  convict(1);
  start_again();
  cluster_.network.run_for(10 * kSecond);
  EXPECT_TRUE(made().empty());
}

TEST_F(CheckedStreamTest, AnotherConvictionVoidsWhatItsComputationsHaveShown) {
  convict(1);
  order_.tokens[9] ^= 1;
  start_again();
  cluster_.network.run_for(5 * kSecond);
  convict(2);
  cluster_.network.run_for(60 * kSecond);
  EXPECT_EQ(cluster_.control().superseded, 1);
  EXPECT_TRUE(made().empty());
}

TEST_F(CheckedStreamTest, ALaterOneIsCheckedOnceSomeCoordinatorProvesToHaveHeardLate) {
  convict(1);
  order_.created_wall += 3600 * kSecond;
  order_.tokens[9] ^= 1;
  cluster_.control().saves = false;
  start_again();
  EXPECT_EQ(await_token().index, kSaved);
  convict(1, order_.created_wall);
  ASSERT_TRUE(cluster_.network.run_until([&] { return cluster_.control().superseded == 1; }));
  start_again();
  EXPECT_EQ(await_token().finish, Finish::kDiverged);
}

TEST_F(CheckedStreamTest, ARightOneIsCheckedOnlyOnce) {
  relay_reports();
  cluster_.control().saves = false;
  convict(1);
  start_again();
  EXPECT_EQ(await_token().index, kSaved);
  cluster_.network.run_for(kSecond);
  earliest_ = UINT32_MAX;
  start_again(kOtherHub);
  EXPECT_EQ(await_token(kOtherHub).index, kSaved);
  EXPECT_GE(earliest_, kPrompt);
}

TEST_F(CheckedStreamTest, ARightOneGoesOnThoughItIsRestartedMoreOftenThanItsCheckTakes) {
  constexpr uint32_t kLong = 4000;
  begin(cluster_.random_generation(kPrompt, 2 * kLong), kLong);
  relay_reports();
  cluster_.network.set_delay({.least = 100 * kMillisecond});
  convict(1);
  const Micros began = cluster_.network.now();
  start_again();
  ASSERT_EQ(await_token().index, kLong);
  const Micros whole_check = cluster_.network.now() - began;
  made().clear();
  tell(kHub, StopStream{order_.id});
  cluster_.network.run_for(kSecond);

  convict(2);
  made().clear();
  for (int turn = 0; turn < 10 && made().empty() && made(kOtherHub).empty(); ++turn) {
    tell(turn % 2 == 0 ? kOtherHub : kHub, StopStream{order_.id});
    start_again(turn % 2 == 0 ? kHub : kOtherHub);
    cluster_.network.run_for(whole_check * 2 / 3);
  }
  made().insert(made().end(), made(kOtherHub).begin(), made(kOtherHub).end());
  ASSERT_FALSE(made().empty());
  EXPECT_EQ(made().front().index, kLong);
}

TEST_F(CheckedStreamTest, ACheckVouchesForNoOtherTokensAndNoLaterEra) {
  relay_reports();
  cluster_.control().saves = false;
  convict(1);
  start_again();
  cluster_.network.run_for(kSecond);
  order_.tokens[9] ^= 1;
  start_again(kOtherHub);
  EXPECT_EQ(await_token(kOtherHub).finish, Finish::kDiverged);

  order_.tokens[9] ^= 1;
  start_again();
  cluster_.network.run_for(kSecond);
  convict(2);
  const uint64_t checked_before = probe_counts()["audit.token_checked"];
  start_again(kOtherHub);
  EXPECT_EQ(await_token(kOtherHub).index, kSaved);
  EXPECT_EQ(probe_counts()["audit.token_checked"] - checked_before, kSaved);
}

TEST_F(CheckedStreamTest, AWrongOneEndsThoughItsDriverKeepsChanging) {
  relay_reports();
  convict(1);
  order_.tokens[9] ^= 1;
  for (int turn = 0; turn < 4 && made().empty() && made(kOtherHub).empty(); ++turn) {
    tell(turn % 2 == 0 ? kOtherHub : kHub, StopStream{order_.id});
    start_again(turn % 2 == 0 ? kHub : kOtherHub);
    cluster_.network.run_for(3 * kSecond);
  }
  made().insert(made().end(), made(kOtherHub).begin(), made(kOtherHub).end());
  ASSERT_FALSE(made().empty());
  EXPECT_EQ(made().front().finish, Finish::kDiverged);
}

}  // namespace
}  // namespace moehub
