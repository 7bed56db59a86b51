#include "coordinator/admission.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace moehub {

void Admission::add_running(OwnerId owner) {
  ++owners_[owner].running;
  ++running_;
}

void Admission::remove_running(OwnerId owner) {
  MOEHUB_CHECK(owners_[owner].running-- > 0);
  --running_;
  forget_if_idle(owner);
}

bool Admission::has_room(OwnerId owner) const {
  const uint32_t headroom = std::max(1U, max_running_ / 8);
  const bool backlogged = backlog_ > headroom || prompt_positions_ > max_prompt_positions_;
  if (running_ < max_running_ && !backlogged) return true;
  return runs_less_than_its_share(owner) && running_ < max_running_ + headroom && backlog_ <= 2 * headroom &&
         prompt_positions_ / 3 * 2 <= max_prompt_positions_;
}

bool Admission::runs_less_than_its_share(OwnerId owner) const {
  const auto use = owners_.find(owner);
  const uint64_t own = use == owners_.end() ? 0 : use->second.running;
  return own * owners_.size() < std::min(running_, max_running_);
}

void Admission::enqueue(OwnerId owner, ReaderKey request, Micros now) {
  std::deque<Waiting>& waiting = owners_[owner].waiting;
  waiting.insert(std::ranges::upper_bound(waiting, now, {}, &Waiting::since), {request, now});
  ++queued_;
}

void Admission::withdraw(OwnerId owner, ReaderKey request) {
  queued_ -=
      std::erase_if(owners_[owner].waiting, [&](const Waiting& one) { return one.request == request; });
  forget_if_idle(owner);
}

template <typename Rank>
std::map<OwnerId, Admission::Use>::iterator Admission::first_waiting_owner(Rank rank) {
  auto first = owners_.end();
  for (auto owner = owners_.begin(); owner != owners_.end(); ++owner) {
    if (owner->second.waiting.empty()) continue;
    if (first == owners_.end() || rank(owner->second) < rank(first->second)) first = owner;
  }
  return first;
}

std::optional<ReaderKey> Admission::pop_next() {
  if (queued_ == 0) return std::nullopt;
  const auto& [owner, use] =
      *first_waiting_owner([](const Use& one) { return std::pair(one.running, one.waiting.front().since); });
  if (!has_room(owner)) return std::nullopt;
  const ReaderKey request = use.waiting.front().request;
  withdraw(owner, request);
  return request;
}

std::optional<ReaderKey> Admission::pop_excess() {
  if (queued_ <= max_queued_) return std::nullopt;
  const auto& [owner, use] = *first_waiting_owner([](const Use& one) {
    return std::pair(-static_cast<int64_t>(one.running + one.waiting.size()), -one.waiting.back().since);
  });
  const ReaderKey request = use.waiting.back().request;
  withdraw(owner, request);
  return request;
}

std::vector<ReaderKey> Admission::waiting_since(Micros time) const {
  std::vector<ReaderKey> requests;
  for (const auto& [owner, use] : owners_) {
    for (const Waiting& one : use.waiting) {
      if (one.since <= time) requests.push_back(one.request);
    }
  }
  return requests;
}

Micros Admission::longest_wait(Micros now) const {
  Micros oldest = now;
  for (const auto& [owner, use] : owners_) {
    if (!use.waiting.empty()) oldest = std::min(oldest, use.waiting.front().since);
  }
  return now - oldest;
}

void Admission::forget_if_idle(OwnerId owner) {
  const auto use = owners_.find(owner);
  if (use->second.running == 0 && use->second.waiting.empty()) owners_.erase(use);
}

}  // namespace moehub
