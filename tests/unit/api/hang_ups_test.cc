// What clients that hang up cost their key's rate.

#include <random>

#include "server_fixture.h"
#include "support/temp_dir.h"

namespace moehub {
namespace {

using nlohmann::json;

class HangUps : public ServerFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  // No test runs for long enough to earn another prompt.
  static constexpr uint32_t kRate = 8;
  static constexpr Micros kUntilReset = 300 * kMillisecond;

  void start_with(uint32_t max_streams) {
    const KeyHolder holder{.name = "ann", .max_streams = max_streams, .requests_per_minute = kRate};
    key_ = {{"authorization", "Bearer " + add_key(folder_.path() / "keys.toml", holder).value()}};
    start(folder_.path() / "keys.toml");
    network_.run_for(kMostDebt);
  }
  uint32_t below(uint32_t count) { return random_() % count; }
  ClientPtr ask(json fields = json::object()) {
    fields.update({{"prompt", "hello"}, {"max_tokens", 1}});
    return call("POST", "/v1/completions", fields, key_);
  }
  static void end_input(FakeClient& client) {
    client.input_ended = true;
    if (client.on_input_end) client.on_input_end();
  }
  static void reset(FakeClient& client) {
    client.gone = true;
    if (const auto on_change = client.on_change) on_change();
  }
  void hang_up(const ClientPtr& client) {
    end_input(*client);
    network_.after(kUntilReset, [client] { reset(*client); });
  }
  void end(const Submit& submit) {
    control_lane_.send(lane_.self(), Opened{submit.reader, submit.id, submit.request});
    control_lane_.send(lane_.self(), Delivered{submit.reader, 0, {5}, Finish::kLength});
    control_lane_.send(lane_.self(), Ended{submit.reader, Finish::kLength, 1});
  }
  // Returns how many more the rate allows.
  uint32_t use_up_the_rate() {
    uint32_t served = 0;
    for (; !ask()->complete; ++served) {
      end(last<Submit>());
      settle();
    }
    return served;
  }

  std::mt19937 random_{GetParam()};
  TempDir folder_;
  HttpHeaders key_;
};

// The slot comes free at any moment around the hang-ups, also while a grant is on its way.
TEST_P(HangUps, InAKeysLineCountOnlyIfTheirRequestsWereSent) {
  network_.set_delay({0, 200});
  start_with(/*max_streams=*/1);
  ask();
  const Micros span = below(2) == 0 ? 2 * kMillisecond : kSecond;
  std::map<int, ClientPtr> leavers;
  for (int seed = 1; seed <= 3; ++seed) leavers[seed] = ask({{"seed", seed}});
  const ClientPtr half_closed = ask({{"seed", 0}});
  network_.after(below(span), [&] { end_input(*half_closed); });
  for (const auto& [seed, client] : leavers) {
    network_.after(below(span),
                   [&, client, is_abrupt = below(2) == 0] { is_abrupt ? reset(*client) : hang_up(client); });
  }
  network_.on_send = [&](Address, const Envelope& envelope) {
    envelope.handle<Submit>([&](const Submit& submit) {
      const auto leaver = leavers.find(submit.request.generation.sampling.seed);
      EXPECT_TRUE(leaver == leavers.end() || !leaver->second->may_have_left());
      network_.after(kMillisecond, [this, submit] { end(submit); });
    });
  };
  network_.after(below(span), [this, first = last<Submit>()] { end(first); });
  network_.run_for(3 * kSecond);
  network_.on_send = nullptr;
  EXPECT_EQ(half_closed->response.status, 200);
  const size_t sent = control_.count<Submit>();
  EXPECT_EQ(use_up_the_rate(), kRate - sent);
}

TEST_P(HangUps, OfFlexRequestsCountOnlyIfACoordinatorMayHaveSavedThem) {
  start_with(/*max_streams=*/0);
  const ClientPtr client = ask({{"service_tier", "flex"}});
  const bool is_in_line = below(2) == 0;
  if (is_in_line) reply(Refused{last<Submit>().reader, Refusal::kOverloaded});
  const bool is_unanswered = !is_in_line || control_.count<Submit>() > 1;
  reset(*client);
  settle();
  EXPECT_EQ(use_up_the_rate(), kRate - is_unanswered);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HangUps, testing::Range(0U, 100U));

}  // namespace
}  // namespace moehub
