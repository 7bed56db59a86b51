#include "node/local/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <optional>
#include <random>

#include <fmt/core.h>

#include "base/sockets.h"

namespace moehub {
namespace {

constexpr uint16_t kFirstPort = 10'000;
constexpr uint16_t kPortCount = 32'768 - kFirstPort;

// The port itself is shared with the node, so keepers exclude each other by an abstract socket named after
// it.
std::optional<Descriptor> claim_among_keepers(uint16_t port) {
  Descriptor claim(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "moehub-port-{}", port);
  if (bind(claim.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return std::nullopt;
  return claim;
}

}  // namespace

bool is_listened_on(uint16_t port) {
  const Descriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

PortKeeper::PortKeeper() : next_(std::random_device()() % kPortCount) {}

bool PortKeeper::keep(uint16_t port) { return bind(port, true); }

Result<uint16_t> PortKeeper::pick() {
  for (uint16_t tries = 0; tries < kPortCount; ++tries) {
    next_ = (next_ + 1) % kPortCount;
    if (bind(kFirstPort + next_, false)) return kFirstPort + next_;
  }
  return fail(fmt::format("no port from {} to {} is free", kFirstPort, kFirstPort + kPortCount - 1));
}

// Linux lets sockets share a port if all have SO_REUSEADDR and at most one listens. Setting it after the bind
// claims a port that nobody else has, and then opens it to the node.
bool PortKeeper::bind(uint16_t port, bool share) {
  std::optional<Descriptor> claim = claim_among_keepers(port);
  if (!claim) return false;
  Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto allow_sharing = [&socket] { set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1); };
  if (share) allow_sharing();
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return false;
  allow_sharing();
  sockets_.push_back(std::move(socket));
  sockets_.push_back(std::move(*claim));
  return true;
}

}  // namespace moehub
