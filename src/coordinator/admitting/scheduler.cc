#include "coordinator/admitting/scheduler.h"

#include <algorithm>
#include <numeric>

namespace moehub {
namespace {

constexpr Micros kNewsLife = kSecond;

bool is_busy(const MemberLoad& load) {
  return load.people.running + load.people.queued + load.flex.running + load.flex.queued +
             load.flex_at_lanes >
         0;
}

TierLoad demand_of(const Admission& admission) { return {admission.running(), admission.queued()}; }

}  // namespace

Scheduler::Scheduler(const StreamOptions& options, const Condition& condition, const AwakeClock& clock,
                     Transport& transport, Admissions& admissions)
    : options_(options),
      condition_(condition),
      clock_(clock),
      transport_(transport),
      admissions_(admissions),
      self_(transport.self().node()),
      hubs_(options.settings.hub_lanes) {}

void Scheduler::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  envelope.handle<HubLoad>([&](const HubLoad& load) {
    const size_t hub = from.lane() - kFirstHubLane;
    if (from.node() != self_ || hub >= hubs_.size()) return;
    hubs_[hub] = load;
    policy_.prompts = load.sizes;
  });
  envelope.handle<FlexAtLane>([&](const FlexAtLane& line) {
    if (from.node() == self_) flex_at_lanes_[from.lane()] = line.requests;
  });
  envelope.handle<LoadNews>([&](const LoadNews& news) {
    if (news.load.computes) admissions_.peers_computed_at = clock_.now();
    if (is_busy(news.load) && std::ranges::count(options_.members, from.node()) > 0) {
      // Until now, each of the two has taken the whole budget for its own.
      if (peers_.insert_or_assign(from.node(), Peer{news, clock_.now()}).second) due_ = 0;
    } else {
      peers_.erase(from.node());
    }
  });
}

MemberLoad Scheduler::own_load() const {
  return {.people = demand_of(admissions_.people),
          .flex = demand_of(admissions_.flex),
          .flex_at_lanes = std::reduce(flex_at_lanes_.begin(), flex_at_lanes_.end()),
          .computes = clock_.now() - admissions_.computed_at < kNewsLife};
}

SchedulingState Scheduler::state(uint32_t queued_here) const {
  SchedulingState state = state_;
  state.queued_here = queued_here;
  return state;
}

Micros Scheduler::next_due() const {
  return is_settled_ && peers_.empty() && !is_busy(own_load()) ? kNever : due_;
}

bool Scheduler::poll() {
  const Micros now = clock_.now();
  if (now < next_due()) return false;
  due_ = now + kSchedulingPeriod;
  std::erase_if(peers_, [&](const auto& peer) { return now - peer.second.heard_at >= kNewsLife; });
  MemberLoad own = own_load();
  if (!is_busy(own)) std::ranges::fill(hubs_, HubLoad{});
  own.hubs = sum_of(hubs_);
  // Its steps then say nothing about the workers.
  if (condition_.health.lags) own.hubs.step_us = 0;
  is_settled_ = !is_busy(own) && peers_.empty();
  share_out(own);
  if (!std::exchange(was_busy_, is_busy(own)) && !was_busy_) return true;
  for (const NodeId member : options_.members) {
    if (member != self_) transport_.send(Address::of(member), LoadNews{own, state_.budget});
  }
  return true;
}

void Scheduler::share_out(const MemberLoad& own) {
  std::vector<MemberLoad> members;
  members.reserve(peers_.size() + 1);
  for (const auto& [node, peer] : peers_) members.push_back(peer.news.load);
  const size_t self = std::distance(peers_.begin(), peers_.lower_bound(self_));
  members.insert(members.begin() + self, own);

  const bool leads = peers_.empty() || (self == 0 && was_busy_);
  const Budget& last = leads ? state_.budget : peers_.begin()->second.news.budget;
  // A member that ended a rest a period early would spoil the first one's measurement, again and again.
  const Budget budget = leads || last.bare.resting_us == 0 ? next_budget(policy_, last, members) : last;
  state_ = state_of(policy_, budget, members);
  const BudgetShare share = share_of(policy_, budget, members, self, hubs_);
  admissions_.people.set_max_running(share.streams);
  admissions_.flex.set_max_running(share.flex_streams);
  for (size_t hub = 0; hub < hubs_.size(); ++hub) {
    Allowance allowance = share.hubs[hub];
    allowance.group_streams = state_.group.people.running + state_.group.hubs.flex_decoding;
    transport_.send(Address::of(self_, kFirstHubLane + hub), allowance);
  }
}

}  // namespace moehub
