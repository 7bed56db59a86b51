// How long a coordinator keeps a request waiting, and what it then says.

#include <gmock/gmock.h>

#include "coordinator/hosting/kept_streams.h"
#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct QueueWaits : testing::Test {
  static StreamOptions make_options() {
    StreamOptions options{.members = {1, 2, 3},
                          .models = {{0, {.vocabulary = 2000, .context_limit = 1 << 17}}}};
    options.settings.hub_lanes = 1;
    options.max_prompt_positions = 5000;
    return options;
  }
  static Submit request(uint64_t number, size_t prompt_length, bool flex = false) {
    Submit submit{number,
                  {number, 1},
                  {{.prompt = std::vector<Token>(prompt_length, 1), .max_tokens = kLength}, kOwner}};
    submit.request.precedence.flex = flex;
    return submit;
  }

  void SetUp() override { network.run_for(2 * kSecond); }

  StreamOptions options = make_options();
  SimNetwork network;
  SimulatedCoordinator first{network, 1, options};
  SimulatedCoordinator second{network, 2, options};
  SimulatedCoordinator third{network, 3, options};
};

// As from a gateway, whose line the group cannot see. A key's search may keep it away for seconds.
TEST_F(QueueWaits, AFlexRequestThatKeepsComingBackLearnsThatNothingIsComputed) {
  first.room.is_full = second.room.is_full = true;
  const Micros began = network.now();
  Refused refused{.why = Refusal::kOverloaded};
  for (uint64_t round = 1; network.now() < began + options.settings.stall_timeout; ++round) {
    EXPECT_EQ(refused.why, Refusal::kOverloaded);
    network.run_for(4 * kSecond);
    SimulatedCoordinator& member = round % 2 == 0 ? first : second;
    member.mail.clear();
    Submit submit = request(round, 1, /*flex=*/true);
    submit.queued_for = network.now() - began;
    member.ask(submit);
    ASSERT_TRUE(network.run_until([&] { return member.mail.count<Refused>() > 0; }, 20 * kSecond));
    refused = member.mail.all<Refused>().back();
  }
  EXPECT_EQ(refused.why, Refusal::kUnavailable);
}

TEST_F(QueueWaits, AnOutageCountsFromItsStartAndNotFromARequestsArrival) {
  first.room.is_full = true;
  first.ask(request(1, 1, /*flex=*/true));
  network.run_for(5 * kSecond);
  first.ask(request(2, 1));
  network.run_for(4 * kSecond);
  first.missing_coverage = "no holder";
  network.run_for(2 * kSecond);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kOverloaded)) << "which sends it back to its line";
  network.run_for(3 * kSecond / 2);
  EXPECT_THAT(first.refusals(), ElementsAre(Refusal::kOverloaded, Refusal::kUnavailable));
}

TEST_F(QueueWaits, APromptThatIsMostlyCachedPassesLongOnes) {
  SimLane& hub = network.lane(Address::of(1, kFirstHubLane));
  Mailbox at_hub(hub);
  first.hub.stuck = true;
  first.ask(request(1, 30'000));
  network.run_for(kSecond);
  first.ask(request(2, 6000));
  first.ask(request(3, 2600));
  network.run_for(kSecond);
  for (const AskRows& ask : at_hub.all<AskRows>()) hub.send(first.control.self(), RowsHeld{ask.question, 19});
  network.run_for(kSecond);
  ASSERT_EQ(first.mail.count<Opened>(), 2);
  EXPECT_EQ(first.mail.all<Opened>().back().reader, 3);
}

TEST_F(QueueWaits, AMemberThatCannotWriteDeniesNoKeptStream) {
  third.disk.full = true;
  first.ask(request(1, 1));
  network.run_for(2 * kSecond);
  first.ask(request(2, 1));
  network.run_for(2 * kSecond);
  Bytes body;
  encode_message(AskWhichKept{.streams = {{first.control.wall(), {2, 1}}}}, body);
  for (SimulatedCoordinator* member : {&second, &third})
    vouch_for_kept_streams({first.api.self(), AskWhichKept::kKind, body}, member->service.replica(), {},
                           member->control);
  network.run_for(kSecond);
  ASSERT_EQ(first.mail.count<FoundKept>(), 1);
  EXPECT_TRUE(first.mail.all<FoundKept>().back().is_kept.at(0));
  EXPECT_THAT(first.refusals(), IsEmpty());
}

}  // namespace
}  // namespace moehub
