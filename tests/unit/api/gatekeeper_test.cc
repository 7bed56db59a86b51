#include "api/keys/gatekeeper.h"

#include <gtest/gtest.h>

#include "protocol/key_limits.h"
#include "support/sim_network.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

struct CountingActor final : Actor {
  void on_message(const Envelope& envelope) override {
    ++messages;
    envelope.handle<Refused>([this](const Refused& refused) { refusal = refused.message; });
  }
  Micros poll() override { return kNever; }

  int messages = 0;
  std::string refusal;
};

class LimitedKeyAtTheGate : public testing::Test {
 protected:
  LimitedKeyAtTheGate() { gateway_.add(at_gateway_); }

  template <typename Message>
  void send(const Message& message) {
    const Bytes body = encoded_message(OnBehalf{key_, Message::kKind, encoded_message(message)});
    gatekeeper_.on_message({gateway_.self(), OnBehalf::kKind, body});
    network_.run_for(kSecond);
  }

  SimNetwork network_{1};
  SimLane& gateway_ = network_.lane(Address::of(2));
  const TempDir dir_;
  const KeyHolder ana_{.name = "ana", .requests_per_minute = 1};
  const std::string key_ = add_key(dir_.path() / "keys.toml", ana_).value();
  const std::unique_ptr<Keyring> keyring_ = Keyring::open(dir_.path() / "keys.toml").value();
  CountingActor at_gateway_;
  CountingActor behind_the_gate_;
  Gatekeeper gatekeeper_{*keyring_, network_.lane(Address::of(1)), {&behind_the_gate_}};
};

TEST_F(LimitedKeyAtTheGate, IsNotRefusedByACounterThatKnowsNoKeysYet) {
  keyring_->facts().complete_at = 0;
  send(KeyUse{.owner = ana_.owner(), .want = KeyWant{.number = 1, .insists = true}});
  EXPECT_EQ(behind_the_gate_.messages, 0);
  EXPECT_EQ(at_gateway_.messages, 0);
}

TEST_F(LimitedKeyAtTheGate, ACoordinatorThatKnowsNoKeysYetDoesNotBlameItsFile) {
  keyring_->facts().complete_at = 0;
  send(Submit{.request = {.owner = ana_.owner()}});
  EXPECT_TRUE(at_gateway_.refusal.starts_with("a coordinator has yet to confirm")) << at_gateway_.refusal;
}

// A gateway keeps the limits, and one that skips that is a node that lies. A second count here would refuse
// honest ones, which can use a grant late or send its request twice.
TEST_F(LimitedKeyAtTheGate, IsNotCountedASecondTime) {
  for (uint64_t number = 1; number <= 2; ++number)
    send(Submit{.id = {0, number}, .request = {.owner = ana_.owner()}});
  EXPECT_EQ(behind_the_gate_.messages, 2);
}

}  // namespace
}  // namespace moehub
