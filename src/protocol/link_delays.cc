#include "protocol/link_delays.h"

namespace moehub {
namespace {

// All peers are probed together, so a change that they share shows in all before it is believed of any.
constexpr Micros kRoundPeriod = 125 * kMillisecond;
// For a link whose delay seems to have changed.
constexpr Micros kDoubtPeriod = 10 * kMillisecond;
constexpr Micros kWatchTime = 2 * kSecond;
// A lane on a busy host can be this late.
constexpr Micros kLeastSilence = 60 * kMillisecond;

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

void LinkDelays::on_message(const Envelope& envelope) {
  answer_sounding(envelope, clock_, transport_);
  envelope.handle<SoundingEcho>([&](const SoundingEcho& echo) { on_echo(envelope.from, echo); });
}

void LinkDelays::on_echo(Address peer, const SoundingEcho& echo) {
  const Micros now = clock_.now();
  const auto found = links_.find(peer);
  if (found == links_.end() || echo.sent_at < 0 || echo.sent_at > now) return;
  Link& link = found->second;
  // The transport leaves out the time for which either lane was busy.
  link.delay.add(std::min(now - echo.sent_at, transport_.round_trip(peer).value_or(kNever)), now);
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
