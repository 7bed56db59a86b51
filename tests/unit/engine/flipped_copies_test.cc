// Cache rows in which a bit flips on their way to another runner or to the disk, or back.

#include <gmock/gmock.h>

#include "engine_cluster.h"
#include "plan/planner.h"
#include "protocol/crews.h"
#include "support/flip_reports.h"
#include "unit/engine/desk_rig.h"

namespace moehub {
namespace {

using testing::HasSubstr;

// The top bit of a key or value, which hardly ever leaves a hidden state as it was.
void flip_in(ByteView rows, std::mt19937_64& random) {
  const HeadShape shape = head_shape(*find_preset("tiny"));
  const size_t row = random() % (rows.size() / shape.row_bytes());
  const_cast<uint8_t&>(rows[row * shape.row_bytes() + random() % (size_t{2} * shape.size)]) ^= 0x80;
}

TEST(FlippedMessages, AMirrorRefusesTheRowsAndIsCaughtUp) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    FlipReports reports;
    EngineCluster cluster(EngineCluster::spans_layout(), 4, 2, seed);
    std::mt19937_64 random(seed);
    std::set<NodeId> primaries;
    uint32_t flips = 0;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      envelope.handle<MirrorRows>([&](const MirrorRows& message) {
        if (message.rows.empty() || flips == 6) return;
        flip_in(message.rows, random);
        primaries.insert(envelope.from.node());
        ++flips;
      });
    };
    cluster.start_many(3, 200, 120);
    ASSERT_TRUE(cluster.run_to_token(100));
    ASSERT_EQ(flips, 6);
    cluster.kill(*primaries.begin());
    cluster.expect_reference_answers();
    EXPECT_EQ(cluster.control().report.replays, 0);
    EXPECT_EQ(reports.take(), "");
  }
}

TEST(FlippedMessages, ACrewGivesUpTheSlice) {
  ModelConfig model = *find_preset("tiny");
  model.kv_heads = 2;
  Layout layout = make_layout({LayoutKind::kMixed, 1, 3}, model);
  layout.in_step = true;
  for (uint32_t seed = 1; seed <= 6; ++seed) {
    FlipReports reports;
    EngineCluster cluster(layout, 6, 2, seed, model);
    cluster.give_every_worker(0);
    cluster.start_many(12, 2, 30);
    ASSERT_TRUE(cluster.run_to_token(2));
    std::mt19937_64 random(seed);
    uint32_t messages = 0;
    uint32_t given_up = 0;
    cluster.network.on_send = [&](Address, const Envelope& envelope) {
      given_up += envelope.kind == SliceGivenUp::kKind;
      envelope.handle<SliceRows>([&](const SliceRows& message) {
        // The rows end just before the parity and its flag.
        if (++messages == 7 * seed)
          flip_in(envelope.body.last(message.rows.size() + 2).first(message.rows.size()), random);
      });
    };
    cluster.start(cluster.random_generation(300, 3));
    cluster.expect_reference_answers();
    EXPECT_GT(given_up, 0);
    EXPECT_EQ(reports.take(), "");
  }
}

class FlippedBlocks : public DeskRig {
 protected:
  // As a primary's step would, but with the parity that `rows` had.
  void keep(const CachePtr& cache, SealedRows rows) {
    const Hop hop{.mirrors = {Address::of(2)}};
    desk_->keep_rows(cache, {.route = {hop}}, {}, 0, rows, lane_.now());
    desk_->poll(lane_.now());
  }

  FlipReports reports_;
  std::mt19937_64 random_{1};
};

TEST_F(FlippedBlocks, APrimaryReportsAFlipInRowsThatWaitForAMirror) {
  const CachePtr cache = compute("a");
  const Bytes bytes(2 * shape_.row_bytes(true), 1);
  const SealedRows rows = seal(bytes);
  keep(cache, rows);
  EXPECT_EQ(reports_.take(), "");
  flip_in(rows.bytes, random_);
  keep(cache, rows);
  EXPECT_THAT(reports_.take(), HasSubstr("mirror"));
}

