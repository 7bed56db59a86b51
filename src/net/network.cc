#include "net/network.h"

#include <sys/epoll.h>

#include <cerrno>
#include <mutex>

#include "base/check.h"
#include "net/lane_loop.h"

namespace moehub {
namespace {

class ThreadedNetwork final : public Network {
 public:
  explicit ThreadedNetwork(const NetworkOptions& options)
      : node_(node_id_of(options.identity.name)), delay_(options.delay) {}
  ~ThreadedNetwork() override { ThreadedNetwork::stop(); }

  Result<> open_door(const NetworkOptions& options) {
    const auto to_its_lane = [this](Lane lane, Arrival arrival) {
      if (lanes_[lane]) lanes_[lane]->hand_over(std::move(arrival));
    };
    return Door::open(options, to_its_lane).map([this](std::unique_ptr<Door> door) {
      door_ = std::move(door);
    });
  }

  LaneHost& lane(Lane lane) override {
    if (!lanes_.at(lane)) {
      MOEHUB_CHECK(!started_);
      lanes_[lane] = std::make_unique<LaneLoop>(Address::of(node_, lane), lanes_, *door_, delay_);
    }
    return *lanes_[lane];
  }

  void start() override {
    started_ = true;
    door_->start();
    for_each_lane([](LaneLoop& lane) { lane.start(); });
  }

  void post_to_every_lane(const std::function<void()>& task) override {
    for_each_lane([&](LaneLoop& lane) { lane.post(task); });
  }

  void stop() override {
    if (door_) door_->stop();
    for_each_lane([](LaneLoop& lane) { lane.stop(); });
  }

  void set_directory(Directory directory) override {
    const std::lock_guard lock(directory_mutex_);
    door_->set_directory(directory);
    for (const auto& [node, entry] : directory) {
      const std::string before = std::exchange(last_hosts_[node], entry.host);
      if (!before.empty() && before != entry.host)
        for_each_lane([moved = node](LaneLoop& lane) { lane.break_links_to(moved); });
    }
  }
  uint16_t port() const override { return door_->port(); }

  Traffic traffic() const override {
    Traffic total;
    for_each_lane([&](const LaneLoop& lane) { lane.add_traffic(total); });
    return total;
  }

 private:
  template <typename Visit>
  void for_each_lane(Visit visit) const {
    for (const auto& lane : lanes_) {
      if (lane) visit(*lane);
    }
  }

  const NodeId node_;
  const Micros delay_;
  bool started_ = false;
  std::mutex directory_mutex_;
  std::unordered_map<NodeId, std::string> last_hosts_;  // of removed nodes too, whose links may last
  std::unique_ptr<Door> door_;
  LaneLoop::Siblings lanes_;
};

}  // namespace

Result<> check_kernel() {
  // A kernel that has the call complains of the descriptor.
  epoll_event event{};
  if (epoll_pwait2(-1, &event, 1, nullptr, nullptr) >= 0 || errno == EBADF) return {};
  return fail("moehub needs Linux 5.11 or later: this kernel, or its container, does not offer epoll_pwait2");
}

Result<std::unique_ptr<Network>> Network::listen(const NetworkOptions& options) {
  if (const Result<> supported = check_kernel(); !supported) return tl::unexpected(supported.error());
  auto network = std::make_unique<ThreadedNetwork>(options);
  return network->open_door(options).map([&] { return std::unique_ptr<Network>(std::move(network)); });
}

}  // namespace moehub
