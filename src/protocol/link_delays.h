#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "protocol/delays.h"
#include "protocol/steady_delay.h"
#include "protocol/toll_meter.h"

namespace moehub {

// One lane's measure of its links. It probes the peers that are watched, and answers all probes. Poll it
// after the actors that use it.
class LinkDelays final : public Actor {
 public:
  // All 0 for a lane of this node.
  struct Reading {
    bool is_known = false;
    Micros steady = 0;
    Micros least = 0;    // of the last few samples
    Micros lately = 0;   // their second longest, or the latest if that is more
    Micros silence = 0;  // for which an echo has been awaited, if that is far longer than usual

    Micros as_a_rule() const { return steady; }
    Micros at_best() const { return least; }
    Micros lasting() const { return std::max(steady, silence); }
    Micros at_worst() const { return std::max(lasting(), lately); }
  };

  using Measure = Micros (Reading::*)() const;

  // All peers are probed together, so a change that they share shows in all before it is believed of any.
  static constexpr Micros kRoundPeriod = 125 * kMillisecond;
  // A lane on a busy host can be this late.
  static constexpr Micros kLeastSilence = 60 * kMillisecond;
  // By then any change of a watched link shows in its reading at worst.
  static constexpr Micros kTimeToNotice = kRoundPeriod + kLeastSilence;

  LinkDelays(const Clock& clock, Transport& transport) : clock_(clock), transport_(transport) {}

  // Has it probed for the next two seconds.
  void watch(Address peer, Micros now);
  void probe_all_now() { next_round_ = next_look_ = 0; }
  void stop_watching(Address peer) { links_[peer].watched_until = 0; }
  // For the answer, just received, to another question that is answered at once.
  void add_sample(Address peer, Micros asked_at);
  Reading read(Address peer) const;
  // The steady round trip, or 0.
  Micros of(Address peer) const { return read(peer).steady; }
  // The age of its oldest probe without an echo, or 0. That echo's sample will be longer still.
  Micros awaited_for(Address peer) const;
  // The lower quartile of those that are known: the delay of this site, and not of this machine.
  std::optional<Micros> usual(std::span<const Address> peers, Measure measure) const;
  // Whether the link between two other lanes is far slower than their links to this one, as `from` last told
  // it. Asking keeps that up to date.
  bool is_quicker_through_here(Address from, Address to, Micros now);
  // For a worker in step. From then on its echoes tell its toll.
  void measure_toll() { meter_.emplace(); }
  Toll own_toll() const { return meter_ ? meter_->read(clock_.now()) : Toll{}; }
  // As the worker last told it.
  Toll toll_of(Address worker) const;
  // Changes whenever a reading does.
  uint32_t version() const { return version_; }

  void on_message(const Envelope& envelope) override;
  Micros poll() override;

 private:
  struct Link {
    SteadyDelay delay;
    Micros watched_until = 0;
    Micros awaited_since = 0;
    uint32_t surprises = 0;   // samples in a row
    uint32_t unanswered = 0;  // probes since the last echo
    Micros silence = 0;
    Toll toll;
    std::set<Address> askers;  // to be told of its next large change
  };
  struct Hearsay {
    Micros round_trip_us = 0;
    Micros ask_at = 0;
  };

  bool is_local(Address peer) const { return peer.node() == transport_.self().node(); }
  void tell(Address asker, Address peer);
  void probe(Address peer, Link& link, Micros now);
  Micros least_spacing(Micros now) const;
  static Micros doubted_from(const Link& link, Micros now);

  const Clock& clock_;
  Transport& transport_;
  std::map<Address, Link> links_;
  std::map<std::pair<Address, Address>, Hearsay> others_links_;
  mutable std::optional<TollMeter> meter_;
  uint32_t version_ = 0;
  Micros next_round_ = 0;
  Micros probed_at_ = 0;
  Micros spacing_ = 0;
  Micros next_look_ = kNever;
};

}  // namespace moehub
