#include <gtest/gtest.h>

#include "groups/relay.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

struct NoListener final : RelayListener {
  void on_moved(ReaderId /*reader*/, const StreamId& /*id*/) override {}
  void on_opened(Opened /*opened*/, Micros /*as_of*/) override {}
  void on_delivered(const Delivered& /*delivered*/, Micros /*as_of*/) override {}
  void on_ended(const Ended& /*ended*/, Micros /*as_of*/) override {}
  void on_refused(const Refused& /*refused*/) override {}
};

TEST(RequestAge, CountsEveryWaitWhateverTheRefusalWas) {
  SimNetwork network;
  SimLane& lane = network.lane(Address::of(1, kFirstApiLane));
  SimLane& control = network.lane(Address::of(1));
  Mailbox mail(control);
  NoListener listener;
  Relay relay({.key_holders = {0}, .groups = {{.age = 0, .coordinators = {{1}}}}}, lane, lane, listener, 1);
  lane.add(relay);
  Trip trip(Submit{.reader = 1, .id = {1, 1}, .age = kSecond});
  for (const int64_t seconds : {1, 6, 11}) {
    relay.begin_round(trip);
    network.run_for(3 * kSecond);
    const Submit sent = mail.all<Submit>().back();
    EXPECT_EQ(sent.age / kSecond, seconds);
    control.send(lane.self(), Refused{sent.reader, Refusal::kUnavailable});
    network.run_for(2 * kSecond);
  }
}

}  // namespace
}  // namespace moehub
