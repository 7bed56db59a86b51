#include "protocol/link_delays.h"

namespace moehub {
namespace {

// For a link whose delay seems to have changed.
constexpr Micros kDoubtPeriod = 10 * kMillisecond;
constexpr Micros kWatchTime = 2 * kSecond;

}  // namespace

void LinkDelays::watch(Address peer, Micros now) {
  if (is_local(peer)) return;
  Link& link = links_[peer];
  if (std::exchange(link.watched_until, now + kWatchTime) > now) return;
  link.silence = link.unanswered = 0;
  next_look_ = now;
}

LinkDelays::Reading LinkDelays::read(Address peer) const {
  const auto found = links_.find(peer);
  if (found == links_.end()) return {.is_known = is_local(peer)};
  const Link& link = found->second;
  return {link.delay.is_known(), link.delay.value(), link.delay.latest(), link.silence};
}

std::optional<Micros> LinkDelays::usual(std::span<const Address> peers, Measure measure) const {
  std::vector<Micros> known;
  for (const Address peer : peers) {
    if (const Reading reading = read(peer); reading.is_known && !is_local(peer))
      known.push_back((reading.*measure)());
  }
  if (known.empty()) return {};
  std::ranges::sort(known);
  return known[(known.size() - 1) / 4];
}

void LinkDelays::on_message(const Envelope& envelope) {
  answer_sounding(envelope, clock_, transport_);
  envelope.handle<SoundingEcho>([&](const SoundingEcho& echo) {
    if (links_.contains(envelope.from)) add_sample(envelope.from, echo.sent_at);
  });
}

void LinkDelays::add_sample(Address peer, Micros asked_at) {
  const Micros now = clock_.now();
  if (asked_at <= 0 || asked_at > now) return;
  Link& link = links_[peer];
  // The transport leaves out the time for which either lane was busy.
  link.delay.add(std::min(now - asked_at, transport_.round_trip(peer).value_or(kNever)), now);
  link.silence = link.unanswered = 0;
  ++version_;
  next_look_ = now;
}

void LinkDelays::probe(Address peer, Link& link, Micros now) {
  transport_.send(peer, Sounding{now});
  probed_at_ = now;
  if (link.unanswered++ == 0) link.awaited_since = now;
  if (now - link.awaited_since < link.delay.value() + kLeastSilence) return;
  link.silence = now - link.awaited_since;
  ++version_;
}

// A late echo is not waited for: the samples that will prove a long delay are then on their way together.
Micros LinkDelays::doubted_from(const Link& link, Micros now) {
  if (link.unanswered >= SteadyDelay::kSamples) return kNever;
  if (link.delay.may_move(now)) return now;
  return link.unanswered == 0 ? kNever : link.awaited_since + 2 * link.delay.value() + kDoubtPeriod;
}

Micros LinkDelays::poll() {
  if (next_look_ == kNever) return kNever;
  const Micros now = clock_.now();
  if (now < next_look_) return next_look_;
  const uint32_t version_before = version_;
  const bool is_round = now >= next_round_;
  const bool may_probe = now >= probed_at_ + kDoubtPeriod;
  if (is_round) next_round_ = now + kRoundPeriod;
  next_look_ = kNever;
  for (auto& [peer, link] : links_) {
    if (now >= link.watched_until) continue;
    if (is_round || (may_probe && now >= doubted_from(link, now))) probe(peer, link, now);
    next_look_ =
        std::min({next_look_, next_round_, std::max(doubted_from(link, now), probed_at_ + kDoubtPeriod)});
  }
  // The lane's other actors have been polled already.
  return version_ == version_before ? next_look_ : now;
}

}  // namespace moehub
