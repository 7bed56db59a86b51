#include <gtest/gtest.h>

#include "protocol/key_limits.h"
#include "support/sim_network.h"

namespace moehub {
namespace {

struct CountingTransport final : Transport {
  Address self() const override { return Address::of(1); }
  void send_bytes(Address /*to*/, MessageKind kind, ByteView /*body*/) override { ++sent[kind]; }
  std::map<MessageKind, int> sent;
};

TEST(Multipath, ARelayForgetsTheAddressesThatItCannotReach) {
  SimNetwork network(1);
  CountingTransport transport;
  Multipath relay(network.lane(transport.self()), transport);
  const Address gateway = Address::of(2);
  for (NodeId nobody = 100; nobody < 200; ++nobody) {
    const Address to = Address::of(nobody);
    relay.relay<KeyUse>({gateway, KeyUse::kKind, encoded_message(KeyUse{.itinerary = {to}})});
    relay.on_link_down(to);
  }
  EXPECT_EQ(transport.sent[RelayLost::kKind], 100);
  relay.on_link_down(gateway);
  EXPECT_EQ(transport.sent[RelayLost::kKind], 100);
}

}  // namespace
}  // namespace moehub
