#include "membership/proposer.h"

#include <algorithm>
#include <set>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "plan/planner.h"

namespace moehub {
namespace {

// Below this no part is worth a move, and the measurement is mostly fixed costs.
constexpr double kBusyWorker = 0.5;
// A lull does not undo what was learnt under load.
constexpr Micros kMeasurementLife = 600 * kSecond;
constexpr Micros kClaimTimeout = 400 * kMillisecond;
constexpr Micros kRestAfterAskingEverySpare = 5 * kSecond;
constexpr uint64_t kCoordinatorSlots = 8;

std::vector<PartNeed> needs_in(const GroupView& view) {
  return part_needs(view.config(), view.group(), view.model(), view.layout());
}

// For one part, on the slowest disk that is still of use.
Micros load_patience(const GroupView& view) {
  constexpr uint64_t kSlowBytesPerSecond = 20'000'000;
  const uint64_t largest = std::ranges::max(needs_in(view), {}, &PartNeed::weight_bytes).weight_bytes;
  return static_cast<Micros>(20 + largest / kSlowBytesPerSecond) * kSecond;
}

// Every coordinator makes the same first plan. One that takes over while it is on its way has heard only some
// workers report it, and must not plan the others afresh.
void complete_first_plan(const std::vector<PartNeed>& needs, std::vector<WorkerSeat>& seats) {
  std::vector<WorkerSeat> first = seats;
  for (WorkerSeat& seat : first) seat.parts.clear();
  place_required_copies(needs, first, Moves::kAny);
  place_extra_copies(needs, first);
  const auto agrees = [](const WorkerSeat& seat, const WorkerSeat& planned) {
    return seat.parts.empty() || seat.parts == planned.parts;
  };
  if (std::ranges::equal(seats, first, agrees)) seats = std::move(first);
}

}  // namespace

Proposer::Proposer(const GroupView& view, const Ledger& ledger, Clock& clock, Transport& transport)
    : view_(view),
      ledger_(ledger),
      clock_(clock),
      transport_(transport),
      load_patience_(load_patience(view)) {}

void Proposer::step(bool resend) {
  if (view_.proposer() != &view_.self()) {
    plan_ = 0;
    targets_.clear();
    improved_.clear();
    part_missing_since_ = calm_since_ = kNever;
    claims_when_content_ = claims_made_;
    return claim_for_the_proposer();
  }
  // Two proposers that cannot hear each other take turns at the pace of roll calls, not of messages.
  const auto overruled = [&](const Member& member) {
    return member.live && member.report.worker.plan > plan_;
  };
  if (plan_ != 0 && !resend && std::ranges::any_of(view_.members(), overruled)) return;

  std::erase_if(targets_, [&](const auto& entry) {
    const Member* member = view_.find(entry.first);
    return !member || !counts(*member) || (entry.second.dismissed && !member->config.spare);
  });
  // Parts move only when every earlier change is complete, and every copy that is counted is really there.
  const bool settled = std::ranges::all_of(view_.members(), [&](const Member& member) {
    const WorkerState& worker = member.report.worker;
    return !counts(member) || is_stuck(member) || (dismissed(member) && worker.loaded.empty()) ||
           (member.staying() && worker.plan == plan_ && has_tried_all(worker) &&
            std::ranges::includes(worker.assigned, worker.loaded));
  });
  const int wanted = spares_wanted();
  if (wanted <= 0) claims_when_content_ = claims_made_;
  if (wanted > 0 && clock_.now() >= next_claim_) claim_next_spare();
  if (wanted < 0 && settled) dismiss_a_spare();

  time_the_outage();
  time_the_calm(settled);
  std::vector<WorkerSeat> seats = current_seats();
  const std::vector<WorkerSeat> aside = set_aside(seats, -spares_wanted());
  improve(seats, settled && !renumber_);
  complete(seats, aside);
  adopt(seats);
  send_assignments(resend);
}

bool Proposer::counts(const Member& member) const {
  return member.is_worker() &&
         (member.staying() || clock_.now() - member.last_available <= view_.config().settings.restore_after);
}

bool Proposer::is_stuck(const Member& member) const {
  const Micros patience = member.failed_starts > 0 ? 0 : load_patience_;
  return clock_.now() - member.last_progress > view_.config().settings.restore_after + patience;
}

bool Proposer::needs_stand_in(const Member& member) const {
  const bool in_grace = clock_.now() - member.last_available <= view_.config().settings.restore_after;
  return is_stuck(member) || !(member.available() || in_grace);
}

bool Proposer::dismissed(const Member& member) const {
  return targets_.contains(member.id) && targets_.at(member.id).dismissed;
}

std::vector<PartId> Proposer::intended_parts(const Member& member) const {
  const WorkerState& worker = member.report.worker;
  const auto target = targets_.find(member.id);
  if (target == targets_.end()) return worker.assigned;
  // What it holds counts for more than a plan that it never got, or that another proposer has overruled.
  return worker.plan > target->second.plan ? worker.assigned : target->second.parts;
}

// A worker loads nothing until it has dropped what is leaving, so workers could otherwise wait in a circle.
bool Proposer::will_keep(const Member& member, PartId part) const {
  const std::vector<PartId> intended = intended_parts(member);
  const WorkerState& worker = member.report.worker;
  const bool will_load =
      !is_stuck(member) && !holds(worker.unloadable, part) && std::ranges::includes(intended, worker.loaded);
  return holds(intended, part) && (holds(worker.loaded, part) || will_load);
}

size_t Proposer::own_copies_required() const {
  std::set<uint32_t> domains;
  size_t workers = 0;
  for (const Member& member : view_.members()) {
    if (!member.is_worker() || member.config.spare) continue;
    domains.insert(member.failure_domain);
    ++workers;
  }
  return std::clamp<size_t>(domains.size() == 1 ? workers : domains.size(), 1,
                            view_.config().settings.min_copies);
}

size_t Proposer::keepers_needed(const Member& member) const {
  if (is_last_resort_ || member.id == giving_up_second_copies_) return 1;
  return member.config.spare ? std::min<size_t>(2, own_copies_required()) : 2;
}

template <typename Keeps>
size_t Proposer::others_that(const Member& member, Keeps keeps) const {
  std::set<uint32_t> domains;
  uint32_t keepers = 0;
  // A spare's own machine does not count, since the group must do without it.
  std::set<uint32_t> all_domains;
  if (!member.config.spare) all_domains.insert(member.failure_domain);
  for (const Member& other : view_.members()) {
    if (other.id == member.id || !other.is_worker() || !other.staying()) continue;
    if (!member.config.spare || !other.config.spare) all_domains.insert(other.failure_domain);
    if (!keeps(other)) continue;
    domains.insert(other.failure_domain);
    ++keepers;
  }
  return all_domains.size() == 1 ? keepers : domains.size();
}

// A second copy is worth nothing while another part has none. But first a late worker or a spare gets its
// time.
void Proposer::time_the_outage() {
  const Micros now = clock_.now();
  part_missing_since_ = view_.missing_parts().empty() ? kNever : std::min(part_missing_since_, now);
  const bool is_long = part_missing_since_ < now - view_.config().settings.restore_after - load_patience_;
  if (std::exchange(is_last_resort_, is_long) != is_long) improved_.clear();
}

void Proposer::time_the_calm(bool settled) {
  calm_since_ = settled ? std::min(calm_since_, clock_.now()) : kNever;
  const auto target = targets_.find(giving_up_second_copies_.value_or(0));
  if (target == targets_.end() ||
      std::ranges::includes(target->second.parts, view_.find(target->first)->report.worker.loaded))
    giving_up_second_copies_.reset();
}

std::vector<WorkerSeat> Proposer::current_seats() {
  std::vector<WorkerSeat> seats;
  for (const Member& member : view_.members()) {
    if (!counts(member)) continue;
    WorkerSeat seat = seat_for(member.config, view_.model().layers * view_.model().experts);
    seat.machine = member.failure_domain;
    seat.memory = memory_for_parts(member.heard ? member.report.worker.memory : seat.memory,
                                   member.config.threads, view_.model());
    seat.barred = member.report.worker.unloadable;
    seat.parts = intended_parts(member);
    std::erase_if(seat.parts, [&](PartId part) { return holds(seat.barred, part); });
    const auto stranded = [&](PartId part) {
      return !holds(seat.parts, part) && others_that(member, [&](const Member& other) {
                                           return will_keep(other, part);
                                         }) < keepers_needed(member);
    };
    if (member.staying() && std::ranges::any_of(member.report.worker.loaded, stranded)) {
      MOEHUB_PROBE("membership.move_undone");
      seat.parts = member.report.worker.loaded;
      if (dismissed(member)) targets_.erase(member.id);
    }
    if (!dismissed(member)) seats.push_back(std::move(seat));
  }
  return seats;
}

std::vector<WorkerSeat> Proposer::set_aside(std::vector<WorkerSeat>& seats, int surplus_spares) const {
  std::vector<WorkerSeat> aside;
  for (WorkerSeat& seat : std::exchange(seats, {})) {
    const Member& member = *view_.find(seat.node);
    const bool surplus = member.config.spare && !needs_stand_in(member) && surplus_spares-- > 0;
    (surplus || is_stuck(member) ? aside : seats).push_back(std::move(seat));
  }
  return aside;
}

void Proposer::complete(std::vector<WorkerSeat>& seats, const std::vector<WorkerSeat>& aside) const {
  const auto needs = [this] { return needs_in(view_); };
  for (const WorkerSeat& seat : aside) {
    seats.push_back(seat);
    if (view_.find(seat.node)->config.spare && !seat.parts.empty()) continue;
    std::vector<WorkerSeat> filled = seats;
    place_extra_copies(needs(), filled);
    seats.back() = std::move(filled.back());
  }
  for (WorkerSeat& seat : seats) {
    const Member& member = *view_.find(seat.node);
    // A seat that is too full gives up only what others can take, since it would wait for ever.
    const auto is_stranded = [&](PartId part) {
      const auto has_it = [&](const WorkerSeat& other) { return holds(other.parts, part); };
      return !has_it(seat) && std::cmp_less(std::ranges::count_if(seats, has_it), keepers_needed(member));
    };
    if (member.staying() && std::ranges::any_of(member.report.worker.loaded, is_stranded))
      seat.parts = member.report.worker.loaded;
  }
  if (std::ranges::any_of(seats, [](const WorkerSeat& seat) { return !seat.barred.empty(); }))
    retry_barred_parts(needs(), seats);
}

void Proposer::improve(std::vector<WorkerSeat>& seats, bool settled) {
  const Micros now = clock_.now();
  const Settings& settings = view_.config().settings;
  if (seats == improved_ && now < next_rebalance_) return;

  const auto busy = [&](const WorkerSeat& seat) { return ledger_.busy_share(seat.node) > kBusyWorker; };
  if (std::ranges::any_of(seats, busy)) {
    measured_loads_ = ledger_.part_loads();
    measured_at_ = now;
  }
  std::vector<PartNeed> needs = needs_in(view_);
  const bool measured = !measured_loads_.empty() && now - measured_at_ < kMeasurementLife;
  if (measured) {
    // The model's estimate, far smaller than any measurement, orders the parts that have done no work.
    for (PartId part = 0; part < needs.size(); ++part) needs[part].load += measured_loads_[part];
  }

  const std::vector<WorkerSeat> before = seats;
  const bool all_empty =
      std::ranges::all_of(seats, [](const WorkerSeat& seat) { return seat.parts.empty(); });
  if (plan_ == 0 && !all_empty) complete_first_plan(needs, seats);
  const Moves when_settled = is_last_resort_ ? Moves::kLastResort : Moves::kOneEach;
  place_required_copies(needs, seats, all_empty ? Moves::kAny : settled ? when_settled : Moves::kNone);
  place_extra_copies(needs, seats);
  if (settled && seats == before && rejoin_teams(needs, seats)) MOEHUB_PROBE("membership.team_rejoined");
  if (!settled || seats != before) {
    next_rebalance_ = now + settings.rebalance_interval;
  } else if (now >= next_rebalance_) {
    next_rebalance_ = now + settings.rebalance_interval;
    const Loads loads = measured ? Loads::kMeasured : Loads::kEstimated;
    // One part depends on one machine for two loads, so that another does not for good.
    if (calm_since_ < now - settings.restore_after - load_patience_ && !giving_up_second_copies_)
      giving_up_second_copies_ = move_copies_apart(needs, seats);
    if (seats == before && move_copy_to_hottest(needs, seats, loads))
      MOEHUB_PROBE("membership.hot_part_copied");
  }
  improved_ = settled && seats == before ? seats : std::vector<WorkerSeat>();
}

void Proposer::adopt(const std::vector<WorkerSeat>& seats) {
  uint64_t highest = plan_;
  for (const WorkerSeat& seat : seats) {
    const auto [target, added] = targets_.try_emplace(seat.node);
    renumber_ |= added || target->second.parts != seat.parts;
    target->second.parts = seat.parts;
    highest = std::max(highest, view_.find(seat.node)->report.worker.plan);
  }
  if (!std::exchange(renumber_, false) && plan_ != 0 && highest == plan_) return;
  // The wall clock keeps a restarted proposer from using a number again that only absent workers know.
  const uint64_t round =
      std::max<uint64_t>(highest / kCoordinatorSlots + 1, std::max<Micros>(clock_.wall(), 0));
  const auto slot = std::ranges::count_if(view_.members(), [&](const Member& member) {
    return !member.is_worker() && member.id < view_.self().id;
  });
  plan_ = round * kCoordinatorSlots + slot;
}

void Proposer::send_assignments(bool resend) {
  for (auto& [node, target] : targets_) {
    const Member& member = *view_.find(node);
    if (!member.live) continue;
    std::vector<PartId> released;
    for (const PartId part : member.report.worker.loaded) {
      const auto confirms = [&](const Member& other) {
        const WorkerState& worker = other.report.worker;
        return !other.overdue && worker.plan == plan_ && holds(worker.assigned, part) &&
               holds(worker.loaded, part);
      };
      if (!holds(target.parts, part) && others_that(member, confirms) >= keepers_needed(member))
        released.push_back(part);
    }
    const uint64_t has = member.report.worker.plan;
    const bool news = target.plan != plan_ || released != target.released;
    // A worker that has just started is not kept waiting for the next roll call.
    if (!news && has != 0 && !(resend && (has != plan_ || !released.empty()))) continue;
    target.plan = plan_;
    target.urgent = !view_.missing_parts().empty();
    target.released = std::move(released);
    transport_.send(Address::of(node), target);
  }
}

// One for each of the group's own workers that is gone; negative if some are no longer needed.
int Proposer::spares_wanted() const {
  int wanted = 0;
  for (const Member& member : view_.members()) {
    if (member.is_worker())
      wanted +=
          member.config.spare ? -(!needs_stand_in(member) && !dismissed(member)) : needs_stand_in(member);
  }
  return wanted;
}

// One at a time, and each group starts at another place in the list, so that few claims collide.
void Proposer::claim_next_spare() {
  const auto spares = view_.config().spares();
  next_claim_ = clock_.now() + kClaimTimeout;
  for (size_t tried = 0; tried < spares.size(); ++tried) {
    const NodeId spare =
        spares[(node_id_of(std::to_string(view_.group())) + claims_made_++) % spares.size()]->id();
    const bool ours = view_.find(spare) != nullptr;
    if (!ours) transport_.send(Address::of(spare), Claim{view_.group()});
    if (claims_made_ % spares.size() == 0) next_claim_ = clock_.now() + kRestAfterAskingEverySpare;
    if (!ours) return;
  }
}

bool Proposer::seeks_spare() const {
  const size_t in_vain = claims_made_ - claims_when_content_;
  return plan_ != 0 && in_vain > 0 && in_vain >= view_.config().spares().size();
}

// A spare that joins and does not reach the proposer makes it give up its turn.
void Proposer::claim_for_the_proposer() {
  const Member* proposer = view_.proposer();
  if (proposer != nullptr && proposer->report.seeks_spare && view_.self().report.can_propose &&
      clock_.now() >= next_claim_ && spares_wanted() > 0) {
    claim_next_spare();
  }
}

void Proposer::on_claim_refused() {
  if (next_claim_ <= clock_.now() + kClaimTimeout) next_claim_ = 0;
  step(false);
}

void Proposer::dismiss_a_spare() {
  const size_t enough = own_copies_required();
  for (const Member& member : view_.members()) {
    const auto has_enough_others = [&](PartId part) {
      return others_that(member, [&](const Member& other) {
               return holds(other.report.worker.loaded, part) && holds(other.report.worker.assigned, part);
             }) >= enough;
    };
    if (!member.config.spare || !targets_.contains(member.id) || dismissed(member) ||
        !std::ranges::all_of(member.report.worker.loaded, has_enough_others)) {
      continue;
    }
    MOEHUB_PROBE("membership.spare_dismissed");
    targets_[member.id].parts.clear();
    targets_[member.id].dismissed = renumber_ = true;
    return;
  }
}

}  // namespace moehub
