#include <gtest/gtest.h>

#include "net/network.h"
#include "node/local/ports.h"

namespace moehub {
namespace {

TEST(PortKeeper, ANodeCanListenOnAPickedPortAgainAndAgain) {
  PortKeeper keeper;
  const uint16_t port = keeper.pick().value();
  EXPECT_LT(port, 32768);
  for (int restart = 0; restart < 2; ++restart) {
    const auto node = Network::listen({.identity = {.name = "w0"}, .secret = "secret", .port = port});
    ASSERT_TRUE(node) << node.error().message;
    EXPECT_FALSE(PortKeeper().keep(port));
  }
  EXPECT_TRUE(PortKeeper().keep(port));
}

}  // namespace
}  // namespace moehub
