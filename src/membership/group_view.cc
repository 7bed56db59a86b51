#include "membership/group_view.h"

#include <algorithm>
#include <set>
#include <tuple>

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kHoldUpMemory = 30 * kSecond;
constexpr Micros kLongestWaitForBusyWorker = 10 * kSecond;

bool is_busy(const Member& member, Micros now) {
  return member.longest_hold_up > 0 && now - member.held_up_at.value_or(0) < kHoldUpMemory;
}

void note_hold_up(Member& member, Micros now) {
  const bool repeats = member.held_up_at && now - *member.held_up_at < kHoldUpMemory;
  member.longest_hold_up = repeats ? std::max(member.longest_hold_up, now - member.last_answer) : 0;
  member.held_up_at = now;
}

// The fields that the roster and the plan depend on.
auto standing(const NodeReport& report) {
  return std::tie(report.boot, report.draining, report.can_propose, report.worker.plan,
                  report.worker.assigned, report.worker.loaded, report.worker.unloadable, report.worker.fault,
                  report.audits.rivals);
}

// Before `report` replaces the member's last.
void note_progress(Member& member, const NodeReport& report, Micros now) {
  const WorkerState& before = member.report.worker;
  const WorkerState& worker = report.worker;
  const bool restarted = report.boot != member.report.boot;
  if (restarted && !has_tried_all(before)) ++member.failed_starts;
  if (worker.plan != 0 && has_tried_all(worker)) member.failed_starts = 0;
  const bool waits_to_drop = !std::ranges::includes(worker.assigned, worker.loaded);
  if (member.failed_starts == 0 &&
      (restarted || has_tried_all(worker) || waits_to_drop || worker.loaded != before.loaded)) {
    member.last_progress = now;
  }
}

}  // namespace

bool has_tried_all(const WorkerState& worker) {
  return std::ranges::all_of(worker.assigned, [&](PartId part) {
    return holds(worker.loaded, part) || holds(worker.unloadable, part);
  });
}

Micros Member::round_trip() const {
  std::vector<Echo> sorted(echoes.begin(), echoes.end());
  std::ranges::sort(sorted);
  return sorted.empty() ? 0 : sorted[(sorted.size() - 1) / 2].round_trip;
}

// The quickest echo has the smallest error.
Micros Member::clock_offset() const { return echoes.empty() ? 0 : std::ranges::min(echoes).clock_offset; }

GroupView::GroupView(const ClusterConfig& config, ModelConfig model, Layout layout, NodeId self, Micros now)
    : model_(std::move(model)), layout_(std::move(layout)), self_(self), group_(config.find(self)->group) {
  reconfigure(config, now);
  find(self)->live = true;
}

void GroupView::reconfigure(const ClusterConfig& config, Micros now) {
  const NodeConfig* self = config.find(self_);
  if (!self || self->role != Role::kCoordinator || self->group != group_) {
    return spdlog::error("ignoring a cluster file in which this node is not a coordinator of group {}",
                         group_);
  }
  config_ = config;
  std::vector<Member> earlier = std::exchange(members_, {});
  for (const NodeConfig& node : config_.nodes) {
    const auto known = index_.find(node.id());
    if (node.spare ? known == index_.end() : node.group != group_) continue;
    Member& member = add(node, now);
    if (known == index_.end()) continue;
    earlier[known->second].config = node;
    earlier[known->second].failure_domain = member.failure_domain;
    member = std::move(earlier[known->second]);
  }
  index_members();
}

Member& GroupView::add(const NodeConfig& node, Micros now) {
  return members_.emplace_back(Member{.config = node,
                                      .id = node.id(),
                                      .failure_domain = config_.failure_domain(node, group_),
                                      .last_available = now,
                                      .last_progress = now});
}

void GroupView::index_members() {
  index_.clear();
  for (size_t i = 0; i < members_.size(); ++i) index_[members_[i].id] = i;
  changed_ = true;
}

