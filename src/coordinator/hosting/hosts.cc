#include "coordinator/hosting/hosts.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/backlog.h"
#include "protocol/block_names.h"

namespace moehub {
namespace {

constexpr Micros kLeastWaitForRoom = kSecond;
// So that a large stream stays in one line long enough to reach its head.
constexpr uint32_t kMostDoublings = 5;
// From hosts that still compute, as while their workers drain. Each stream then waits for little more than
// its own replay.
constexpr size_t kMostInFlightAtLeisure = 4;

}  // namespace

Hosts::Hosts(const StreamOptions& options, const AwakeClock& clock, Transport& transport, OwnHubs& own_hubs,
             RowSeeker& seeker, const Admissions& admissions, uint64_t seed)
    : options_(options),
      clock_(clock),
      transport_(transport),
      own_hubs_(own_hubs),
      seeker_(seeker),
      admissions_(admissions),
      self_(transport.self().node()),
      sessions_(clock, transport, seed, std::bind_front(&Hosts::on_session_ended, this)) {
  update({.groups = {{.age = 0, .coordinators = {{self_}}}}}, coverage_);
}

void Hosts::update(GroupTable groups, Coverage coverage) {
  groups_ = std::move(groups);
  GroupNews& home = *group_of(self_);
  home.model_fingerprint = options_.model_fingerprint;
  for (CoordinatorLoad& one : home.coordinators)
    one.hosts = one.node == self_ && coverage == Coverage::kWhole;

  const bool was_whole = std::exchange(coverage_, coverage) == Coverage::kWhole;
  if (coverage == Coverage::kWhole && !was_whole) return_to_own_workers();
  leave_closed_hosts();
  std::ranges::copy(homeless_, std::back_inserter(due_));

  const Micros now = clock_.now();
  for (auto next = stays_.begin(); next != stays_.end();) {
    auto& [id, stay] = *next++;
    if (stay.room_until == 0 ? stay.wants_tokens : stay.room_until > now) continue;
    stay.room_until = 0;
    forget_if_over(id);
  }
  std::set<NodeId> in_use;
  streams_away_ = 0;
  for (const auto& [id, stay] : stays_) {
    if (stay.ordered == 0 || stay.ordered == self_) continue;
    in_use.insert(stay.ordered);
    streams_away_ += stay.wants_tokens;
  }
  for (const GroupNews& group : groups_.groups) {
    for (const CoordinatorLoad& one : group.coordinators) {
      if (group.fresh() && one.hosts && sessions_.doubts(one.node)) in_use.insert(one.node);
    }
  }
  sessions_.keep([&](NodeId host) { return in_use.contains(host); });
}

void Hosts::leave_closed_hosts() {
  std::set<NodeId> closed;
  for (const GroupNews& group : groups_.groups) {
    for (const CoordinatorLoad& one : group.coordinators) {
      if (!one.hosts || (one.lags && one.node != self_)) closed.insert(one.node);
    }
  }
  size_t in_flight = std::ranges::count_if(stays_, [](const auto& it) { return it.second.is_in_flight; });
  for (auto& [id, stay] : stays_) {
    const bool is_stuck = stay.host == self_ && coverage_ == Coverage::kLacking;
    if (!closed.contains(stay.host) || (!is_stuck && in_flight >= kMostInFlightAtLeisure)) continue;
    const std::vector<HostCandidate> others = candidates({id, stay.model_fingerprint});
    if (others.empty() || (news_of(stay.host).hosts && closed.contains(others.front().host))) continue;
    ++in_flight;
    MOEHUB_PROBE("guests.left_failing_workers");
    stay.is_in_flight = true;
    displace(id, stay);
  }
}

// Workers that were only out of reach still have the rows that another group is computing again.
void Hosts::return_to_own_workers() {
  for (auto& [id, stay] : stays_) {
    if (stay.model_fingerprint != options_.model_fingerprint || !std::exchange(stay.is_in_flight, false))
      continue;
    MOEHUB_PROBE("guests.turned_back");
    stay.rows_at = groups_.home;
    displace(id, stay);
  }
}

void Hosts::on_session_ended(NodeId host) {
  untold_.erase(host);
  awaiting_link_.erase(host);
  for (auto& [id, stay] : stays_) {
    if (stay.ordered == host) stay.ordered = 0;
    if (stay.host == host) displace(id, stay);
  }
}

void Hosts::displace(const StreamId& id, Stay& stay) {
  stay.host = 0;
  due_.push_back(id);
}

GroupNews* Hosts::group_of(NodeId coordinator) {
  for (GroupNews& group : groups_.groups) {
    if (std::ranges::count(group.coordinators, coordinator, &CoordinatorLoad::node) > 0) return &group;
  }
  return nullptr;
}

CoordinatorLoad& Hosts::news_of(NodeId coordinator) {
  return *std::ranges::find(group_of(coordinator)->coordinators, coordinator, &CoordinatorLoad::node);
}

std::vector<HostCandidate> Hosts::candidates(const HostWanted& wanted) {
  news_of(self_).spare_streams = admissions_.people.spare();
  return host_candidates(groups_, wanted, std::bind_front(&HostSessions::doubts, &sessions_));
}

bool Hosts::others_compute(uint64_t model_fingerprint) const {
  return std::ranges::any_of(
      host_candidates(groups_, {.model_fingerprint = model_fingerprint, .is_saved = true},
                      std::bind_front(&HostSessions::doubts, &sessions_)),
      [this](const HostCandidate& one) { return one.host != self_; });
}

bool Hosts::must_go_away(const StreamId& id, uint64_t model_fingerprint) {
  if (model_fingerprint != options_.model_fingerprint) return true;
  const std::vector<HostCandidate> all = candidates({id, model_fingerprint});
  return !all.empty() && all.front().host != self_;
}

bool Hosts::place(Purpose purpose, const StreamId& id, const Request& request, std::span<const Token> saved) {
  Stay& stay = stays_[id];
  // A gateway can send attempts with one id for different models. The saved one counts.
  if (stay.model_fingerprint != request.model_fingerprint) {
    if (purpose == Purpose::kRoom && (stay.wants_tokens || stay.room_until == kNever)) return false;
    withdraw_orders(id, stay);
    stay = {request.model_fingerprint};
  }
  if (purpose == Purpose::kRoom) stay.room_until = kNever;
  if (purpose == Purpose::kTokens) stay.wants_tokens = true;
  if (stay.host == 0) choose(id, stay, request, saved);
  if (stay.host == 0) return false;
  if (stay.host != self_ && !has_room_for_large(transport_, Address::of(stay.host))) {
    awaiting_link_[stay.host].emplace(request.generation.prompt.size() + saved.size(), id);
    return false;
  }
  if (stay.ordered != stay.host) withdraw_orders(id, stay);
  stay.ordered = stay.host;
  return true;
}

void Hosts::choose(const StreamId& id, Stay& stay, const Request& request, std::span<const Token> saved) {
  homeless_.erase(id);
  seeker_.forget(id);
  if (stay.wants_tokens && !stay.rows_at) stay.rows_at = groups_.home;
  const std::vector<HostCandidate> all =
      candidates({id, request.model_fingerprint, stay.wants_tokens, false, stay.rows_at});
  if (all.size() > 1) {
    const SharingScope scope{request.owner, request.team, request.cache_salt};
    if (const std::optional<NodeId> host = seeker_.choose(
            id, reusable_blocks(request.model_fingerprint, scope, request.generation, saved), all))
      settle(stay, *host);
  } else if (!all.empty()) {
    settle(stay, all.front().host);
  } else if (request.model_fingerprint == options_.model_fingerprint) {
    stay.host = self_;  // whose hubs wait for the workers
  } else {
    homeless_.insert(id);
  }
}

void Hosts::on_chosen(const StreamId& id, NodeId host) {
  if (group_of(host) != nullptr && !sessions_.doubts(host)) settle(stays_.at(id), host);
  due_.push_back(id);
}

void Hosts::settle(Stay& stay, NodeId host) {
  stay.host = host;
  stay.rows_at = group_of(host)->group;
}

bool Hosts::move_for_room(const StreamId& id, const Request& request, size_t saved, Micros since) {
  const auto found = stays_.find(id);
  const Stay before =
      found == stays_.end()
          ? Stay{.model_fingerprint = request.model_fingerprint, .host = self_, .rows_at = groups_.home}
          : found->second;
  // All its rows may be here, so it waits for as long as they would take to compute.
  const auto replay = static_cast<Micros>((request.generation.prompt.size() + saved) * kSecond /
                                          options_.positions_per_second);
  Micros patience = (kLeastWaitForRoom + replay) << std::min(before.moves_for_room, kMostDoublings);
  if (!before.wants_tokens) patience = std::min(patience, options_.settings.queue_timeout / 2);
  if (request.precedence.flex || before.host == 0 ||
      clock_.now() - std::max(since, before.moved_at) < patience)
    return false;
  for (const HostCandidate& other :
       candidates({.id = id, .model_fingerprint = before.model_fingerprint, .needs_spare_room = true})) {
    if (other.host == before.host || other.group == before.rows_at) continue;
    MOEHUB_PROBE("guests.moved_for_room");
    --news_of(other.host).spare_streams;
    if (found != stays_.end()) due_.push_back(id);
    Stay& stay = stays_[id] = before;
    settle(stay, other.host);
    stay.moved_at = clock_.now();
    ++stay.moves_for_room;
    return true;
  }
  return false;
}

std::optional<StreamId> Hosts::next_due() {
  if (!due_.empty()) {
    const StreamId id = due_.front();
    due_.pop_front();
    return id;
  }
  std::erase_if(awaiting_link_, [](const auto& entry) { return entry.second.empty(); });
  for (auto& [host, line] : awaiting_link_) {
    if (has_room_for_large(transport_, Address::of(host))) return line.extract(line.begin()).value().second;
  }
  return std::nullopt;
}

NodeId Hosts::host_of(const StreamId& id) const {
  const auto found = stays_.find(id);
  return found == stays_.end() ? 0 : found->second.host;
}

void Hosts::note_room_found(const StreamId& id) { stays_.at(id).room_until = clock_.now() + kRoomLife; }

void Hosts::give_up_room(const StreamId& id) {
  Stay& stay = stays_[id];
  if (std::exchange(stay.room_until, 0) != 0 && stay.ordered != 0) tell(stay.ordered, GiveUpRoom{id});
  forget_if_over(id);
}

void Hosts::start(const StartStream& order) {
  Stay& stay = stays_.at(order.id);
  // Another attempt may still await its RoomFound.
  if (stay.room_until != kNever) stay.room_until = 0;
  if (stay.host != self_) MOEHUB_PROBE("guests.started_away");
  tell(stay.host, order);
}

void Hosts::note_saved(const StreamId& id, uint32_t count) {
  Stay& stay = stays_.at(id);
  if (stay.ordered == stay.host) stay.is_in_flight = false;
  if (stay.ordered == self_) return own_hubs_.note_saved({id, count});
  if (stay.ordered != 0) untold_[stay.ordered].streams.push_back({id, count});
}

void Hosts::stop(const StreamId& id) {
  if (const NodeId host = stays_[id].ordered; host != 0) tell(host, StopStream{id});
  note_finished(id);
}

void Hosts::note_finished(const StreamId& id) {
  stays_[id].wants_tokens = false;
  forget_if_over(id);
}

void Hosts::withdraw_orders(const StreamId& id, Stay& stay) {
  if (stay.ordered == 0) return;
  if (stay.room_until != 0) tell(stay.ordered, GiveUpRoom{id});
  if (stay.wants_tokens) tell(stay.ordered, StopStream{id});
}

void Hosts::forget_if_over(StreamId id) {
  if (const Stay& stay = stays_.at(id); stay.wants_tokens || stay.room_until != 0) return;
  stays_.erase(id);
  seeker_.forget(id);
  homeless_.erase(id);
}

Micros Hosts::poll() {
  for (const auto& [host, saved] : std::exchange(untold_, {})) sessions_.with(host).tell(saved);
  const Micros next = sessions_.poll();
  if (!due_.empty()) return clock_.now();
  return awaiting_link_.empty() ? next : std::min(next, clock_.now() + kLookForRoomInterval);
}

}  // namespace moehub
