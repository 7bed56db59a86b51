#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

// Prompts' scores, which unlike decoded tokens can be far ahead of what is saved.
class LongRuns : public GroupFixture {
 protected:
  static constexpr uint64_t kStreams = 20;
  static constexpr uint32_t kWords = 250'000;

  void SetUp() override {
    for (uint64_t low = 0; low < kStreams; ++low) {
      create(a_, {1, low});
      a_->claim({1, low});
    }
    wait();
  }

  void append_to_each(uint32_t words) {
    for (uint64_t low = 0; low < kStreams; ++low) {
      for (uint32_t index = 0; index < words; ++index)
        a_->append({1, low}, index, true_token({1, low}, index), Finish::kNone);
    }
    wait();
  }
};

TEST_F(LongRuns, FitInMessagesAndAreNotSentAgainWhenTheirFirstWordIsComputedAgain) {
  network_.isolate(a_.node);
  append_to_each(kWords);
  ASSERT_EQ(saved(a_, {1, 0}), 0);

  size_t run_bytes = 0;
  network_.on_send = [&](Address, const Envelope& envelope) {
    if (envelope.kind == TokenRuns::kKind) run_bytes += envelope.body.size();
  };
  network_.heal();
  for (uint64_t low = 0; low < kStreams; ++low) a_->claim({1, low});
  append_to_each(1);
  EXPECT_LT(run_bytes, kWords);
  for (uint64_t low = 0; low < kStreams; ++low) EXPECT_EQ(saved(a_, {1, low}), kWords);
}

}  // namespace
}  // namespace moehub
