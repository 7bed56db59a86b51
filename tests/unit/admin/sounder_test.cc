#include "admin/sounder.h"

#include <list>

#include <gtest/gtest.h>

#include "support/sim_network.h"

namespace moehub {
namespace {

// Holds the first soundings back and answers them together, as a link does while it is dialled.
class LatePeer final : public Actor {
 public:
  explicit LatePeer(SimLane& lane) : lane_(lane) { lane.add(*this); }

  void on_message(const Envelope& envelope) override {
    envelope.handle<Sounding>([&](const Sounding& sounding) {
      held_.push_back(sounding.sent_at);
      from_ = envelope.from;
    });
  }
  Micros poll() override {
    if (lane_.now() < linked_at_) return linked_at_;
    for (const Micros sent_at : std::exchange(held_, {}))
      lane_.send(from_, SoundingEcho{sent_at, lane_.wall()});
    return kNever;
  }

 private:
  SimLane& lane_;
  Micros linked_at_ = lane_.now() + 540 * kMillisecond;
  Address from_;
  std::vector<Micros> held_;
};

TEST(Sounder, LeavesTheWaitForAPeerOutOfItsRoundTrip) {
  SimNetwork network;
  network.set_delay({150, 0});
  SimLane& lane = network.lane(Address::of(1));
  Sounder sounder(lane, lane, {.peers = {2}, .wait = 30 * kSecond});
  lane.add(sounder);
  const LatePeer peer(network.lane(Address::of(2)));
  network.run_for(5 * kSecond);
  EXPECT_NEAR(sounder.soundings().quickest.at(2).round_trip, 300, 30);
  EXPECT_NEAR(sounder.soundings().quickest.at(2).clock_offset, 0, 30);
}

// Other groups and gateways time their links to a coordinator for as long as it answers.
TEST(Sounder, DoesNotStayForAStrangerThatGoesOnAsking) {
  SimNetwork network;
  SimLane& lane = network.lane(Address::of(1));
  Sounder sounder(lane, lane, {.peers = {2}, .wait = 30 * kSecond});
  lane.add(sounder);
  const LatePeer peer(network.lane(Address::of(2)));
  SimLane& stranger = network.lane(Address::of(3));
  for (int round = 0; round < 50; ++round) {
    stranger.send(lane.self(), Sounding{stranger.now()});
    network.run_for(100 * kMillisecond);
  }
  EXPECT_EQ(sounder.finished.get_future().wait_for(std::chrono::seconds(0)), std::future_status::ready);
}

// The last also waits in vain for a coordinator, and so measures long after the others.
TEST(Sounder, WorkersThatStartApartAllLearnEachOthersRates) {
  SimNetwork network;
  std::list<Sounder> sounders;
  for (const NodeId node : {1, 2, 3}) {
    std::vector<NodeId> others{1, 2, 3};
    std::erase(others, node);
    std::vector<NodeId> peers = others;
    if (node == 3) peers.push_back(9);
    SimLane& lane = network.lane(Address::of(node));
    lane.add(sounders.emplace_back(
        lane, lane, SoundingPlan{peers, others, {1000 * node, 1}, (node == 3 ? 8 : 30) * kSecond}));
    network.run_for(3 * kSecond);
  }
  for (Sounder& sounder : sounders) {
    const std::future<void> finished = sounder.finished.get_future();
    ASSERT_TRUE(network.run_until(
        [&] { return finished.wait_for(std::chrono::seconds(0)) == std::future_status::ready; }));
    EXPECT_TRUE(sounder.soundings().own);
    EXPECT_EQ(sounder.soundings().workers.size(), 2);
    for (const auto& [node, rates] : sounder.soundings().workers)
      EXPECT_EQ(rates.cores.bytes_per_us, 1000 * node);
  }
}

}  // namespace
}  // namespace moehub
