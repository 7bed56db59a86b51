#include "membership/diagnosis.h"

#include <algorithm>

#include <fmt/core.h>

namespace moehub {
namespace {

// A node is slow when it takes this many times as long as its peers, and a millisecond more.
constexpr double kSlowFactor = 2.5;
constexpr double kSlowHedgedShare = 0.02;
constexpr double kStepsToJudgeBy = 20;
constexpr double kFullCache = 0.9;

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values.empty() ? 0 : values[(values.size() - 1) / 2];
}

bool is_slow(double own_us, double usual_us) {
  return usual_us > 0 && own_us > kSlowFactor * usual_us && own_us > usual_us + kMillisecond;
}

double step_us(const Ledger::Recent& recent) {
  return recent.steps >= kStepsToJudgeBy ? recent.step_us / recent.steps : 0;
}

double hedged_share(const Ledger::Recent& recent) {
  return recent.hedged_steps / std::max({recent.steps, recent.hedged_steps, kStepsToJudgeBy});
}

}  // namespace

Micros median_round_trip(const GroupView& view) {
  std::vector<double> round_trips;
  for (const Member& member : view.members()) {
    if (member.live && member.is_worker()) round_trips.push_back(member.round_trip());
  }
  return median(round_trips);
}

std::vector<Straggler> find_stragglers(const GroupView& view, const Ledger& ledger) {
  std::vector<double> step_times;
  std::vector<double> hedged_shares;
  for (const Member& member : view.members()) {
    const Ledger::Recent recent = ledger.recent(member.id);
    if (step_us(recent) == 0) continue;
    step_times.push_back(step_us(recent));
    hedged_shares.push_back(hedged_share(recent));
  }
  const double usual_step = median(step_times);
  const double usual_hedged = median(hedged_shares);
  const double usual_trip = median_round_trip(view);

  std::vector<Straggler> stragglers;
  for (const Member& member : view.members()) {
    Straggler straggler{&member};
    const auto blame = [&](double severity, const std::string& reason) {
      straggler.reason += (straggler.reason.empty() ? "" : "; ") + reason;
      straggler.severity += severity;
    };
    const Ledger::Recent recent = ledger.recent(member.id);
    if (const double step = step_us(recent); is_slow(step, usual_step)) {
      blame(step / usual_step,
            fmt::format("a step takes {:.1f} ms, against {:.1f} ms on most", step / 1000, usual_step / 1000));
    }
    // The first few echoes also time the node's start.
    const double trip = member.echoes.size() == Member::kEchoesKept ? member.round_trip() : 0;
    if (is_slow(trip, usual_trip)) {
      blame(trip / usual_trip, fmt::format("a round trip takes {:.1f} ms, against {:.1f} ms to most",
                                           trip / 1000, usual_trip / 1000));
    }
    const double hedged = hedged_share(recent);
    if (hedged > std::max(kSlowHedgedShare, kSlowFactor * usual_hedged)) {
      blame(hedged / kSlowHedgedShare, fmt::format("standbys ran {:.0f}% of its steps", hedged * 100));
    }
    if (recent.steps >= 1 && recent.avoided > recent.verdicts / 2)
      blame(kSlowFactor, "hubs are keeping streams away from it");
    if (member.live && straggler.severity > 0) stragglers.push_back(straggler);
  }
  std::ranges::stable_sort(stragglers, std::greater(), &Straggler::severity);
  return stragglers;
}

std::vector<std::string> find_risks(const GroupView& view) {
  std::vector<std::string> risks;
  if (!view.missing_parts().empty()) risks.push_back(view.missing_coverage());
  if (!view.sees_majority()) risks.emplace_back("most coordinators are unreachable");
  std::vector<PartId> fragile;
  for (PartId part = 0; part < view.layout().part_count(); ++part) {
    if (view.copies()[part] < 2 && !holds(view.missing_parts(), part)) fragile.push_back(part);
  }
  if (!fragile.empty()) {
    risks.push_back(
        fmt::format("layers {} depend on one machine", format_layers(layers_of(view.layout(), fragile))));
  }
  if (view.sees_majority() && std::ranges::any_of(view.members(), [&](const Member& member) {
        return !member.is_worker() && !view.why_needed(member).empty();
      })) {
    risks.emplace_back("losing one more coordinator would pause every stream");
  }
  for (const Member& member : view.members()) {
    const std::string& name = member.config.name;
    const WorkerState& worker = member.report.worker;
    if (!member.live) {
      risks.push_back(name + " is down");
      continue;
    }
    if (!worker.fault.empty()) risks.push_back(fmt::format("{} cannot load: {}", name, worker.fault));
    if (worker.load.cache_bytes > kFullCache * worker.load.cache_capacity_bytes) {
      risks.push_back(name + " has little room left for caches");
    }
    if (!member.is_worker() && std::abs(member.clock_offset()) > view.config().settings.max_clock_skew) {
      risks.push_back(fmt::format("the clocks of {} and {} differ by {} s", name, view.self().config.name,
                                  std::abs(member.clock_offset()) / kSecond));
    }
  }
  return risks;
}

}  // namespace moehub
