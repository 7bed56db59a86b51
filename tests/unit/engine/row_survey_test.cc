// What a hub tells another group's keeper about the rows that its runners have.

#include "protocol/block_names.h"
#include "protocol/row_search.h"
#include "unit/engine/engine_cluster.h"

namespace moehub {
namespace {

constexpr NodeId kAsked = EngineCluster::kOtherHub;

class RowSurveys : public testing::TestWithParam<Layout> {
 protected:
  uint32_t blocks_held(const Generation& generation, OwnerId owner = 0) {
    std::optional<uint32_t> blocks;
    cluster_.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<RowsHeld>([&](const RowsHeld& answer) { blocks = answer.blocks; });
    };
    cluster_.network.lane(Address::of(kAsked))
        .send(Address::of(kAsked, kFirstHubLane),
              AskRows{{kAsked, ++serial_}, reusable_blocks(0, {owner}, generation)});
    EXPECT_TRUE(cluster_.network.run_until([&] { return blocks.has_value(); }, kSecond / 4));
    cluster_.network.on_send = nullptr;
    return blocks.value_or(0);
  }

  EngineCluster cluster_{GetParam(), 6, 3};
  const Generation document_ = cluster_.random_generation(30 * kBlockRows + 5, 3);
  uint64_t serial_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Engine, RowSurveys,
                         testing::Values(EngineCluster::spans_layout(), EngineCluster::per_layer_layout(),
                                         EngineCluster::mixed_layout()));

TEST_P(RowSurveys, CountKeptBlocksOfTheSameKeyOnly) {
  EXPECT_EQ(blocks_held(document_), 0);
  cluster_.start(document_);
  cluster_.expect_reference_answers();
  EXPECT_EQ(blocks_held(document_), 30);
  EXPECT_EQ(blocks_held(document_, 7), 0);
}

TEST_P(RowSurveys, CountWhatAnEarlierRequestIsAboutToCompute) {
  cluster_.saving_takes = kSecond;
  cluster_.request(document_);
  ASSERT_TRUE(cluster_.network.run_until([&] { return cluster_.started() == 1; }));
  EXPECT_EQ(blocks_held(document_), 30);
}

TEST_P(RowSurveys, DoWithoutAFrozenRunner) {
  cluster_.start(document_);
  cluster_.expect_reference_answers();
  Generation longer = document_;
  longer.prompt.resize(31 * kBlockRows + 5);
  cluster_.network.pause(GetParam().kind == LayoutKind::kPerLayer ? EngineCluster::kHub
                                                                  : EngineCluster::kFirstWorker);
  EXPECT_EQ(blocks_held(longer), 30);
}

}  // namespace
}  // namespace moehub
