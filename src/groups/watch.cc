#include "groups/watch.h"

#include <algorithm>

namespace moehub {
namespace {

constexpr Micros kLookInterval = 5 * kMillisecond;
constexpr Micros kAskInterval = 100 * kMillisecond;
constexpr Micros kAskWhenQuietFor = 10 * kMillisecond;
// Twice the longest lull applies if that is more, so that a distant or busy coordinator is not left for that.
constexpr Micros kLeastSilence = 40 * kMillisecond;
constexpr Micros kLullFadeTime = 2 * kSecond;
// Twice what a lost worker costs, and several gaps of a slow model.
constexpr Micros kLeastStarvation = 200 * kMillisecond;
constexpr Micros kGapsInStarvation = 8;
// Longer than coordinators differ in noticing an outage that they share.
constexpr Micros kNotServingLimit = 500 * kMillisecond;
constexpr Micros kGoneAfterSilenceTimeout = 400 * kMillisecond;
// By then it knows itself whether it serves.
constexpr Micros kDoubtTime = 3 * kSecond;
constexpr Micros kInTouchTime = 3 * kAskInterval;
constexpr Micros kIdleLinkLife = 10 * kSecond;

void add_to_average(Micros& average, Micros gap) { average += (gap - average) / 16; }

}  // namespace

CoordinatorWatch::Remote& CoordinatorWatch::remote_at(NodeId node, Micros now) {
  const auto [entry, added] = remotes_.try_emplace(node);
  if (added) {
    const GroupNews* group = chooser_.group_of(node);
    entry->second = {
        .usual_gap = &usual_gaps_.try_emplace(group != nullptr ? group->group : 0, kSecond).first->second,
        .used_at = now};
  }
  return entry->second;
}

void CoordinatorWatch::add_reader(NodeId node) {
  const Micros now = clock_.now();
  if (remotes_.empty()) next_look_ = looked_at_ = now;
  Remote& remote = remote_at(node, now);
  if (remote.readers++ > 0) return;
  remote.heard_at = now;
  remote.asked_in_vain = 0;
  next_look_ = std::min(next_look_, now + kLookInterval);
}

void CoordinatorWatch::remove_reader(NodeId node, bool flowing) {
  const auto found = remotes_.find(node);
  if (found == remotes_.end()) return;
  --found->second.readers;
  found->second.flowing -= flowing;
  found->second.used_at = clock_.now();
}

// This may add a coordinator that has dialled back to answer late, so that its link is closed again.
Micros CoordinatorWatch::on_heard(NodeId node, Micros now) {
  Remote& remote = remote_at(node, now);
  remote.in_touch_until = now + kInTouchTime;
  remote.asked_in_vain = 0;
  const Micros lull = now - std::exchange(remote.heard_at, now);
  if (remote.readers > 0 && lull < chooser_.table().silence_timeout)
    remote.longest_lull = std::max(remote.longest_lull, lull);
  return remote.answered_as_of;
}

void CoordinatorWatch::on_tokens(NodeId node, std::optional<Micros> gap, Micros now) {
  Remote& remote = remote_at(node, now);
  remote.token_at = now;
  if (gap) {
    add_to_average(*remote.usual_gap, *gap);
  } else {
    ++remote.flowing;
  }
}

void CoordinatorWatch::note_gap(NodeId node, Micros gap) {
  add_to_average(*remote_at(node, clock_.now()).usual_gap, gap);
}

void CoordinatorWatch::on_answer(NodeId node, const StillHere& answer) {
  Remote& remote = remote_at(node, clock_.now());
  remote.answered_as_of = answer.asked_at;
  remote.lags = answer.lags;
  const bool is_fit = answer.serving && !answer.lags;
  remote.serving_as_of = is_fit ? answer.asked_at : 0;
  remote.unfit_since = is_fit ? kNever : std::min(remote.unfit_since, clock_.now());
}

void CoordinatorWatch::doubt(NodeId node) {
  Remote& remote = remote_at(node, clock_.now());
  remote.serving_as_of = 0;
  remote.doubted_until = clock_.now() + kDoubtTime;
}

bool CoordinatorWatch::doubts(NodeId node) const {
  const auto found = remotes_.find(node);
  if (found == remotes_.end()) return false;
  const Remote& remote = found->second;
  return remote.serving_as_of < remote.doubted_until || remote.unfit_since != kNever;
}

bool CoordinatorWatch::is_in_touch(NodeId node) {
  const Micros now = clock_.now();
  Remote& remote = remote_at(node, now);
  if (now < remote.in_touch_until) return true;
  if (remote.readers <= 1) ask(node, remote, now);
  return false;
}

void CoordinatorWatch::ask(NodeId node, Remote& remote, Micros now) {
  remote.asked_at = now;
  transport_.send(Address::of(node), AreYouThere{now});
}

std::vector<CoordinatorWatch::Finding> CoordinatorWatch::look() {
  const Micros now = clock_.now();
  // While this lane stood still it asked nobody, so that time is nobody else's fault.
  const Micros overslept = now - std::exchange(next_look_, now + kAskInterval);
  const Micros elapsed = std::min(now - std::exchange(looked_at_, now), kLullFadeTime);
  std::vector<std::pair<NodeId, Symptom>> suspects;
  for (auto entry = remotes_.begin(); entry != remotes_.end();) {
    auto& [node, remote] = *entry;
    const bool is_missed = doubts(node) && chooser_.group_of(node) != nullptr;
    if (remote.readers == 0 && now - remote.used_at > kIdleLinkLife && !is_missed) {
      transport_.hang_up(Address::of(node));
      entry = remotes_.erase(entry);
      continue;
    }
    ++entry;
    remote.heard_at = std::min(now, remote.heard_at + overslept);
    remote.token_at = std::min(now, remote.token_at + overslept);
    remote.asked_in_vain += std::min(elapsed, kAskInterval);
    remote.longest_lull -= remote.longest_lull * elapsed / kLullFadeTime;
    const bool fell_quiet =
        remote.readers > 0 && now - remote.heard_at >= kAskWhenQuietFor && remote.asked_at <= remote.heard_at;
    if (fell_quiet || (now - remote.asked_at >= kAskInterval && (remote.readers > 0 || doubts(node))))
      ask(node, remote, now);
    if (remote.readers == 0) continue;
    next_look_ = now + kLookInterval;
    if (const std::optional<Symptom> symptom = symptom_of(remote, now)) {
      remote.suspected_at = now;
      suspects.emplace_back(node, *symptom);
    }
  }
  std::vector<Finding> findings;
  for (const auto& [node, symptom] : suspects) {
    const bool has_heir = symptom.trouble == Trouble::kGone || another_does_better(node, symptom, now);
    if (has_heir && now - symptom.since >= symptom.limit) findings.push_back({node, symptom.trouble});
  }
  return findings;
}

std::optional<CoordinatorWatch::Symptom> CoordinatorWatch::symptom_of(const Remote& remote,
                                                                      Micros now) const {
  const Micros silence_timeout = chooser_.table().silence_timeout;
  if (remote.asked_in_vain > silence_timeout + kGoneAfterSilenceTimeout)
    return Symptom{Trouble::kGone, remote.heard_at, 0};
  const Micros silence = std::min(std::max(2 * remote.longest_lull, kLeastSilence), silence_timeout / 2);
  const Micros starvation = std::max(kGapsInStarvation * *remote.usual_gap, kLeastStarvation);
  for (const Symptom symptom :
       {Symptom{Trouble::kSilent, remote.heard_at, silence},
        Symptom{Trouble::kNotServing, remote.unfit_since, kNotServingLimit},
        Symptom{Trouble::kLagging, remote.lags ? remote.unfit_since : kNever, 0},
        Symptom{Trouble::kStarved, remote.flowing > 0 ? remote.token_at : kNever, starvation}}) {
    if (symptom.since <= now - symptom.limit / 2) return symptom;
  }
  return std::nullopt;
}

// Only an answer to a question that was put after the trouble showed counts.
bool CoordinatorWatch::another_does_better(NodeId node, const Symptom& symptom, Micros now) {
  const GroupNews* group = chooser_.group_of(node);
  if (group == nullptr) return false;
  const Micros showed_at = std::max(symptom.since + symptom.limit / 2, now - kNotServingLimit);
  // After an outage that they shared, the first to get going again is no better than the rest.
  const Micros calm_for = std::min((now - symptom.since) / 2, kDoubtTime);
  bool found = false;
  for (const CoordinatorLoad& peer : group->coordinators) {
    if (peer.node == node) continue;
    Remote& other = remote_at(peer.node, now);
    other.used_at = now;
    if (other.asked_at < showed_at || now - other.asked_at >= kAskInterval) ask(peer.node, other, now);
    found |= other.serving_as_of >= showed_at && now - other.suspected_at >= calm_for;
  }
  return found;
}

}  // namespace moehub
