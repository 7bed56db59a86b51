#include "admin/sounder.h"

#include <algorithm>

namespace moehub {
namespace {

constexpr size_t kEchoesWanted = 5;
constexpr Micros kInterval = 50 * kMillisecond;
// Longer than a peer waits before it dials again.
constexpr Micros kQuietBeforeLeaving = 1500 * kMillisecond;

}  // namespace

Sounder::Sounder(Transport& transport, const Clock& clock, SoundingPlan plan)
    : transport_(transport),
      clock_(clock),
      plan_(std::move(plan)),
      gives_up_at_(clock.now() + plan_.wait),
      last_asked_(clock.now()) {}

void Sounder::on_message(const Envelope& envelope) {
  const NodeId peer = envelope.from.node();
  if (answer_sounding(envelope, clock_, transport_)) {
    // Other groups and gateways never stop asking.
    if (askers_.insert(peer).second || std::ranges::count(plan_.peers, peer) > 0) last_asked_ = clock_.now();
  }
  envelope.handle<SoundingEcho>([&](const SoundingEcho& echo) { on_echo(peer, echo); });
  envelope.handle<WorkerRates>([&](const WorkerRates& rates) { soundings_.workers[peer] = rates; });
}

void Sounder::on_echo(NodeId peer, const SoundingEcho& echo) {
  const Micros now = clock_.now();
  if (survey_) return survey_->on_echo(echo.sent_at, now);
  // Soundings that queued for the link come back together, and time the wait for the peer to start.
  if (echo.sent_at < linked_at_.try_emplace(peer, now).first->second) return;
  const Member::Echo timed = Member::Echo::of(now - echo.sent_at, echo.wall, clock_.wall());
  Member::Echo& quickest = soundings_.quickest.try_emplace(peer, timed).first->second;
  quickest = std::min(quickest, timed);
  ++echoes_[peer];
}

Micros Sounder::poll() {
  const Micros now = clock_.now();
  if (is_finished_) return kNever;
  if (!survey_) {
    if (now < next_round_) return next_round_;
    if (now < gives_up_at_ && sound(now)) return next_round_ = now + kInterval;
    survey_.emplace(transport_, answering_workers(), now);
  }
  if (const Micros next = survey_->poll(now); next != kNever) return next;
  share_rates();
  const Micros latest = gives_up_at_ + (soundings_.quickest.empty() ? 0 : 2 * LinkSurvey::kLength);
  const Micros leaves_at = awaits_rates() ? latest : std::min(last_asked_ + kQuietBeforeLeaving, latest);
  if (now < leaves_at) return leaves_at;
  is_finished_ = true;
  finished.set_value();
  return kNever;
}

// False once every peer has answered enough.
bool Sounder::sound(Micros now) {
  bool sent = false;
  for (const NodeId peer : plan_.peers) {
    if (echoes_[peer] >= kEchoesWanted) continue;
    transport_.send(Address::of(peer), Sounding{now});
    sent = true;
  }
  return sent;
}

std::vector<Address> Sounder::answering_workers() const {
  std::vector<Address> addresses;
  for (const NodeId worker : plan_.workers) {
    if (soundings_.quickest.contains(worker)) addresses.push_back(Address::of(worker));
  }
  return addresses;
}

// A worker that has asked is a preflight too. It may be waiting for a third peer, and needs us for its
// survey.
bool Sounder::awaits_rates() const {
  return std::ranges::any_of(
      plan_.workers, [&](NodeId it) { return askers_.contains(it) && !soundings_.workers.contains(it); });
}

void Sounder::share_rates() {
  const std::optional<LinkRates> links = survey_->rates();
  if (soundings_.own || !links) return;
  soundings_.own = {plan_.cores, *links};
  for (const Address worker : answering_workers()) transport_.send(worker, *soundings_.own);
}

}  // namespace moehub
