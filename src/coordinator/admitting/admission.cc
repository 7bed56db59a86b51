#include "coordinator/admitting/admission.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "plan/cost_model.h"

namespace moehub {

uint64_t prompt_backlog_limit(const ClusterConfig& config, const ModelConfig& model, GroupId group) {
  // At the workers' best speed. Decoding and small batches take several times that.
  constexpr int kBacklogsInADeadline = 8;
  return positions_within(config.settings.deadline / kBacklogsInADeadline, config, model, group) /
         config.coordinators(group).size();
}

void Admission::add_running(OwnerId owner) {
  ++owners_[owner].running;
  ++running_;
}

void Admission::remove_running(OwnerId owner) {
  MOEHUB_CHECK(owners_[owner].running-- > 0);
  --running_;
  forget_if_idle(owner);
}

bool Admission::has_room(OwnerId owner, uint32_t prompt_positions) const {
  const uint64_t ahead = positions_ahead_of(prompt_positions);
  const uint32_t headroom = std::max(1U, max_running_ / 8);
  const bool backlogged = backlog_ > headroom || ahead > max_prompt_positions_;
  if (running_ < max_running_ && !backlogged) return true;
  return runs_less_than_its_share(owner) && running_ < max_running_ + headroom && backlog_ <= 2 * headroom &&
         ahead / 3 * 2 <= max_prompt_positions_;
}

bool Admission::runs_less_than_its_share(OwnerId owner) const {
  const auto use = owners_.find(owner);
  const uint64_t own = use == owners_.end() ? 0 : use->second.running;
  return own * owners_.size() < std::min(running_, max_running_);
}

void Admission::enqueue(OwnerId owner, const Waiting& request) {
  std::deque<Waiting>& waiting = owners_[owner].waiting;
  const auto order = [](const Waiting& one) { return std::pair(one.priority, one.turn()); };
  waiting.insert(std::ranges::upper_bound(waiting, order(request), {}, order), request);
  ++queued_;
}

void Admission::withdraw(OwnerId owner, ReaderKey request) {
  queued_ -=
      std::erase_if(owners_[owner].waiting, [&](const Waiting& one) { return one.request == request; });
  forget_if_idle(owner);
}

std::optional<ReaderKey> Admission::pop_next() {
  if (queued_ == 0) return std::nullopt;
  std::optional<std::tuple<uint32_t, Micros, OwnerId, ReaderKey>> first;
  for (const auto& [owner, use] : owners_) {
    if (use.waiting.empty() || !has_room(owner, 0)) continue;
    const auto next = std::ranges::find_if(
        use.waiting, [this, id = owner](const Waiting& one) { return has_room(id, one.prompt_positions); });
    if (next == use.waiting.end()) continue;
    const std::tuple rank(use.running, next->turn(), owner, next->request);
    first = std::min(first.value_or(rank), rank);
  }
  if (!first) return std::nullopt;
  const auto [running, turn, owner, request] = *first;
  withdraw(owner, request);
  return request;
}

std::optional<ReaderKey> Admission::pop_excess() {
  if (queued_ <= max_queued_) return std::nullopt;
  const auto& [owner, use] = *std::ranges::max_element(owners_, {}, [](const auto& entry) {
    const auto& [running, waiting] = entry.second;
    return waiting.empty() ? std::pair<size_t, Micros>()
                           : std::pair(running + waiting.size(), waiting.back().since);
  });
  const ReaderKey request = use.waiting.back().request;
  withdraw(owner, request);
  return request;
}

std::vector<ReaderKey> Admission::take_unsurveyed() {
  std::vector<ReaderKey> requests;
  if (positions_ahead_of(UINT32_MAX) <= max_prompt_positions_) return requests;
  for (auto& [owner, use] : owners_) {
    for (Waiting& one : use.waiting) {
      if (is_long(one.prompt_positions) && !std::exchange(one.is_surveyed, true))
        requests.push_back(one.request);
    }
  }
  return requests;
}

void Admission::note_cached(OwnerId owner, ReaderKey request, uint32_t positions) {
  const auto use = owners_.find(owner);
  if (use == owners_.end()) return;
  for (Waiting& one : use->second.waiting) {
    if (one.request == request) one.prompt_positions -= std::min(one.prompt_positions, positions);
  }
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
    for (const Waiting& one : use.waiting) oldest = std::min(oldest, one.since);
  }
  return now - oldest;
}

void Admission::forget_if_idle(OwnerId owner) {
  const auto use = owners_.find(owner);
  if (use->second.running == 0 && use->second.waiting.empty()) owners_.erase(use);
}

}  // namespace moehub