const Member* GroupView::find(NodeId node) const {
  const auto found = index_.find(node);
  return found == index_.end() ? nullptr : &members_[found->second];
}

Member* GroupView::find(NodeId node) { return const_cast<Member*>(std::as_const(*this).find(node)); }

Member* GroupView::record(NodeId from, const NodeReport& report, Micros now, Micros wall) {
  const auto unknown = [&](PartId part) { return part >= layout_.part_count(); };
  if (report.group != group_ || std::ranges::any_of(report.worker.assigned, unknown) ||
      std::ranges::any_of(report.worker.loaded, unknown) ||
      std::ranges::any_of(report.worker.unloadable, unknown)) {
    return nullptr;
  }
  Member* member = find(from);
  if (!member) {
    const NodeConfig* node = config_.find(from);
    if (!node || !node->spare) return nullptr;
    member = &add(*node, now);
    index_members();
  }
  changed_ |= standing(report) != standing(member->report);
  note_progress(*member, report, now);
  if (!member->heard || report.boot != member->report.boot || report.key_alarms != member->report.key_alarms)
    member->word.quiet_since = now;
  if (report.boot != member->report.boot) {
    member->held_up_at.reset();
    member->longest_hold_up = 0;
  }
  member->report = report;
  member->heard = true;
  if (report.answers > 0 && report.answers <= now) {
    if (!member->live) {
      spdlog::info("{} is up", member->config.name);
      member->echoes.clear();
      member->live = changed_ = true;
    }
    // So late an answer shows that the link held.
    const Micros timeout = config_.settings.silence_timeout;
    if (now - member->last_answer > timeout && now - report.answers > timeout / 2) note_hold_up(*member, now);
    member->last_answer = now;
    member->overdue = false;
    member->word.answered_call_of = report.answers;
    member->echoes.push_back(Member::Echo::of(now - report.answers, report.wall, wall));
    if (member->echoes.size() > Member::kEchoesKept) member->echoes.pop_front();
  }
  if (member->available()) member->last_available = now;
  return member;
}

void GroupView::lose(Member& member, const char* why) {
  spdlog::warn("{} is down: {}", member.config.name, why);
  member.live = member.overdue = false;
  changed_ = true;
}

// A worker whose host is busy gets more time, unless its streams have a better holder to go to.
bool GroupView::is_waited_for(const Member& member, Micros now) const {
  if (!is_busy(member, now) ||
      now - member.last_answer > std::min(3 * member.longest_hold_up, kLongestWaitForBusyWorker))
    return false;
  return std::ranges::any_of(member.report.worker.loaded, [&](PartId part) {
    return std::ranges::none_of(members_, [&](const Member& other) {
      return other.live && !is_busy(other, now) && holds(other.report.worker.loaded, part);
    });
  });
}

void GroupView::tick(Micros now, Micros overslept) {
  for (Member& member : members_) {
    member.last_answer = std::min(now, member.last_answer + overslept);
    member.last_available = std::min(now, member.last_available + overslept);
    member.last_progress = std::min(now, member.last_progress + overslept);
    member.overdue =
        member.live && member.id != self_ && now - member.last_answer > config_.settings.silence_timeout;
    if (member.overdue && !is_waited_for(member, now)) {
      MOEHUB_PROBE("membership.silent");
      lose(member, "it has fallen silent");
    }
  }
  const auto lost_spare = [&](const Member& member) {
    return member.config.spare && !member.live &&
           now - member.last_available > config_.settings.restore_after;
  };
  if (std::erase_if(members_, lost_spare) > 0) index_members();
}

Holder GroupView::holder_of(const Member& member) const {
  Holder holder{.node = member.id,
                .machine = member.failure_domain,
                .speed = member.config.speed,
                .has_bad_links = !member.link_fault.empty()};
  const WorkerState& worker = member.report.worker;
  for (const PartId part : worker.loaded) {
    (holds(worker.assigned, part) && !member.report.draining ? holder.parts : holder.leaving).push_back(part);
  }
  if (!member.is_worker() && layout_.kind == LayoutKind::kPerLayer) {
    (member.report.draining ? holder.leaving : holder.parts).push_back(0);
  }
  return holder;
}

