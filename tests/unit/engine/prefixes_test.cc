// Who shares a prefix, how long it stays, and whether what is said of its use is true.

#include "engine/cache/prefix_store.h"
#include "engine/hub/prefix_keys.h"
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

TEST_F(Prefixes, NoSaltCanStandForAnotherScopeAndItsFirstBlock) {
  const PrefixKey victim = first_prefix_key(1, "");
  std::vector<PrefixKey> keys;
  extend_prefix_keys(victim, document_.prompt, keys);
  Bytes block;
  wire::encode(victim, block);
  wire::encode(std::span(document_.prompt).first(kPrefixBlock), block);
  // An owner and a salt whose bytes are those that the victim's first block hashes, but for the salt's
  // length.
  OwnerId owner = 0;
  std::memcpy(&owner, block.data(), sizeof owner);
  const std::string salt(block.begin() + sizeof owner + sizeof(uint32_t), block.end());
  EXPECT_NE(first_prefix_key(owner, salt), keys[0]);
  EXPECT_NE(first_prefix_key(1, std::string(1, '\0')), victim);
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
    // A quarter of this is too little for any prefix.
    for (NodeId worker = kWorker; worker < kWorker + 10; ++worker)
      cluster_.holdings(worker).cache_capacity_bytes =
          CacheRows::bytes_for(cluster_.config(), {3, 5}, kPrompt + 5);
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

// What a later prompt can copy of a prefix whose first stream went on with rows of `later_byte`.
Bytes rows_left_after_five_minutes(const ModelConfig& config, uint32_t length, uint8_t later_byte) {
  constexpr uint32_t kLater = 100;
  CacheRows rows(config, {0, config.layers}, length + kLater);
  const size_t row_bytes = rows.row_bytes(true);
  EXPECT_TRUE(rows.import_block({0, length, true}, Bytes(length * row_bytes, 1)));
  EXPECT_TRUE(rows.import_block({length, length + kLater, true}, Bytes(kLater * row_bytes, later_byte)));
  SpanCache* storage = rows.prepare_to_write(0);
  const RoomPromises promises;
  PrefixStore store(promises);
  store.add(0, {{}, length}, std::move(rows), 0);
  store.find(0, {}, 200 * kSecond);
  store.forget_before(kSecond);
  const CacheRows* kept = store.find(0, {}, 0);
  EXPECT_TRUE(kept != nullptr && kept->can_step(length));
  Bytes all;
  if (kept != nullptr) storage->export_rows(0, length + kLater, true, all);
  return all;
}

TEST(PrefixStore, APrefixThatStaysKeepsNothingOfHowItsFirstStreamWentOn) {
  ModelConfig without_windows = *find_preset("tiny");
  without_windows.full_attention_period = 1;
  for (const ModelConfig& config : {*find_preset("tiny"), without_windows}) {
    for (const uint32_t length : {128, 1024}) {
      EXPECT_TRUE(rows_left_after_five_minutes(config, length, 2) ==
                  rows_left_after_five_minutes(config, length, 3));
    }
  }
}

}  // namespace
}  // namespace moehub
