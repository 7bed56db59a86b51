#include <optional>

#include <gtest/gtest.h>

#include "net/network.h"
#include "node/local/ports.h"

namespace moehub {
namespace {

TEST(PortKeeper, ANodeCanListenOnAPickedPortAgainAndAgain) {
  std::optional<PortKeeper> keeper(std::in_place);
  const uint16_t port = keeper->pick().value();
  EXPECT_LT(port, 32768);
  for (int restart = 0; restart < 2; ++restart) {
    const auto node = Network::listen({.identity = {.name = "w0"}, .secret = "secret", .port = port});
    ASSERT_TRUE(node) << node.error().message;
    if (restart == 1) keeper.reset();
    EXPECT_FALSE(PortKeeper().keep(port));
  }
}

TEST(PortKeeper, APortHasOneKeeperAtATimeEvenWhileNothingListens) {
  std::optional<PortKeeper> first(std::in_place);
  const uint16_t port = first->pick().value();
  PortKeeper second;
  EXPECT_FALSE(second.keep(port));
  first.reset();
  EXPECT_TRUE(second.keep(port));
  EXPECT_FALSE(PortKeeper().keep(port));
}

}  // namespace
}  // namespace moehub
