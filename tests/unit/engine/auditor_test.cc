// A sample's way between nodes, and what its auditor concludes. The simulator has whole clusters.

#include "engine/audit/auditor.h"

#include <deque>
#include <set>

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "engine/audit/sample_tray.h"
#include "engine/audit/samples.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "protocol/convictions.h"
#include "protocol/experts.h"
#include "protocol/membership.h"
#include "support/sim_network.h"
#include "support/spoil_row.h"

namespace moehub {
namespace {

constexpr NodeId kCoordinator = 9;

ModelConfig model_with_wide_rows() {
  ModelConfig model = *find_preset("tiny");
  model.layers = model.full_attention_period = 1;
  model.query_heads = model.kv_heads = 8;
  model.head_size = 64;
  return model;
}

// Workers 1 and 2 hold the model's only layer, and 3 holds nothing. The fixture plays their coordinator.
class AuditorTest : public testing::Test, private Actor {
 protected:
  struct Worker final : Actor {
    Worker(AuditorTest& test, NodeId node)
        : lane(test.network_.lane(Address::of(node))),
          layout(test.layout_),
          context{test.source_.config(), layout, test.settings_, lane, lane, delays, {}, node, 0, 1, &tray} {
      if (node < 3) holdings.parts[0].weights = load_part(test.source_, test.layout_, 0).value();
      start(test);
      lane.add(*this);
    }

    void start(AuditorTest& test) {
      const auto open_model = [&test] {
        return std::shared_ptr<const TensorSource>(std::shared_ptr<void>(), &test.source_);
      };
      auditor = make_auditor(context, {holdings, nullptr, open_model});
    }
    void on_message(const Envelope& envelope) override {
      envelope.handle<Confession>(
          [&](const Confession& it) { it.rival == 0 ? is_guilty = true : is_disputed = true; });
      envelope.handle<AuditState>([&](const AuditState& it) { state = it; });
      auditor->on_message(envelope);
    }
    Micros poll() override { return auditor->poll(); }

    SimLane& lane;
    LinkDelays delays{lane, lane};
    Layout layout;
    Holdings holdings{layout};
    std::function<bool()> errs = [] { return false; };
    SampleTray tray{1, [this](SampleKind kind, uint32_t, size_t, const auto& output_of) {
                      if (kind == SampleKind::kLayer && errs()) spoil_row(kind, output_of(0), 0);
                    }};
    EngineContext context;
    std::unique_ptr<Actor> auditor;
    LayerSampling sampling{context};
    bool is_guilty = false;
    bool is_disputed = false;
    AuditState state;
  };

  AuditorTest() {
    for (NodeId node = 1; node <= 3; ++node) workers_.emplace_back(*this, node);
    hub_.add(*this);
  }

  Worker& worker(NodeId node) { return workers_[node - 1]; }

  // Worker 1 computes one row, ten times a second.
  void work_for(Micros time, uint32_t position = 5) {
    Worker& own = worker(1);
    for (const Micros end = network_.now() + time; network_.now() < end; network_.run_for(kSecond / 10)) {
      if (own.holdings.holds(0) && own.state.rivals.empty()) compute_a_row(own, position);
      for (Worker& it : workers_) network_.lane(Address::of(kCoordinator)).send(it.lane.self(), RollCall{});
    }
  }

  void compute_a_row(Worker& own, uint32_t position) {
    SpanCache cache(source_.config(), 0, 1, position + 1);
    Bytes hidden(hidden_bytes(source_.config()));
    head_.embed(++token_, hidden.data());
    Batch batch(source_.config(), nullptr);
    batch.add_rows(&cache, position, 1, hidden.data());
    own.sampling.begin(0);
    own.sampling.offer({SampleKind::kLayer, &cache, 0, position, 1});
    own.sampling.choose();
    own.sampling.before(batch, 0);
    batch.run_layers(own.holdings.parts[0].weights->layers, own.holdings.parts[0].weights->experts);
    own.sampling.after(batch, 0, 1);
  }

  std::set<NodeId> guilty() {
    std::set<NodeId> nodes;
    for (Worker& it : workers_) {
      if (it.is_guilty) nodes.insert(it.lane.self().node());
    }
    return nodes;
  }

  const SyntheticWeights source_{model_with_wide_rows()};
  const Layout layout_{LayoutKind::kSpans, {{0, 1}}, {}};
  const Settings settings_;
  const HeadWeights head_ = HeadWeights::load(source_).value();
  SimNetwork network_{1};
  SimLane& hub_ = network_.lane(Address::of(kCoordinator, kFirstHubLane));
  std::deque<Worker> workers_;
  HoldersListed list_{{{{1, 1, {0}}, {2, 2, {0}}}}, {{1, 1}, {2, 2}, {3, 3}}};
  bool passes_on_ = true;
  Token token_ = 0;

