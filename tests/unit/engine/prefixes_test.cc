// Who shares a prefix, how long it stays, and whether what is said of its use is true.

#include "protocol/block_names.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kHub = EngineCluster::kHub;
constexpr NodeId kWorker = EngineCluster::kFirstWorker;
constexpr uint32_t kPrompt = 1000;
constexpr uint32_t kKept = 896;

class Prefixes : public testing::Test {
 protected:
  // With five holders of each span, some are on no route of a stream.
  explicit Prefixes(uint32_t holders = 5) : cluster_(EngineCluster::spans_layout(), 2 * holders, holders) {}

  // Answers it, and returns its `cached_tokens`, which must be what was not computed.
  uint32_t ask(const Generation& generation, OwnerId owner = 0, const std::string& salt = {},
               NodeId hub = kHub) {
    const HubReport before = cluster_.control(hub).report;
    const StreamId id = cluster_.request(generation, hub, owner, salt);
    EXPECT_TRUE(cluster_.network.run_until([&] { return cluster_.control(hub).made.contains(id); }));
    cluster_.network.run_for(kSecond);
    const HubReport& after = cluster_.control(hub).report;
    const uint32_t cached = cluster_.cached_tokens.at(id);
    EXPECT_EQ(after.reused_prompt_tokens - before.reused_prompt_tokens, cached);
    EXPECT_EQ(after.prompt_tokens - before.prompt_tokens, generation.prompt.size() - cached);
    return cached;
  }

  EngineCluster cluster_;
  const Generation document_ = cluster_.random_generation(kPrompt, 5);
};

TEST_F(Prefixes, AreSharedOnlyWithinAnOwnerAndASalt) {
  const std::vector<std::pair<OwnerId, std::string>> scopes{{1, ""}, {1, "a"}, {1, "b"}, {2, ""}, {2, "a"}};
  for (const auto& [owner, salt] : scopes) EXPECT_EQ(ask(document_, owner, salt), 0) << owner << salt;
  for (const auto& [owner, salt] : scopes) EXPECT_EQ(ask(document_, owner, salt), kKept) << owner << salt;
  cluster_.expect_reference_answers();
}

TEST_F(Prefixes, AreFoundByEveryHubAndTrack) {
  ask(document_);
  for (int others = 0; others < 6; ++others) {
    EXPECT_EQ(ask(document_, 0, "", EngineCluster::kOtherHub), kKept);
    cluster_.start(cluster_.random_generation(1, 1), 0, EngineCluster::kOtherHub);
    cluster_.network.run_for(kSecond);
  }
}

TEST_F(Prefixes, EveryModelScopeAndEarlierTokenGivesOtherNames) {
  std::set<BlockName> names;
  const auto add = [&](uint64_t model, const SharingScope& scope, Token first = 0) {
    std::vector<Token> tokens(2 * kBlockRows);
    tokens[0] = first;
    BlockNames made(model, scope);
    made.extend(tokens);
    return names.insert(made.all()[0]).second && names.insert(made.all()[1]).second;
  };
  EXPECT_TRUE(add(1, {1}) && add(2, {1}) && add(1, {2}) && add(1, {1}, 5));
  EXPECT_TRUE(add(1, {1, "", std::string(1, '\0')}) && add(1, {1, "", "ab"}) && add(1, {1, "a", "b"}) &&
              add(1, {1, "ab"}));
  // An owner whose bytes are those of a team's name and its length.
  EXPECT_TRUE(add(1, {1, "abcd"}) && add(1, {0x64636261'00000004}));
  EXPECT_FALSE(add(1, {2, "ab"}));
}

// A mirror would be given a new copy at each use.
class UnmirroredPrefixes : public Prefixes {
 protected:
  UnmirroredPrefixes() : Prefixes(1) {}
};

TEST_F(UnmirroredPrefixes, OneInUseStaysAndThenGoesWithinFiveMinutes) {
  ask(document_);
  for (int minute = 1; minute < 10; ++minute) {
    cluster_.network.run_for(60 * kSecond);
    EXPECT_EQ(ask(document_), kKept) << minute;
  }
  cluster_.network.run_for(245 * kSecond);
  EXPECT_EQ(ask(document_), 0);
  cluster_.expect_reference_answers();
}

TEST_F(Prefixes, OneThatIsHeldOutlastsStreamsThatFillTheCaches) {
  ask(document_);
  cluster_.while_saving = [&](StartStream&) {
    // It leaves nothing for blocks that are only kept.
    for (NodeId worker = kWorker; worker < kWorker + 10; ++worker)
      cluster_.holdings(worker).cache_capacity_bytes =
          SpanCache::bytes_for(cluster_.config(), 3, 5, kPrompt + 5);
  };
  EXPECT_EQ(ask(document_), kKept);
  cluster_.expect_reference_answers();
}

TEST_F(Prefixes, TheCountsOfRequestsThatOverlapAddUpToWhatWasReused) {
  cluster_.saving_takes = 20 * kMillisecond;
  for (int request = 0; request < 40; ++request) {
    cluster_.request(document_);
    cluster_.network.run_for(2 * kMillisecond);
  }
  cluster_.network.run_for(kSecond);
  cluster_.expect_reference_answers();
  uint64_t cached = 0;
  for (const auto& [id, count] : cluster_.cached_tokens) cached += count;
  EXPECT_GT(cached, 0);
  EXPECT_EQ(cluster_.control().report.reused_prompt_tokens, cached);
}

TEST_F(Prefixes, AFrozenOrDeadHolderHoldsUpNoRequest) {
  for (NodeId worker = kWorker; worker < kWorker + 3; ++worker) {
    ask(document_);
    worker == kWorker ? cluster_.network.pause(worker) : cluster_.kill(worker);
    const StreamId id = cluster_.request(document_);
    EXPECT_TRUE(cluster_.network.run_until([&] { return cluster_.control().made.contains(id); }, kSecond));
    cluster_.network.run_for(kSecond);
  }
  cluster_.expect_reference_answers();
}

TEST_F(Prefixes, TheAttemptThatIsSavedNeedNotBeTheOneThatGotTheRoom) {
  ask(document_);
  for (const uint32_t length : {kKept - 200, kPrompt + 200}) {
    cluster_.while_saving = [&](StartStream& start) { start.generation.prompt.resize(length, 7); };
    cluster_.request(document_);
    cluster_.network.run_for(kSecond);
    cluster_.expect_reference_answers();
  }
  for (NodeId worker = kWorker; worker < kWorker + 10; ++worker)
    EXPECT_EQ(cluster_.holdings(worker).cache_leased_bytes, 0);
}

// A runner that falls silent makes the hub give up the pieces on their way, which are computed all the same.
TEST_F(Prefixes, APromptsPositionsAreAllCountedThoughTheAnswersToItsPiecesAreLost) {
  const Generation generation = cluster_.random_generation(1792, 3);
  int pieces = 0;
  cluster_.network.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.kind != BatchDone::kKind || ++pieces != 5) return;
    const NodeId last = envelope.from.node();
    cluster_.network.cut_one_way(last, kHub);
    cluster_.network.after(100 * kMillisecond, [&, last] {
      cluster_.network.reset_links(last, kHub);
      cluster_.network.heal();
    });
  };
  cluster_.start(generation);
  cluster_.expect_reference_answers();
  EXPECT_EQ(cluster_.control().report.prompt_tokens, 1792);
}

}  // namespace
}  // namespace moehub
