#include "node/watchdog.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <condition_variable>
#include <cstddef>
#include <cstdlib>

#include "base/descriptor.h"

namespace moehub {
namespace {

constexpr std::string_view kSignOfLife = "WATCHDOG=1";
constexpr int kSignsPerTimeout = 10;

}  // namespace

Watchdog::Watchdog() {
  const char* path = std::getenv("NOTIFY_SOCKET");
  const char* timeout = std::getenv("WATCHDOG_USEC");
  if (path == nullptr || timeout == nullptr) return;
  const std::chrono::microseconds period(std::strtoll(timeout, nullptr, 10) / kSignsPerTimeout);
  if (period.count() <= 0) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const socklen_t size = offsetof(sockaddr_un, sun_path) +
                         std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (path[0] == '@') address.sun_path[0] = 0;
  // Opened now, since a node that has run out of descriptors still lives.
  Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  feeder_ = std::jthread([=, this, sender = std::move(sender)](const std::stop_token& stop) {
    std::condition_variable_any rest;
    for (std::unique_lock lock(mutex_); !stop.stop_requested();
         rest.wait_for(lock, stop, period, [] { return false; })) {
      if (lanes_have_turned())
        sendto(sender.get(), kSignOfLife.data(), kSignOfLife.size(), 0,
               reinterpret_cast<const sockaddr*>(&address), size);
    }
  });
}

std::shared_ptr<void> Watchdog::watch(Network& network) {
  const auto set = [this](Network* watched) {
    const std::scoped_lock lock(mutex_);
    network_ = watched;
    round_.reset();
  };
  set(&network);
  return {nullptr, [set](void*) { set(nullptr); }};
}

bool Watchdog::lanes_have_turned() {
  if (network_ == nullptr) return true;
  if (!round_.expired()) return false;
  const auto round = std::make_shared<bool>();
  round_ = round;
  network_->post_to_every_lane([round] {});
  return true;
}

}  // namespace moehub
