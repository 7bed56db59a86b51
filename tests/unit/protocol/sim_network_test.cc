#include "support/sim_network.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

struct Numbered {
  static constexpr MessageKind kKind = 1;
  uint32_t number = 0;
};

struct SimNetworkTest : testing::Test {
  SimNetwork network{7};
  SimLane& near = network.lane(Address::of(1));
  SimLane& far = network.lane(Address::of(2));
  Mailbox near_mail{near};
  Mailbox far_mail{far};

  void send(uint32_t number) { near.send(far.self(), Numbered{number}); }
};

TEST_F(SimNetworkTest, KeepsOrderUnderJitter) {
  network.set_delay({.least = 10, .jitter = 5000});
  for (uint32_t number = 0; number < 100; ++number) {
    send(number);
    network.run_for(100);
  }
  network.run_for(kSecond);
  const auto received = far_mail.all<Numbered>();
  EXPECT_EQ(received.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(received, {}, &Numbered::number));
}

TEST_F(SimNetworkTest, AShortPartitionDelaysAndALongOneBreaksTheLink) {
  network.cut(1, 2);
  send(0);
  network.run_for(network.link_timeout / 2);
  EXPECT_EQ(far_mail.count<Numbered>(), 0);
  network.heal();
  network.run_for(kSecond);
  EXPECT_EQ(far_mail.count<Numbered>(), 1);
  EXPECT_TRUE(near_mail.broken_links.empty());

  network.cut_one_way(1, 2);
  send(1);
  network.run_for(2 * network.link_timeout);
  network.heal();
  network.run_for(kSecond);
  EXPECT_EQ(far_mail.count<Numbered>(), 1);
  EXPECT_EQ(near_mail.broken_links.size(), 1);
  EXPECT_EQ(far_mail.broken_links.size(), 1);
}

TEST_F(SimNetworkTest, APauseHoldsMessagesAndACrashLosesThem) {
  network.pause(2);
  send(0);
  network.run_for(kSecond);
  EXPECT_EQ(far_mail.count<Numbered>(), 0);
  network.resume(2);
  network.run_for(kSecond);
  EXPECT_EQ(far_mail.count<Numbered>(), 1);

  send(1);
  network.crash(2);
  network.run_for(kSecond);
  EXPECT_EQ(near_mail.broken_links.size(), 1);
  Mailbox restarted{far};
  send(2);
  network.run_for(kSecond);
  ASSERT_EQ(restarted.count<Numbered>(), 1);
  EXPECT_EQ(restarted.all<Numbered>()[0].number, 2);
}

}  // namespace
}  // namespace moehub