TEST_F(FlippedBlocks, AMirrorRefusesRowsThatComeWithNoParity) {
  const Step step = first_step("a");
  const Bytes rows(shape_.row_bytes(true), 1);
  deliver(MirrorRows{{{.name = step.name(),
                       .stamp = step.stamp,
                       .capacity = step.capacity,
                       .block = {0, 1, true},
                       .bytes = static_cast<uint32_t>(rows.size()),
                       .outline = step.outline}},
                     rows});
  EXPECT_EQ(desk_->open(step, 0)->rows().length(), 0);
  EXPECT_EQ(reports_.take(), "");
}

TEST_F(FlippedBlocks, AFlippedPageIsReportedBeforeItIsWritten) {
  const CachePtr cache = compute("aaaa");
  const PageSetPtr pages = cache->lease().blocks()[3]->halves[kFullLayers].pages;
  pages->pages()[0][pages->bytes() / pages->pages().size() - 1] ^= 1;
  std::string place;
  disk_.meanwhile = [&](ByteView contents) {
    if (std::ranges::count(contents, 'a' ^ 1) > 0 && place.empty()) place = reports_.take();
  };
  deliver(Release{cache->name(), cache->newest()});
  run_for(10 * kSecond);
  EXPECT_THAT(place, HasSubstr("disk"));
}

TEST_F(FlippedBlocks, AFlipAfterTheCheckFailsTheChecksum) {
  for (const bool is_flipped : {false, true}) {
    const std::string text = is_flipped ? "ffff" : "aaaa";
    disk_.meanwhile = [&](ByteView contents) {
      if (is_flipped && !contents.empty()) flip_in(contents.subspan(8), random_);
    };
    finish(text);
    run_for(10 * kSecond);
    restart();
    run_for(10 * kSecond);
    const CachePtr cache = begin_restore(text);
    run_for(kSecond);
    ASSERT_EQ(cache->rows().length(), is_flipped ? 0 : 4 * kBlockRows);
    Bytes exported;
    cache->rows().export_block({0, cache->rows().length()}, exported);
    EXPECT_EQ(reports_.take(), "");
  }
}

TEST_F(FlippedBlocks, AFlipInTheOutputsThatAPromptKeepsIsReportedWhenTheyAreUsed) {
  Step step = first_step("a");
  step.count = 8;
  const CachePtr cache = desk_->open(step, 0);
  Bytes hidden(step.count);
  const auto take_step = [&](uint32_t position) {
    step.position = position;
    cache->begin_step();
    if (cache->prepare_step(step, hidden) == 0) {
      std::ranges::generate(hidden, std::ref(random_));
      cache->lend(position + step.count);
      cache->note_result(position + step.count, hidden, 1, 2 * step.count);
    }
    cache->end_step();
  };
  for (uint32_t position = 0; position <= 80; position += step.count) take_step(position);
  take_step(80);
  EXPECT_EQ(reports_.take(), "");
  const_cast<uint8_t&>(cache->outputs().bytes.back()) ^= 1;
  take_step(80);
  EXPECT_THAT(reports_.take(), HasSubstr("outputs"));
}

// A checksum, and for each layer the exponents, the keys plus 128, and the values.
TEST_F(FlippedBlocks, ASlotOnDiskHasNoParities) {
  finish("aaaa");
  run_for(10 * kSecond);
  Bytes slot(kBlockRows, 0);
  slot.insert(slot.end(), size_t{kBlockRows} * 16, 'a' + 128);
  slot.insert(slot.end(), size_t{kBlockRows} * 16, 'a');
  ASSERT_EQ(shape_.layers[kFullLayers], 1);
  const Bytes& file = disk_.files.at("layers-0-7-full.rows");
  ASSERT_EQ(file.size(), 4 * (8 + slot.size()));
  EXPECT_TRUE(std::ranges::equal(ByteView(file).last(slot.size()), slot));
}

}  // namespace
}  // namespace moehub