 private:
  void on_message(const Envelope& envelope) override {
    envelope.handle<AskHolders>([&](AskHolders) { hub_.send(envelope.from, list_); });
    envelope.handle<PassOn>([&](const PassOn& letter) {
      if (passes_on_) hub_.send(letter.to, PassedOn{envelope.from, letter.kind, letter.body});
    });
  }
  Micros poll() override { return kNever; }
};

TEST_F(AuditorTest, ANodeThatHoldsNothingSaysWhichOfTwoHoldersIsWrong) {
  worker(2).errs = [] { return true; };
  work_for(2 * kSecond);
  EXPECT_EQ(guilty(), std::set<NodeId>{2});
  EXPECT_FALSE(worker(1).is_disputed);
}

// The bad node, and which ways are cut.
class CutAuditorTest : public AuditorTest, public testing::WithParamInterface<std::tuple<NodeId, int>> {};

TEST_P(CutAuditorTest, ItIsFoundThroughAHub) {
  const auto [bad, ways] = GetParam();
  worker(bad).errs = [] { return true; };
  for (const NodeId other : {2, 3}) {
    if (ways & 1) network_.cut_one_way(1, other);
    if (ways & 2) network_.cut_one_way(other, 1);
  }
  work_for(10 * kSecond);
  EXPECT_EQ(guilty(), std::set{bad});
}

INSTANTIATE_TEST_SUITE_P(, CutAuditorTest, testing::Combine(testing::Values(1, 2), testing::Values(1, 2, 3)));

TEST_F(AuditorTest, ItSaysSoWhileNoSampleIsRepeated) {
  network_.cut(1, 2);
  passes_on_ = false;
  work_for(15 * kSecond);
  EXPECT_EQ(worker(1).state.unaudited, "");
  work_for(30 * kSecond);
  EXPECT_EQ(worker(1).state.unaudited, "a row");
  passes_on_ = true;
  work_for(15 * kSecond);
  EXPECT_EQ(worker(1).state.unaudited, "");
}

TEST_F(AuditorTest, AHolderOfAnotherModelOrLayoutDoesNotTestify) {
  worker(2).errs = [] { return true; };
  for (const bool has_another_model : {true, false}) {
    worker(2).context.model_fingerprint = has_another_model;
    worker(2).layout.in_step = !has_another_model;
    worker(2).start(*this);
    work_for(45 * kSecond);
    EXPECT_TRUE(guilty().empty());
    EXPECT_EQ(worker(1).state.unaudited, "a row");
  }
}

TEST_F(AuditorTest, ALongRowTravelsInPiecesThatHoldUpNoStep) {
  size_t largest = 0;
  network_.on_send = [&](Address, const Envelope& envelope) {
    largest = std::max(largest, envelope.body.size());
  };
  worker(1).errs = [] { return true; };
  work_for(2 * kSecond, 4000);
  EXPECT_EQ(guilty(), std::set<NodeId>{1});
  EXPECT_LT(largest, 1 << 20);
}

TEST_F(AuditorTest, APartsOnlyHolderRepeatsItsOwnSamples) {
  list_.roster.holders.pop_back();
  work_for(5 * kSecond);
  EXPECT_TRUE(guilty().empty());
  worker(1).errs = [count = 0]() mutable { return ++count % 3 == 0; };
  work_for(5 * kSecond);
  EXPECT_EQ(guilty(), std::set<NodeId>{1});
}

// journal/bugs/steady-fault-in-an-only-holder-is-not-found.md
TEST_F(AuditorTest, ASteadyFaultInAPartsOnlyHolderIsFound) {
  list_.roster.holders.pop_back();
  worker(1).errs = [] { return true; };
  work_for(60 * kSecond);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(guilty(), std::set<NodeId>{1}), "guilty");
}

TEST_F(AuditorTest, AHubCanHaveASampleTakenThatIsNotDueForLong) {
  work_for(kSecond);
  network_.run_for(kSecond);
  worker(1).tray.set_due(SampleKind::kLayer, network_.now() + 30 * kSecond);
  worker(1).errs = [] { return true; };
  work_for(8 * kSecond);
  EXPECT_TRUE(guilty().empty());
  hub_.send(Address::of(1), SampleNow{});
  work_for(kSecond);
  EXPECT_EQ(guilty(), std::set<NodeId>{1});
}

class StandoffTest : public AuditorTest {
 protected:
  StandoffTest() {
    list_.peers.pop_back();
    worker(2).errs = [] { return true; };
    work_for(5 * kSecond);
    EXPECT_TRUE(worker(1).is_disputed);
    work_for(600 * kSecond);
    EXPECT_TRUE(guilty().empty());
    EXPECT_EQ(worker(1).state.rivals, std::vector<NodeId>{2});
  }
};

TEST_F(StandoffTest, ItEndsWhenAThirdMachineComes) {
  list_.peers.push_back({3, 3});
  work_for(10 * kSecond);
  EXPECT_EQ(guilty(), std::set<NodeId>{2});
  EXPECT_TRUE(worker(1).state.rivals.empty());
}

TEST_F(StandoffTest, ItEndsWhenTheRivalStartsAgain) {
  worker(2).errs = [] { return false; };
  ++list_.peers[1].boot;
  work_for(10 * kSecond);
  EXPECT_TRUE(guilty().empty());
  EXPECT_TRUE(worker(1).state.rivals.empty());
}

TEST_F(AuditorTest, AnAccusedNodeCountsOnlyResultsThatItGave) {
  WorkRepeated given;
  network_.on_send = [&](Address, const Envelope& envelope) { envelope.read(given); };
  work_for(2 * kSecond);
  const uint64_t result = given.result.value();
  const auto accuse = [&](std::vector<Testimony> testimonies) {
    worker(1).lane.send(Address::of(2), Accusation{given.sample, "", std::move(testimonies)});
    network_.run_for(kSecond);
  };
  accuse({{2, 2, result + 1}, {2, 2, result}, {1, 1, result}, {3, 3, result}});
  EXPECT_TRUE(worker(2).holdings.holds(0));
  accuse({{2, 2, result}, {1, 1, result + 1}, {3, 3, result + 1}});
  EXPECT_FALSE(worker(2).holdings.holds(0));
}

}  // namespace
}  // namespace moehub