void GroupView::set_link_fault(NodeId worker, std::string fault) {
  std::string& known = find(worker)->link_fault;
  changed_ |= known.empty() != fault.empty();
  known = std::move(fault);
}

std::vector<std::pair<const Member*, const Member*>> GroupView::standoffs() const {
  std::vector<std::pair<const Member*, const Member*>> pairs;
  for (const Member& member : members_) {
    for (const NodeId id : member.report.audits.rivals) {
      const Member* rival = find(id);
      if (member.live && rival && rival->live && std::ranges::count(pairs, std::pair(rival, &member)) == 0)
        pairs.emplace_back(&member, rival);
    }
  }
  return pairs;
}

bool GroupView::refresh() {
  if (!std::exchange(changed_, false)) return false;
  roster_.holders.clear();
  peers_.clear();
  std::set<const Member*> suspects;
  for (const auto& [one, other] : standoffs()) suspects.insert({one, other});
  std::vector<std::set<uint32_t>> machines(layout_.part_count());
  std::vector<bool> served(layout_.part_count());
  for (const Member& member : members_) {
    Holder holder = holder_of(member);
    if (!member.live) continue;
    const uint32_t machine = member.config.machine_id();
    peers_.push_back({member.id, machine, member.report.boot, !member.is_worker()});
    if (suspects.contains(&member) || (holder.parts.empty() && holder.leaving.empty())) continue;
    for (const PartId part : holder.parts) machines[part].insert(machine);
    for (const PartId part : holder.leaving) served[part] = true;
    roster_.holders.push_back(std::move(holder));
  }
  // Every coordinator lists them in one order, whenever it first heard of each.
  std::ranges::sort(roster_.holders, {}, &Holder::node);
  copies_.clear();
  missing_parts_.clear();
  for (PartId part = 0; part < layout_.part_count(); ++part) {
    copies_.push_back(machines[part].size());
    if (machines[part].empty() && !served[part]) missing_parts_.push_back(part);
  }
  missing_coverage_.clear();
  if (!missing_parts_.empty()) {
    missing_coverage_ =
        "no live worker holds the experts of layers " + format_layers(layers_of(layout_, missing_parts_));
  }
  return true;
}

const Holder* GroupView::holder(NodeId node) const {
  const auto found = std::ranges::lower_bound(roster_.holders, node, {}, &Holder::node);
  return found != roster_.holders.end() && found->node == node ? &*found : nullptr;
}

uint32_t GroupView::majority() const {
  return std::ranges::count_if(members_, [](const Member& member) { return !member.is_worker(); }) / 2 + 1;
}

bool GroupView::sees_majority() const {
  return std::ranges::count_if(members_, [](const Member& m) { return !m.is_worker() && m.live; }) >=
         majority();
}

bool GroupView::has_workers() const { return std::ranges::any_of(members_, &Member::is_worker); }

bool GroupView::has_majority_on_silent_sites() const {
  std::set<std::string_view> heard{""};
  for (const Member& member : members_) {
    if (member.live) heard.insert(member.config.site);
  }
  return std::ranges::count_if(members_, [&](const Member& member) {
           return !member.is_worker() && !heard.contains(member.config.site);
         }) >= majority();
}

uint32_t GroupView::workers_reached() const {
  return std::ranges::count_if(members_,
                               [](const Member& member) { return member.is_worker() && member.live; });
}

std::vector<NodeId> GroupView::unplaced_workers() const {
  std::vector<NodeId> unplaced;
  for (const Member& member : members_) {
    if (member.is_worker() && member.staying() && member.report.worker.plan == 0)
      unplaced.push_back(member.id);
  }
  return unplaced;
}

