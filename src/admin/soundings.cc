#include "admin/soundings.h"

#include <algorithm>
#include <future>

namespace moehub {
namespace {

constexpr size_t kEchoesWanted = 5;
constexpr Micros kInterval = 50 * kMillisecond;
// Longer than a peer waits before it dials again.
constexpr Micros kQuietBeforeLeaving = 1500 * kMillisecond;

class Sounder final : public Actor {
 public:
  Sounder(Transport& transport, const std::vector<const NodeConfig*>& peers) : transport_(transport) {
    for (const NodeConfig* peer : peers) echoes_[peer->id()];
  }

  void on_message(const Envelope& envelope) override {
    if (answer_sounding(envelope, clock_, transport_)) last_asked_ = clock_.now();
    envelope.handle<SoundingEcho>([&](const SoundingEcho& echo) {
      echoes_[envelope.from.node()].push_back(
          Member::Echo::of(clock_.now() - echo.sent_at, echo.wall, clock_.wall()));
    });
  }

  Micros poll() override {
    const Micros now = clock_.now();
    if (now < next_round_) return next_round_;
    bool waiting = now < last_asked_ + kQuietBeforeLeaving;
    for (const auto& [peer, echoes] : echoes_) {
      if (echoes.size() >= kEchoesWanted) continue;
      transport_.send(Address::of(peer), Sounding{now});
      waiting = true;
    }
    if (!waiting) finished.set_value();
    return next_round_ = waiting ? now + kInterval : kNever;
  }

  Soundings quickest() const {
    Soundings soundings;
    for (const auto& [peer, echoes] : echoes_) {
      if (!echoes.empty()) soundings[peer] = std::ranges::min(echoes);
    }
    return soundings;
  }

  std::promise<void> finished;

 private:
  Transport& transport_;
  SystemClock clock_;
  std::map<NodeId, std::vector<Member::Echo>> echoes_;
  Micros last_asked_ = clock_.now();
  Micros next_round_ = 0;
};

}  // namespace

Result<Soundings> take_soundings(const NetworkOptions& options, const Directory& directory,
                                 const std::vector<const NodeConfig*>& peers, Micros wait) {
  return Network::listen(options).map([&](const std::unique_ptr<Network>& network) {
    Sounder sounder(network->lane(kControlLane), peers);
    const std::future<void> finished = sounder.finished.get_future();
    network->lane(kControlLane).add(sounder);
    network->set_directory(directory);
    network->start();
    finished.wait_for(std::chrono::microseconds(wait));
    network->stop();
    return sounder.quickest();
  });
}

}  // namespace moehub
