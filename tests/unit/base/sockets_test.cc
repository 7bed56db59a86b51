#include "base/sockets.h"

#include <poll.h>

#include <cerrno>

#include <gtest/gtest.h>

#include "base/descriptor.h"

namespace moehub {
namespace {

// Closing a socket that is in repair mode sends nothing, as after a loss of power.
TEST(Sockets, ProbesFindAPeerThatHasForgottenTheConnection) {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.get(), name, size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), name, &size), 0);
  const Descriptor client(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(client.get(), name, size), 0);
  {
    const Descriptor server(accept(listener.get(), nullptr, nullptr));
    const int on = TCP_REPAIR_ON;
    if (setsockopt(server.get(), IPPROTO_TCP, TCP_REPAIR, &on, sizeof on) != 0)
      GTEST_SKIP() << "needs CAP_NET_ADMIN";
  }
  pollfd broken{.fd = client.get(), .events = POLLIN};
  ASSERT_EQ(poll(&broken, 1, 50), 0);

  probe_while_idle(client.get(), {.after_s = 1, .every_s = 1});
  ASSERT_EQ(poll(&broken, 1, 60'000), 1);
  char byte = 0;
  EXPECT_EQ(read(client.get(), &byte, 1), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

int option_of(const Descriptor& socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  getsockopt(socket.get(), level, name, &value, &size);
  return value;
}

TEST(Sockets, TheKernelTakesTheShortWaitBeforeAResend) {
  const Descriptor unconnected(socket(AF_INET, SOCK_STREAM, 0));
  tune_for_latency(unconnected.get());
  EXPECT_EQ(option_of(unconnected, IPPROTO_TCP, TCP_NODELAY), 1);
  errno = 0;
  const int wait_us = option_of(unconnected, IPPROTO_TCP, kLeastResendWaitOption);
  if (errno == ENOPROTOOPT) GTEST_SKIP() << "needs Linux 6.15";
  EXPECT_EQ(wait_us, 20'000);
}

TEST(Sockets, TheKernelTakesTheLongestPatienceThatWeAskFor) {
  const Descriptor unconnected(socket(AF_INET, SOCK_STREAM, 0));
  probe_while_idle(unconnected.get(), {.after_s = 3, .every_s = 2, .most_unanswered = 127});
  EXPECT_EQ(option_of(unconnected, SOL_SOCKET, SO_KEEPALIVE), 1);
  EXPECT_EQ(option_of(unconnected, IPPROTO_TCP, TCP_KEEPIDLE), 3);
  EXPECT_EQ(option_of(unconnected, IPPROTO_TCP, TCP_KEEPINTVL), 2);
  EXPECT_EQ(option_of(unconnected, IPPROTO_TCP, TCP_KEEPCNT), 127);
}

}  // namespace
}  // namespace moehub
