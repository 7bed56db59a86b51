#include "admin/soundings.h"

#include <algorithm>
#include <future>

#include "admin/link_survey.h"

namespace moehub {
namespace {

constexpr size_t kEchoesWanted = 5;
constexpr Micros kInterval = 50 * kMillisecond;
// Longer than a peer waits before it dials again.
constexpr Micros kQuietBeforeLeaving = 1500 * kMillisecond;

class Sounder final : public Actor {
 public:
  Sounder(Transport& transport, const std::vector<const NodeConfig*>& peers,
          const std::vector<const NodeConfig*>& workers, Micros wait)
      : transport_(transport), workers_(workers), gives_up_at_(clock_.now() + wait) {
    for (const NodeConfig* peer : peers) echoes_[peer->id()];
  }

  void on_message(const Envelope& envelope) override {
    if (answer_sounding(envelope, clock_, transport_)) last_asked_ = clock_.now();
    envelope.handle<SoundingEcho>([&](const SoundingEcho& echo) {
      if (survey_) return survey_->on_echo(echo.sent_at, clock_.now());
      // Soundings that queued for the link come back together, and time the wait for the peer to start.
      if (echo.sent_at < linked_at_.try_emplace(envelope.from.node(), clock_.now()).first->second) return;
      echoes_[envelope.from.node()].push_back(
          Member::Echo::of(clock_.now() - echo.sent_at, echo.wall, clock_.wall()));
    });
  }

  Micros poll() override {
    const Micros now = clock_.now();
    if (is_finished_) return kNever;
    if (!survey_) {
      if (now < next_round_) return next_round_;
      if (now < gives_up_at_ && sound(now)) return next_round_ = now + kInterval;
      survey_.emplace(transport_, answering_workers(), now);
    }
    if (const Micros next = survey_->poll(now); next != kNever) return next;
    const Micros leaves_at = std::min(last_asked_ + kQuietBeforeLeaving,
                                      gives_up_at_ + (has_echoes() ? 2 * LinkSurvey::kLength : 0));
    if (now < leaves_at) return leaves_at;
    is_finished_ = true;
    finished.set_value();
    return kNever;
  }

  Soundings soundings() const {
    Soundings soundings{.among_workers = survey_->rates()};
    for (const auto& [peer, echoes] : echoes_) {
      if (!echoes.empty()) soundings.quickest[peer] = std::ranges::min(echoes);
    }
    return soundings;
  }

  std::promise<void> finished;

 private:
  // False once every peer has answered enough.
  bool sound(Micros now) {
    bool sent = false;
    for (const auto& [peer, echoes] : echoes_) {
      if (echoes.size() >= kEchoesWanted) continue;
      transport_.send(Address::of(peer), Sounding{now});
      sent = true;
    }
    return sent;
  }

  bool has_echoes() const {
    return std::ranges::any_of(echoes_, [](const auto& entry) { return !entry.second.empty(); });
  }

  std::vector<Address> answering_workers() {
    std::vector<Address> addresses;
    for (const NodeConfig* worker : workers_) {
      if (!echoes_[worker->id()].empty()) addresses.push_back(Address::of(worker->id()));
    }
    return addresses;
  }

  Transport& transport_;
  SystemClock clock_;
  std::vector<const NodeConfig*> workers_;
  Micros gives_up_at_;
  std::map<NodeId, std::vector<Member::Echo>> echoes_;
  std::map<NodeId, Micros> linked_at_;
  std::optional<LinkSurvey> survey_;
  Micros last_asked_ = clock_.now();
  Micros next_round_ = 0;
  bool is_finished_ = false;
};

}  // namespace

Result<Soundings> take_soundings(const NetworkOptions& options, const Directory& directory,
                                 const std::vector<const NodeConfig*>& peers,
                                 const std::vector<const NodeConfig*>& workers, Micros wait) {
  return Network::listen(options).map([&](const std::unique_ptr<Network>& network) {
    Sounder sounder(network->lane(kControlLane), peers, workers, wait);
    const std::future<void> finished = sounder.finished.get_future();
    network->lane(kControlLane).add(sounder);
    network->set_directory(directory);
    network->start();
    finished.wait();
    network->stop();
    return sounder.soundings();
  });
}

}  // namespace moehub
