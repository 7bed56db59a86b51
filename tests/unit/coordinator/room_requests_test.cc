#include "coordinator/admitting/room_requests.h"

#include <gtest/gtest.h>

#include "support/sim_network.h"

namespace moehub {
namespace {

struct RoomRequestsTest : testing::Test {
  StreamOptions options;
  SimNetwork network;
  SimLane& control = network.lane(Address::of(1));
  AwakeClock clock{control};
  Admissions admissions{{100, 100, UINT64_MAX}, {0, 0, 0}};
  OwnHubs hubs{control, 1};
  RowSeeker seeker{control, control, 1, 1};
  Hosts hosts{options, clock, control, hubs, seeker, admissions, 1};
  RoomRequests requests{options, hosts, admissions};
};

TEST_F(RoomRequestsTest, AnOwnersTurnsKeepTheirOrderAsItsStreamsEndAndALightOwnerGoesFirst) {
  constexpr OwnerId kHeavy = 1;
  constexpr OwnerId kLight = 2;
  Mailbox hub(network.lane(Address::of(1, kFirstHubLane)));
  const auto ask = [&](ReaderId reader, OwnerId owner) {
    requests.add(
        {.key = {{}, reader}, .stream = {reader, reader}, .owner = owner, .unsaved = Reader::Unsaved{}},
        SimNetwork::kWallAtStart + network.now());
    network.run_for(kSecond);
    return hub.all<FindRoom>().back().turn;
  };
  const uint64_t while_idle = ask(4, kLight);
  EXPECT_EQ(while_idle, SimNetwork::kWallAtStart + network.now() - kSecond)
      << "a busy peer's must not go first";
  requests.remove({{}, 4});
  for (int stream = 0; stream < 10; ++stream) admissions.people.add_running(kHeavy);
  const uint64_t first = ask(1, kHeavy);
  for (int stream = 0; stream < 5; ++stream) admissions.people.remove_running(kHeavy);
  EXPECT_GT(ask(2, kHeavy), first);
  const uint64_t running_nothing = ask(3, kLight);
  const uint64_t running_little = ask(5, kLight);
  EXPECT_LT(running_little, first);
  EXPECT_LT(running_nothing + options.settings.queue_timeout, running_little);
}

TEST_F(RoomRequestsTest, APrefixCountsOnlyForTheAttemptWhosePromptItIs) {
  const StreamId id{1, 2};
  const Request today{{.prompt = {1}}};
  requests.add({.key = {{}, 1}, .stream = id, .unsaved = Reader::Unsaved{{.request = today}}}, 1);
  requests.add({.key = {{}, 2}, .stream = id, .unsaved = Reader::Unsaved{{.request = {{.prompt = {2}}}}}}, 1);
  requests.on_found({id, true, 128, CacheName::of(id, today.generation).generation_hash});
  EXPECT_EQ(requests.cached_tokens({{}, 1}), 128);
  EXPECT_EQ(requests.cached_tokens({{}, 2}), 0);
}

}  // namespace
}  // namespace moehub