std::vector<NodeId> GroupView::coordinators_unheard_since(Micros time) const {
  std::vector<NodeId> unheard;
  for (const Member& member : members_) {
    if (!member.is_worker() && !member.live && std::max(member.last_answer, member.last_available) < time)
      unheard.push_back(member.id);
  }
  return unheard;
}

bool GroupView::is_outreached() const {
  const uint32_t reached = workers_reached();
  const auto is_out_of_reach = [&](NodeId node) { return find(node) == nullptr || !find(node)->live; };
  return std::ranges::any_of(members_, [&](const Member& peer) {
    const NodeReport& report = peer.report;
    return peer.id != self_ && peer.live && report.can_propose &&
           report.workers_reached + std::ranges::any_of(report.unplaced, is_out_of_reach) > reached;
  });
}

const Member* GroupView::proposer() const {
  const Member* first = nullptr;
  for (const Member& member : members_) {
    const bool able = member.live && member.report.can_propose;
    if (able && (!first || member.config.name < first->config.name)) first = &member;
  }
  return first;
}

std::string GroupView::why_coordinator_is_needed(const Member& member,
                                                 const std::vector<NodeId>& about_to_drain) const {
  const auto is_unhindered = [](const Member& one) {
    return one.live && !one.is_worker() && one.report.coordinator.hindrance.empty();
  };
  // A group that takes no new streams as it is must still be able to restart its coordinators.
  const bool admits = std::ranges::count_if(members_, is_unhindered) >= majority();
  const auto goes_on = [&](const Member& other) {
    const CoordinatorState& state = other.report.coordinator;
    return other.available() && state.caught_up && !state.disk_suspect && other.id != member.id &&
           !holds(about_to_drain, other.id) && (is_unhindered(other) || !admits);
  };
  if (const auto others = std::ranges::count_if(members_, goes_on); others < majority()) {
    return fmt::format("{} is needed for a majority: {} other coordinators are in service, and {} must be",
                       member.config.name, others, majority());
  }
  const auto keeps_a_majority = [&](const Member& one) {
    // One report alone may date from before the other's restart.
    const auto is_reached = [&](const Member& other) {
      return goes_on(other) &&
             !(holds(one.report.cut_from, other.id) && holds(other.report.cut_from, one.id));
    };
    return goes_on(one) && std::ranges::count_if(members_, is_reached) >= majority();
  };
  if (std::ranges::any_of(members_, keeps_a_majority)) return {};
  return fmt::format("{} is needed for a majority: the other coordinators cannot reach each other",
                     member.config.name);
}

std::string GroupView::why_needed(const Member& member, const std::vector<NodeId>& about_to_drain) const {
  const auto remains = [&](NodeId node) { return node != member.id && !holds(about_to_drain, node); };
  if (!member.live) return {};
  if (!member.is_worker()) {
    std::string why = why_coordinator_is_needed(member, about_to_drain);
    // One that cannot read its keys still saves the others' streams, but takes no request.
    const auto takes_requests = [&](const Member& other) {
      return other.available() && !other.is_worker() && remains(other.id) &&
             !other.report.facts.keys_unusable;
    };
    if (!why.empty() || member.report.facts.keys_unusable || std::ranges::any_of(members_, takes_requests))
      return why;
    return member.config.name + " is the only coordinator in service that can read its keys file";
  }
  const auto computes = [](const Member& one) {
    return one.live && one.report.hubs.running_streams + one.report.hubs.waiting_streams > 0;
  };
  if (config_.is_standby(group_) && std::ranges::none_of(members_, computes)) return {};
  std::vector<PartId> last_copies = member.report.worker.loaded;
  for (const Holder& other : roster_.holders) {
    const Member* keeper = find(other.node);
    if (remains(other.node) && keeper != nullptr && !keeper->overdue)
      std::erase_if(last_copies, [&](PartId part) { return holds(other.parts, part); });
  }
  if (last_copies.empty()) return {};
  return fmt::format("{} holds the last copy of layers {}", member.config.name,
                     format_layers(layers_of(layout_, last_copies)));
}

}  // namespace moehub
