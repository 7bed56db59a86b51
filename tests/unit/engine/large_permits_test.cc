// Permits only save time, so they must never fill the link that the steps need.

#include <gtest/gtest.h>

#include "engine/hub/permits.h"
#include "model/presets.h"

namespace moehub {
namespace {

constexpr uint32_t kLongText = 100'000;

// Nothing leaves until the test says so.
class Link final : public Transport, public Clock {
 public:
  Address self() const override { return Address::of(1, kFirstHubLane); }
  void send_bytes(Address /*to*/, MessageKind kind, ByteView body) override {
    queued += body.size();
    permits += kind == Permit::kKind;
  }
  size_t backlog(Address /*peer*/) const override { return queued; }
  Micros now() const override { return 0; }
  Micros wall() const override { return 0; }

  size_t queued = 0;
  size_t permits = 0;
};

class LargePermits : public testing::Test {
 protected:
  HubStream penalized_stream(uint32_t length) const {
    const Generation generation{.prompt = std::vector<Token>(length, 7), .max_tokens = 1000};
    return {.prompt_length = length,
            .room = RoomGrowth(generation, config_),
            .route = {Hop{Address::of(10)}},
            .tokens = generation.prompt,
            .answer = AnswerText(nullptr, config_, generation),
            .layout = AnswerLayout(generation),
            .extras = std::make_unique<Extras>(Extras{.presence_penalty = 1000}),
            .block_names = {0, {}}};
  }

  ModelConfig config_ = *find_preset("tiny");
  Layout layout_;
  Settings settings_;
  Link link_;
  LinkDelays delays_{link_, link_};
  Permits permits_{{config_, layout_, settings_, link_, link_, delays_}};
};

TEST_F(LargePermits, ThoseOfManyStreamsTakeTurnsOnTheLink) {
  std::vector<HubStream> streams;
  while (streams.size() * kLongText * sizeof(Token) < kMaxMessageBytes)
    streams.push_back(penalized_stream(kLongText));
  for (size_t step = 0; step < streams.size(); ++step) {
    for (HubStream& stream : streams) permits_.update(stream, /*may_go_on=*/true);
    permits_.poll();
    ASSERT_LT(std::exchange(link_.queued, 0), kMaxMessageBytes / 8);
  }
  EXPECT_EQ(link_.permits, streams.size());
}

TEST_F(LargePermits, ARunnerThatNeverDrawsIsNotSentTheTextAtEveryStep) {
  constexpr uint32_t kSteps = 1000;
  for (const uint32_t length : {10U, 3000U, kLongText}) {
    HubStream stream = penalized_stream(length);
    size_t bytes = link_.permits = 0;
    for (uint32_t step = 0; step < kSteps; ++step) {
      permits_.update(stream, /*may_go_on=*/true);
      permits_.poll();
      bytes += std::exchange(link_.queued, 0);
      stream.permitted_until.reset();
      stream.tokens.push_back(7);
    }
    EXPECT_LT(bytes / kSteps, 8 << 10) << length;
    EXPECT_GE(link_.permits, 10) << length;
  }
}

}  // namespace
}  // namespace moehub
