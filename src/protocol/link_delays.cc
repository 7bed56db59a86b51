#include "protocol/link_delays.h"

namespace moehub {
namespace {

// For a link whose delay seems to have changed, if most links are quicker.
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
  return {link.delay.is_known(), link.delay.value(), link.delay.least(),
          std::max(link.delay.second_longest(), link.delay.latest()), link.silence};
}

Micros LinkDelays::awaited_for(Address peer) const {
  const auto found = links_.find(peer);
  if (found == links_.end() || found->second.unanswered == 0) return 0;
  return clock_.now() - found->second.awaited_since;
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

bool LinkDelays::is_quicker_through_here(Address from, Address to, Micros now) {
  Hearsay& link = others_links_[{from, to}];
  if (now >= link.ask_at + kWatchTime) link.round_trip_us = 0;
  if (now >= link.ask_at) {
    link.ask_at = now + 2 * kRoundPeriod;
    transport_.send(from, AskDelay{to});
  }
  return is_far_slower(link.round_trip_us, read(from).at_worst() + read(to).at_worst());
}

Toll LinkDelays::toll_of(Address worker) const {
  if (worker == transport_.self()) return own_toll();
  const auto found = links_.find(worker);
  return found == links_.end() ? Toll{} : found->second.toll;
}

void LinkDelays::on_message(const Envelope& envelope) {
  if (meter_ && !is_local(envelope.from)) {
    if (const std::optional<Micros> round_trip = transport_.round_trip(envelope.from))
      meter_->add(envelope.from, *round_trip, envelope.body.size(), clock_.now());
  }
  envelope.handle<AskDelay>([&](const AskDelay& ask) {
    if (!ask.peer || is_local(ask.peer)) return;
    Link& link = links_[ask.peer];
    link.askers.insert(envelope.from);
    if (clock_.now() < link.watched_until) tell(envelope.from, ask.peer);
    watch(ask.peer, clock_.now());
  });
  envelope.handle<DelayTold>([&](const DelayTold& told) {
    const auto found = others_links_.find({envelope.from, told.peer});
    if (found == others_links_.end()) return;
    found->second.round_trip_us = told.round_trip_us;
    ++version_;
  });
  if (envelope.kind == Sounding::kKind) answer_sounding(envelope, clock_, transport_, own_toll());
  envelope.handle<SoundingEcho>([&](const SoundingEcho& echo) {
    const auto found = links_.find(envelope.from);
    if (found == links_.end()) return;
    found->second.toll = echo.toll;
    add_sample(envelope.from, echo.sent_at);
  });
}

void LinkDelays::add_sample(Address peer, Micros asked_at) {
  const Micros now = clock_.now();
  if (asked_at <= 0 || asked_at > now || is_local(peer)) return;
  Link& link = links_[peer];
  // The transport leaves out the time for which either lane was busy.
  const Micros sample = std::min(now - asked_at, transport_.round_trip(peer).value_or(kNever));
  // It speaks for the probes behind it too, or work would come back on the first late answer.
  const bool is_proof = link.silence > 0 && link.unanswered >= SteadyDelay::kSamples &&
                        is_far_slower(sample, link.delay.value());
  const Micros before = link.delay.value();
  for (size_t times = is_proof ? SteadyDelay::kSamples : 1; times > 0; --times) link.delay.add(sample, now);
  if (is_far_slower(link.delay.value(), before) || is_far_slower(before, link.delay.value())) {
    for (const Address asker : std::exchange(link.askers, {})) tell(asker, peer);
  }
  link.surprises = link.delay.is_known() && link.delay.may_move(now) ? link.surprises + 1 : 0;
  // It will be compared with the others, so they need samples of the same moments.
  if (link.surprises > 1) next_round_ = std::min(next_round_, probed_at_ + spacing_);
  link.silence = link.unanswered = 0;
  ++version_;
  next_look_ = now;
}

void LinkDelays::tell(Address asker, Address peer) {
  transport_.send(asker, DelayTold{peer, static_cast<uint32_t>(of(peer))});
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

// Probes within one usual round trip wait in the same queues, so together they are only one sample.
Micros LinkDelays::least_spacing(Micros now) const {
  std::vector<Address> watched;
  for (const auto& [peer, link] : links_) {
    if (now < link.watched_until) watched.push_back(peer);
  }
  return std::clamp(usual(watched, &Reading::at_worst).value_or(0), kDoubtPeriod, kWatchTime / 4);
}

Micros LinkDelays::poll() {
  if (next_look_ == kNever) return kNever;
  const Micros now = clock_.now();
  if (now < next_look_) return next_look_;
  const uint32_t version_before = version_;
  const bool is_round = now >= next_round_;
  const bool may_probe = now >= probed_at_ + spacing_;
  if (is_round) {
    spacing_ = least_spacing(now);
    next_round_ = now + std::max(kRoundPeriod, spacing_);
  }
  next_look_ = kNever;
  for (auto& [peer, link] : links_) {
    if (now >= link.watched_until) continue;
    if (is_round || (may_probe && now >= doubted_from(link, now))) probe(peer, link, now);
    next_look_ =
        std::min({next_look_, next_round_, std::max(doubted_from(link, now), probed_at_ + spacing_)});
  }
  // The lane's other actors have been polled already.
  return version_ == version_before ? next_look_ : now;
}

}  // namespace moehub
