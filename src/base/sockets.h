#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace moehub {

// For tuning that a connection can do without, so a refusal is ignored.
inline void set_socket_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof value);
}

// TCP_RTO_MIN_US, which Linux has since 6.15 and Debian 12's headers lack.
constexpr int kLeastResendWaitOption = 45;

// Small messages leave at once, and a lost one is sent again after 20 ms instead of TCP's usual 200.
inline void tune_for_latency(int socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket, IPPROTO_TCP, kLeastResendWaitOption, 20'000);
}

struct IdleProbes {
  int after_s = 0;
  int every_s = 0;
  int most_unanswered = 9;
};

// A machine that loses power closes nothing, and an idle connection sends nothing that its next boot could
// refuse. These probes draw that reset. A live peer's kernel answers them, so its silence stays silence.
inline void probe_while_idle(int socket, IdleProbes probes) {
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, probes.after_s);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, probes.every_s);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, probes.most_unanswered);
}

}  // namespace moehub
