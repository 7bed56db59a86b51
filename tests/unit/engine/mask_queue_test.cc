#include "engine/hub/mask_queue.h"

#include <gtest/gtest.h>

#include "text/grammar/answer_grammar.h"
#include "text/jinja/conversions.h"

namespace moehub {
namespace {

struct SetClock final : Clock {
  Micros now() const override { return time; }
  Micros wall() const override { return time; }

  Micros time = kSecond;
};

class MaskQueueTest : public testing::Test {
 protected:
  // It is inside its string, and asks for another mask as soon as it has one.
  void add_stream(uint64_t id, const char* schema) {
    const Tokenizer& tokenizer = *Tokenizer::synthetic();
    const TokenLimits limits{.eos_token = tokenizer.eos_token()};
    Generation generation;
    generation.extras =
        Extras{.grammar = *answer_grammar({.text = Demands::Schema{"schema", jinja::from_json(schema)}}, {},
                                          tokenizer, limits)};
    HubStream& stream = streams_.add({.id = {0, id},
                                      .phase = HubStream::Phase::kRunning,
                                      .answer = AnswerText(&tokenizer, limits, generation),
                                      .matcher = Matcher::of(generation, &tokenizer)});
    stream.matcher->push(tokenizer.encode("\"").at(0));
    queue_.add(stream, {});
  }

  void run_for(Micros time) {
    for (const Micros end = clock_.now() + time; clock_.now() < end; clock_.time += kMillisecond) {
      queue_.poll();
      for (const StreamId id : std::exchange(ready_, {})) {
        ++masks_[id.low];
        work_ += streams_.find(id)->last_mask_work;
        queue_.add(*streams_.find(id), {});
      }
    }
  }

  SetClock clock_;
  HubStreams streams_;
  std::vector<StreamId> ready_;
  MaskQueue queue_{clock_, streams_,
                   [this](const HubStream& stream, ByteView) { ready_.push_back(stream.id); }};
  std::map<uint64_t, int> masks_;
  int64_t work_ = 0;
};

TEST_F(MaskQueueTest, CostlySchemasKeepToTheShareAndDelayOnlyThemselves) {
  add_stream(0, R"({"type": "string"})");
  for (uint64_t id = 1; id <= 20; ++id) add_stream(id, R"({"type": "string", "pattern": "^[^!]*$"})");
  run_for(kSecond);
  EXPECT_NEAR(work_, MaskQueue::kWorkPerMicrosecond * kSecond, 2 * MaskQueue::kMostWorkAtOnce);
  EXPECT_GT(masks_[0], 950);
  for (uint64_t id = 1; id <= 20; ++id) EXPECT_NEAR(masks_[id], masks_[1], 0.1 * masks_[1]);
  EXPECT_LT(masks_[1], 300);
}

TEST_F(MaskQueueTest, AStreamThatHasBegunToRecoverGetsNoMask) {
  add_stream(0, R"({"type": "string"})");
  ++streams_.find(StreamId{})->attempt;
  EXPECT_EQ(queue_.poll(), kNever);
  EXPECT_TRUE(ready_.empty());
}

}  // namespace
}  // namespace moehub
