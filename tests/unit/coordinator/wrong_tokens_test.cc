#include "protocol/convictions.h"
#include "unit/coordinator/simulated_coordinator.h"

namespace moehub {
namespace {

TEST(WrongTokens, AfterAConvictionAStreamWhoseLastTokenIsHeldBackGoesToAHubAgain) {
  for (const bool is_convicted : {false, true}) {
    StreamOptions options{.members = {1}};
    options.settings.hub_lanes = 1;
    SimNetwork network;
    SimulatedCoordinator member(network, 1, options);
    network.run_for(2 * kSecond);
    member.ask(Submit{.reader = 1,
                      .id = kStream,
                      .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                      .last_token = LastToken::kHeldBack});
    ASSERT_TRUE(network.run_until([&] { return member.mail.count<Refused>() > 0; }, 60 * kSecond));
    if (is_convicted) member.control.send(member.control.self(), Convictions{{{.node = 9}}});
    network.run_for(kSecond);
    member.ask(Attach{2, kStream, kOwner});
    ASSERT_TRUE(network.run_until([&] { return member.mail.count<Ended>() > 0; }));
    EXPECT_EQ(member.hub.starts.size(), is_convicted ? 2 : 1);
  }
}

TEST(WrongTokens, ALastTokenThatCrossesTheNewsOfAConvictionIsNotKept) {
  StreamOptions options{.members = {1}};
  options.settings.hub_lanes = 1;
  SimNetwork network;
  SimulatedCoordinator member(network, 1, options);
  network.run_for(2 * kSecond);
  member.ask(Submit{.reader = 1,
                    .id = kStream,
                    .request = {{.prompt = {1}, .max_tokens = kLength}, kOwner},
                    .last_token = LastToken::kHeldBack});
  ASSERT_TRUE(network.run_until([&] { return !member.hub.starts.empty(); }));
  member.control.send(member.control.self(), Convictions{{{.node = 9}}});
  ASSERT_TRUE(network.run_until([&] { return member.mail.count<Refused>() > 0; }, 60 * kSecond));
  member.ask(Attach{2, kStream, kOwner});
  ASSERT_TRUE(network.run_until([&] { return member.mail.count<Ended>() > 0; }));
  EXPECT_EQ(member.hub.starts.size(), 2);
}

TEST(WrongTokens, AStreamWithTwoVersionsFreesItsSlotWhileItWaitsForTheAbsentDisk) {
  StreamOptions options{.members = {1, 2, 3}};
  options.settings.hub_lanes = options.settings.max_running_streams = 1;
  SimNetwork network;
  SimulatedCoordinator first(network, 1, options);
  SimulatedCoordinator second(network, 2, options);
  SimulatedCoordinator third(network, 3, options);
  first.hub.stuck = second.hub.stuck = third.hub.stuck = true;
  network.run_for(2 * kSecond);
  first.submit(1);
  network.run_for(kSecond);
  second.ask(Attach{1, kStream, kOwner});
  network.run_for(kSecond);
  network.isolate(3);
  first.service.replica().append(kStream, 0, 5, Finish::kNone);
  second.service.replica().append(kStream, 0, 6, Finish::kNone);
  network.run_for(2 * kSecond);
  ASSERT_EQ(first.mail.count<Ended>(), 0);
  first.submit(2, {2, 2});
  network.run_for(kSecond);
  EXPECT_FALSE(first.hub.running.contains(kStream));
  EXPECT_TRUE(first.hub.running.contains({2, 2}));

  network.heal();
  ASSERT_TRUE(network.run_until([&] { return first.mail.count<Finished>() > 0; }));
  EXPECT_EQ(first.mail.all<Finished>()[0].finish, Finish::kDiverged);
}

}  // namespace
}  // namespace moehub
