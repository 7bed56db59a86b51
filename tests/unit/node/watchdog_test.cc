#include "node/watchdog.h"

#include <poll.h>

#include <future>
#include <utility>

#include <gtest/gtest.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/local/datagram_protocol.hpp>

#include "support/temp_dir.h"

namespace moehub {
namespace {

TEST(Watchdog, IsNotFedWhileOneLaneIsStuck) {
  const TempDir folder;
  const std::string path = folder.path() / "notify";
  boost::asio::io_context io;
  boost::asio::local::datagram_protocol::socket systemd(io, path);
  const auto is_fed_within = [&](int milliseconds) {
    pollfd socket{.fd = systemd.native_handle(), .events = POLLIN};
    std::array<char, 64> text{};
    return poll(&socket, 1, milliseconds) > 0 && systemd.receive(boost::asio::buffer(text)) > 0;
  };
  setenv("NOTIFY_SOCKET", path.c_str(), 1);
  setenv("WATCHDOG_USEC", "100000", 1);
  Watchdog watchdog;
  unsetenv("NOTIFY_SOCKET");
  const auto network = Network::listen({.identity = {.name = "a"}, .secret = "secret"}).value();
  std::ignore = network->lane(kControlLane);
  std::promise<void> freed;
  network->lane(kFirstApiLane).post([&] { freed.get_future().wait(); });
  network->start();
  const auto watched = watchdog.watch(*network);
  int signs = 0;
  while (signs < 1000 && is_fed_within(300)) ++signs;
  EXPECT_LT(signs, 1000);
  freed.set_value();
  for (int sign = 0; sign < 5; ++sign) EXPECT_TRUE(is_fed_within(60'000));
}

}  // namespace
}  // namespace moehub
