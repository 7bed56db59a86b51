#include "membership/worker_agent.h"

#include <algorithm>
#include <numeric>

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/probe.h"
#include "protocol/ballast.h"

namespace moehub {
namespace {

constexpr Micros kUnaskedReportInterval = 2 * kRollCallInterval;
constexpr Micros kLoadRetryInterval = 5 * kSecond;
// After this a part may be assigned again in place of another, in case its file has been mended.
constexpr Micros kFailureMemory = 60 * kSecond;
constexpr Micros kLeavingCheckInterval = 20 * kMillisecond;

}  // namespace

WorkerAgent::WorkerAgent(const ClusterConfig& config, const Layout& layout, PartHost& host, Clock& clock,
                         Transport& transport, uint64_t seed)
    : part_count_(layout.part_count()), host_(host), clock_(clock), transport_(transport), boot_(seed) {
  const NodeConfig* self = config.find(transport.self().node());
  MOEHUB_CHECK(self != nullptr);
  memory_ = self->memory;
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
  if (spare_ && group_ && !coordinators_of_.contains(*group_)) {
    // Nobody is left to dismiss it.
    assignment_ = {.released = std::vector<PartId>(part_count_), .urgent = true, .dismissed = true};
    std::iota(assignment_.released.begin(), assignment_.released.end(), 0);
    report_due_.clear();
    changed_ = true;
  } else if (!spare_ || group_) {
    join(spare_ ? *group_ : self->group);
  }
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
  changed_ |= envelope.handle<AuditState>([&](const AuditState& state) { audits_ = state; });
  if (envelope.from.lane() != kControlLane || !report_due_.contains(envelope.from.node())) return;
  envelope.handle<RollCall>([&](const RollCall& call) {
    serving_until_[envelope.from.node()] = call.serving ? clock_.now() + settings_.silence_timeout : 0;
    key_alarms_ += call.key_alarm;
    report(envelope.from.node(), call.sent_at);
  });
  envelope.handle<Assignment>([&](const Assignment& assignment) { on_assignment(assignment); });
  envelope.handle<SetDraining>([&](const SetDraining& order) {
    if (clock_.wall() < order.void_from) set_draining(order.draining);
  });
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
  const bool adds_ballast = now >= ballast_at_;
  if (adds_ballast) ballast_at_ = now + kBallastPeriod;
  for (const auto& [coordinator, due] : report_due_) {
    if (changed_ || now >= due) report(coordinator, 0);
    if (adds_ballast) transport_.send(Address::of(coordinator), Ballast{Bytes(kJumboFrameBytes)});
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
    note_load(*loading_, *outcome, now);
    loading_.reset();
    drop_released_parts();
  }
  changed_ |= std::erase_if(failures_, [&](const auto& failure) {
                return now - failure.second.at > kFailureMemory && !holds(assignment_.parts, failure.first);
              }) > 0;
  // The new parts may need the memory of those that are leaving.
  if (!leaving_since_.empty()) return;
  loading_ = next_to_load(now);
  if (!loading_) return;
  load_began_ = now;
  host_.begin_load(*loading_);
}

void WorkerAgent::note_load(PartId part, const Result<>& outcome, Micros now) {
  changed_ = true;
  if (!outcome) {
    failures_[part] = {outcome.error().message, now};
    return spdlog::error("cannot load part {}: {}", part, outcome.error().message);
  }
  loaded_.insert(part);
  failures_.erase(part);
  spdlog::info("loaded part {} ({} of {}) in {} ms", part, loaded_.size(), assignment_.parts.size(),
               (now - load_began_) / kMillisecond);
}

// Those that have not failed go first.
std::optional<PartId> WorkerAgent::next_to_load(Micros now) const {
  std::optional<PartId> next;
  Micros failed_at = now - kLoadRetryInterval;
  for (const PartId part : assignment_.parts) {
    if (loaded_.contains(part)) continue;
    const auto failure = failures_.find(part);
    if (failure == failures_.end()) return part;
    if (failure->second.at > failed_at) continue;
    next = part;
    failed_at = failure->second.at;
  }
  return next;
}

WorkerState WorkerAgent::state() const {
  WorkerState state{.plan = assignment_.plan,
                    .assigned = assignment_.parts,
                    .loaded = {loaded_.begin(), loaded_.end()},
                    .memory = memory_,
                    .load = host_.load()};
  for (const auto& [part, failure] : failures_) {
    state.unloadable.push_back(part);
    if (state.fault.empty() && holds(assignment_.parts, part)) state.fault = failure.message;
  }
  return state;
}

void WorkerAgent::report(NodeId coordinator, Micros answers) {
  report_due_[coordinator] = clock_.now() + kUnaskedReportInterval;
  const bool hears_another_serve = std::ranges::any_of(serving_until_, [&](const auto& entry) {
    return entry.first != coordinator && clock_.now() < entry.second;
  });
  transport_.send(Address::of(coordinator), NodeReport{.boot = boot_,
                                                       .group = *group_,
                                                       .answers = answers,
                                                       .wall = clock_.wall(),
                                                       .draining = drain_.is_on(),
                                                       .drained = drained(),
                                                       .link_bytes = host_.link_bytes(),
                                                       .facts = facts_,
                                                       .worker = state(),
                                                       .hears_another_serve = hears_another_serve,
                                                       .key_alarms = key_alarms_,
                                                       .audits = audits_});
}

}  // namespace moehub
