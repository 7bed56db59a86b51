#include "membership/own_lag.h"

#include <fmt/core.h>

#include "base/probe.h"

namespace moehub {

using Reading = LinkDelays::Reading;

// By then the peers have told of a change that all share.
constexpr Micros kTimeToCompareParts = 5 * kRollCallInterval;

void OwnLag::tick(Micros gap_us, Micros now) {
  unfelt_us_ = unfelt_delay(gap_us, view_.layout().kind == LayoutKind::kPerLayer ? view_.model().layers : 1);
  judged_version_.reset();
  farthest_part_ = delay_to_farthest_part(&Reading::at_worst);
  farthest_part_at_best_ = delay_to_farthest_part(&Reading::at_best).value_or(0);
  far_from_a_part_since_ = peer_near_every_part() ? std::min(far_from_a_part_since_, now) : kNever;
  // In an idle group the roll calls are measure enough.
  const auto has_streams = [](const Member& it) { return it.live && it.report.coordinator.streams > 0; };
  if (std::ranges::none_of(view_.members(), has_streams)) return;
  for (const Member& member : view_.members()) {
    if (member.live) delays_.watch(Address::of(member.id), now);
  }
}

// Every step goes to the nearer workers and back, and a run of steps waits for a majority to save it.
std::optional<Micros> OwnLag::own_delay(LinkDelays::Measure measure) const {
  std::vector<Address> workers;
  std::vector<Address> peers;
  for (const Member& member : view_.members()) {
    if (member.live) (member.is_worker() ? workers : peers).push_back(Address::of(member.id));
  }
  const std::optional<Micros> to_workers = delays_.usual(workers, measure);
  if (!to_workers) return {};
  return std::max(*to_workers, delays_.usual(peers, measure).value_or(0) / kRunAhead);
}

// Null if there is none, or none that is proven yet.
const Member* OwnLag::quicker_peer(Micros now) {
  bool is_suspect = false;
  for (const Member& peer : view_.members()) {
    const std::optional<CoordinatorDelay>& theirs = peer.report.delay;
    if (!delay_ || &peer == &view_.self() || !peer.available() || !theirs) continue;
    if (lags() && is_far_slower(delay_->steady_us, theirs->steady_us, true, unfelt_us_)) return &peer;
    if (!is_far_slower(delay_->at_worst_us, theirs->at_worst_us, false, unfelt_us_)) continue;
    is_suspect = true;
    if (proof_from_ == kNever) next_call_ = proof_from_ = now + LinkDelays::kTimeToNotice;
    if (peer.word.answered_call_of >= proof_from_ &&
        is_far_slower(own_delay(&Reading::at_best).value_or(0), theirs->at_worst_us, false, unfelt_us_))
      return &peer;
  }
  if (!is_suspect) next_call_ = proof_from_ = kNever;
  return nullptr;
}

// Every step also needs some holder of each part.
std::optional<Micros> OwnLag::delay_to_farthest_part(LinkDelays::Measure measure) const {
  std::vector<Micros> nearest(view_.layout().part_count(), kNever);
  for (const Holder& holder : view_.roster().holders) {
    const Reading reading = delays_.read(Address::of(holder.node));
    if (!reading.is_known) continue;
    for (const auto* parts : {&holder.parts, &holder.leaving}) {
      for (const PartId part : *parts) nearest[part] = std::min(nearest[part], (reading.*measure)());
    }
  }
  const Micros farthest = std::ranges::max(nearest);
  return farthest == kNever ? std::nullopt : std::optional(farthest);
}

// It must not lag by the other measure, or each could leave the work to the other.
const Member* OwnLag::peer_near_every_part() const {
  for (const Member& peer : view_.members()) {
    const NodeReport& theirs = peer.report;
    if (&peer == &view_.self() || !peer.available() || theirs.lags || !theirs.delay ||
        !theirs.farthest_part_us)
      continue;
    if (is_far_slower(farthest_part_at_best_, *theirs.farthest_part_us, far_from_a_part_since_ != kNever,
                      unfelt_us_))
      return &peer;
  }
  return nullptr;
}

bool OwnLag::judge(Micros now) {
  if (std::exchange(judged_version_, delays_.version()) == delays_.version()) return false;
  delay_.reset();
  if (const std::optional<Micros> steady = own_delay(&Reading::lasting))
    delay_ = {*steady, own_delay(&Reading::at_worst).value_or(0)};
  const Member* peer = quicker_peer(now);
  if (peer == nullptr && far_from_a_part_since_ <= now - kTimeToCompareParts) peer = peer_near_every_part();
  if (lags() == (peer != nullptr)) return false;
  reason_.clear();
  if (peer == nullptr) return true;
  MOEHUB_PROBE("delays.coordinator_lags");
  reason_ = fmt::format("this coordinator's links are far slower than those of {}", peer->config.name);
  return true;
}

}  // namespace moehub
