#include "membership/worker_agent.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kUnaskedReportInterval = 2 * kRollCallInterval;
constexpr Micros kLoadRetryInterval = 5 * kSecond;
constexpr Micros kLeavingCheckInterval = 20 * kMillisecond;

}  // namespace

WorkerAgent::WorkerAgent(const ClusterConfig& config, const Layout& layout, PartHost& host, Clock& clock,
                         Transport& transport, uint64_t seed)
    : part_count_(layout.part_count()), host_(host), clock_(clock), transport_(transport), boot_(seed) {
  MOEHUB_CHECK(config.find(transport.self().node()));
  reconfigure(config);
}

void WorkerAgent::reconfigure(const ClusterConfig& config) {
  const NodeConfig* self = config.find(transport_.self().node());
  if (!self) return;
  settings_ = config.settings;
  spare_ = self->spare;
  coordinators_of_.clear();
  for (const NodeConfig& node : config.nodes) {
    const bool may_serve = spare_ || node.group == self->group;
    if (node.role == Role::kCoordinator && may_serve) coordinators_of_[node.group].push_back(node.id());
  }
  if (!spare_ || group_) join(spare_ ? *group_ : self->group);
}

void WorkerAgent::join(GroupId group) {
  if (group_ != group) assignment_.plan = 0;
  group_ = group;
  report_due_.clear();
  for (const NodeId coordinator : coordinators_of_[group]) report_due_[coordinator] = 0;
  changed_ = true;
}

void WorkerAgent::on_message(const Envelope& envelope) {
  if (envelope.handle<Claim>([&](const Claim& claim) { on_claim(envelope.from, claim); })) return;
  if (envelope.handle<NodeFacts>([&](const NodeFacts& facts) { facts_ = facts; })) return;
  if (answer_sounding(envelope, clock_, transport_)) return;
  if (envelope.from.lane() != kControlLane || !report_due_.contains(envelope.from.node())) return;
  envelope.handle<RollCall>([&](const RollCall& call) { report(envelope.from.node(), call.sent_at); });
  envelope.handle<Assignment>([&](const Assignment& assignment) { on_assignment(assignment); });
  envelope.handle<SetDraining>([&](const SetDraining& order) { set_draining(order.draining); });
}

void WorkerAgent::on_claim(Address from, const Claim& claim) {
  if (!group_ && !drain_.is_on() && coordinators_of_.contains(claim.group)) {
    MOEHUB_PROBE("membership.spare_claimed");
    spdlog::info("claimed by group {}", claim.group);
    join(claim.group);
  } else if (group_ != claim.group) {
    transport_.send(from, ClaimRefused{});
  }
}

void WorkerAgent::on_assignment(const Assignment& assignment) {
  if (assignment.plan < assignment_.plan) {
    MOEHUB_PROBE("membership.old_plan_refused");
    return;
  }
  if (std::ranges::any_of(assignment.parts, [&](PartId part) { return part >= part_count_; })) return;
  changed_ |= assignment.plan != assignment_.plan;
  assignment_ = assignment;
  next_turn_ = 0;
}

void WorkerAgent::drain() {
  set_draining(true);
  drain_.make_final();
}

void WorkerAgent::set_draining(bool draining) {
  if (!drain_.set(draining, clock_.now())) return;
  host_.set_draining(draining);
  changed_ = true;
}

bool WorkerAgent::drained() const {
  return drain_.notice_is_over(clock_.now()) &&
         std::ranges::all_of(host_.load().parts, [](const PartUse& use) { return use.streams == 0; });
}

Micros WorkerAgent::poll() {
  const Micros now = clock_.now();
  if (!changed_ && now < next_turn_) return next_turn_;
  drop_released_parts();
  load_assigned_parts();

  next_turn_ = kNever;
  for (const auto& [coordinator, due] : report_due_) {
    if (changed_ || now >= due) report(coordinator, 0);
    next_turn_ = std::min(next_turn_, due);
  }
  changed_ = false;
  if (spare_ && group_ && assignment_.dismissed && loaded_.empty() && !loading_) {
    spdlog::info("no longer needed by group {}", *group_);
    group_.reset();
    report_due_.clear();
    assignment_ = {};
  }
  if (loading_) {
    next_turn_ = std::min(next_turn_, now + std::clamp((now - load_began_) / 8, kMillisecond, kSecond / 10));
  }
  if (!leaving_since_.empty()) next_turn_ = std::min(next_turn_, now + kLeavingCheckInterval);
  return next_turn_;
}

void WorkerAgent::drop_released_parts() {
  const Micros now = clock_.now();
  for (const PartId part : std::set(loaded_)) {
    if (holds(assignment_.parts, part)) {
      leaving_since_.erase(part);
      continue;
    }
    const Micros leaving_for = now - leaving_since_.try_emplace(part, now).first->second;
    if (!holds(assignment_.released, part) || leaving_for < kLeavingNotice) continue;
    const auto in_use = [part](const PartUse& use) { return use.part == part && use.streams > 0; };
    const bool can_wait = !assignment_.urgent && leaving_for < settings_.worker_drain_time();
    if (can_wait && std::ranges::any_of(host_.load().parts, in_use)) continue;
    MOEHUB_PROBE("membership.part_dropped");
    spdlog::info("dropped part {}", part);
    host_.drop(part);
    loaded_.erase(part);
    leaving_since_.erase(part);
    changed_ = true;
  }
}

void WorkerAgent::load_assigned_parts() {
  const Micros now = clock_.now();
  if (loading_) {
    const std::optional<Result<>> outcome = host_.finish_load();
    if (!outcome) return;
    if (*outcome) {
      loaded_.insert(*loading_);
      fault_.clear();
      spdlog::info("loaded part {} ({} of {}) in {} ms", *loading_, loaded_.size(), assignment_.parts.size(),
                   (now - load_began_) / kMillisecond);
    } else {
      fault_ = outcome->error().message;
      retry_load_at_ = now + kLoadRetryInterval;
      spdlog::error("cannot load part {}: {}", *loading_, fault_);
    }
    loading_.reset();
    changed_ = true;
    drop_released_parts();
  }
  const auto next =
      std::ranges::find_if(assignment_.parts, [&](PartId part) { return !loaded_.contains(part); });
  if (next == assignment_.parts.end()) return fault_.clear();
  // The new parts may need the memory of those that are leaving.
  if (!leaving_since_.empty() || now < retry_load_at_) return;
  loading_ = *next;
  load_began_ = now;
  host_.begin_load(*next);
}

void WorkerAgent::report(NodeId coordinator, Micros answers) {
  report_due_[coordinator] = clock_.now() + kUnaskedReportInterval;
  transport_.send(Address::of(coordinator), NodeReport{.boot = boot_,
                                                       .group = *group_,
                                                       .answers = answers,
                                                       .wall = clock_.wall(),
                                                       .draining = drain_.is_on(),
                                                       .drained = drained(),
                                                       .link_bytes = host_.link_bytes(),
                                                       .facts = facts_,
                                                       .worker = {.plan = assignment_.plan,
                                                                  .assigned = assignment_.parts,
                                                                  .loaded = {loaded_.begin(), loaded_.end()},
                                                                  .fault = fault_,
                                                                  .load = host_.load()}});
}

}  // namespace moehub
