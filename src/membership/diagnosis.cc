#include "membership/diagnosis.h"

#include <algorithm>
#include <functional>
#include <set>

#include <fmt/ranges.h>

#include "base/quantile.h"
#include "membership/conviction_news.h"
#include "membership/fatal_losses.h"

namespace moehub {
namespace {

// An outlier has this many times the median of its peers' figures, and twice their upper quartile. Healthy
// machines differ by several times under uneven load, and the quartile follows that spread.
constexpr double kTimesTheMedian = 2.5;
constexpr double kTimesTheQuartile = 2;
// A time must also exceed that quartile by a millisecond, and by this share of the gap between tokens.
constexpr double kNoticeableShareOfGap = 0.1;
constexpr double kSlowHedgedShare = 0.02;
constexpr double kSlowAvoidedShare = 0.5;
constexpr double kStepsToJudgeBy = 20;
constexpr double kFullCache = 0.9;

// One figure of several nodes.
struct Spread {
  explicit Spread(const std::vector<double>& values)
      : median(quantile(values, 0.5)), upper_quartile(quantile(values, 0.75)) {}

  bool has_outlier(double own) const {
    return own > kTimesTheMedian * median && own > kTimesTheQuartile * upper_quartile;
  }
  bool has_slow_time(double own_us, double noticeable_us) const {
    return median > 0 && has_outlier(own_us) && own_us > upper_quartile + noticeable_us;
  }

  double median;
  double upper_quartile;
};

double step_us(const Ledger::Recent& recent) {
  return recent.steps >= kStepsToJudgeBy ? recent.step_us / recent.steps : 0;
}

double hedged_share(const Ledger::Recent& recent) {
  return recent.hedged_steps / std::max({recent.steps, recent.hedged_steps, kStepsToJudgeBy});
}

double avoided_share(const Ledger::Recent& recent) {
  return recent.verdicts >= 1 ? recent.avoided / recent.verdicts : 0;
}

// The first few echoes also time the node's start.
double settled_round_trip(const Member& member) {
  return member.echoes.size() == Member::kEchoesKept ? member.round_trip() : 0;
}

std::string names_of(const GroupView& view, const std::function<bool(const NodeFacts&)>& matches) {
  std::vector<std::string> names;
  for (const Member& member : view.members()) {
    if (member.live && matches(member.report.facts)) names.push_back(member.config.name);
  }
  return fmt::to_string(fmt::join(names, " "));
}

}  // namespace

Micros median_round_trip(const GroupView& view) {
  std::vector<double> round_trips;
  for (const Member& member : view.members()) {
    if (member.live && member.is_worker()) round_trips.push_back(member.round_trip());
  }
  return quantile(round_trips, 0.5);
}

std::vector<Straggler> find_stragglers(const GroupView& view, const Ledger& ledger) {
  const auto among_runners = [&](double (*figure)(const Ledger::Recent&)) {
    std::vector<double> values;
    for (const Member& member : view.members()) {
      if (const auto recent = ledger.recent(member.id); step_us(recent) > 0) values.push_back(figure(recent));
    }
    return Spread(values);
  };
  const Spread steps = among_runners(step_us);
  const Spread hedges = among_runners(hedged_share);
  std::vector<double> round_trips;
  std::vector<double> avoided_shares;
  for (const Member& member : view.members()) {
    if (!member.live || !member.is_worker()) continue;
    round_trips.push_back(member.round_trip());
    avoided_shares.push_back(avoided_share(ledger.recent(member.id)));
  }
  const Spread trips(round_trips);
  const Spread avoidance(avoided_shares);
  const double noticeable_us = std::max<double>(kMillisecond, kNoticeableShareOfGap * ledger.mean_gap());

  std::vector<Straggler> stragglers;
  for (const Member& member : view.members()) {
    Straggler straggler{&member};
    const auto blame = [&](double severity, const std::string& reason) {
      straggler.reason += (straggler.reason.empty() ? "" : "; ") + reason;
      straggler.severity += severity;
    };
    const Ledger::Recent recent = ledger.recent(member.id);
    if (const double step = step_us(recent); steps.has_slow_time(step, noticeable_us)) {
      blame(step / steps.median, fmt::format("a step takes {:.1f} ms, against {:.1f} ms on most", step / 1000,
                                             steps.median / 1000));
    }
    if (const double trip = settled_round_trip(member); trips.has_slow_time(trip, noticeable_us)) {
      blame(trip / trips.median, fmt::format("a round trip takes {:.1f} ms, against {:.1f} ms to most",
                                             trip / 1000, trips.median / 1000));
    }
    if (const double hedged = hedged_share(recent); hedged > kSlowHedgedShare && hedges.has_outlier(hedged)) {
      blame(hedged / kSlowHedgedShare, fmt::format("mirrors took over {:.0f}% of its steps", hedged * 100));
    }
    if (const double avoided = avoided_share(recent);
        avoided > kSlowAvoidedShare && avoidance.has_outlier(avoided)) {
      blame(kTimesTheMedian, "hubs are keeping streams away from it");
    }
    if (!member.link_fault.empty()) blame(2 * kTimesTheMedian, member.link_fault);
    if (member.report.lags) blame(kTimesTheMedian, "its links lag, so quicker coordinators take its streams");
    if (member.live && straggler.severity > 0) stragglers.push_back(straggler);
  }
  std::ranges::stable_sort(stragglers, std::greater(), &Straggler::severity);
  return stragglers;
}

void note_link_faults(GroupView& view, BadLinks& bad_links, Micros gap_us, Micros now) {
  std::vector<Address> workers;
  for (const Member& member : view.members()) {
    if (member.live && member.is_worker()) workers.push_back(Address::of(member.id));
  }
  bad_links.judge(workers, gap_us / view.model().layers, now);
  for (const Address worker : workers) view.set_link_fault(worker.node(), bad_links.fault_of(worker));
}

std::vector<std::string> find_pending_changes(const GroupView& view) {
  std::set<std::string> keys;
  std::set<std::string> errors;
  std::set<std::string> versions;
  for (const Member& member : view.members()) {
    if (!member.live) continue;
    const NodeFacts& facts = member.report.facts;
    keys.insert(facts.awaits_restart.begin(), facts.awaits_restart.end());
    if (!facts.config_error.empty()) errors.insert(facts.config_error);
    versions.insert(facts.version);
  }
  std::vector<std::string> changes;
  for (const std::string& key : keys) {
    const auto waits = [&](const NodeFacts& facts) {
      return std::ranges::count(facts.awaits_restart, key) > 0;
    };
    changes.push_back(fmt::format("{} awaits a restart of {}", key, names_of(view, waits)));
  }
  for (const std::string& error : errors) {
    const auto ignores = [&](const NodeFacts& facts) { return facts.config_error == error; };
    changes.push_back(fmt::format("the cluster file is ignored by {}: {}", names_of(view, ignores), error));
  }
  const NodeFacts& own = view.self().report.facts;
  const auto differs = [&](const NodeFacts& facts) { return facts.file_digest != own.file_digest; };
  if (const std::string names = names_of(view, differs); !names.empty()) {
    changes.push_back(
        fmt::format("the cluster file of {} differs from that of {}", names, view.self().config.name));
  }
  const auto other_keys = [&](const NodeFacts& facts) {
    return facts.keys_digest != 0 && facts.keys_digest != own.keys_digest;
  };
  if (const std::string names = names_of(view, other_keys); !names.empty()) {
    changes.push_back(
        fmt::format("the keys file of {} differs from that of {}, so a new key may work only at some nodes",
                    names, view.self().config.name));
  }
  versions.erase(own.version);
  for (const std::string& version : versions) {
    const auto runs_it = [&](const NodeFacts& facts) { return facts.version == version; };
    changes.push_back(fmt::format("version {} is on {}, and {} on {}", version, names_of(view, runs_it),
                                  own.version, view.self().config.name));
  }
  return changes;
}

std::vector<std::string> find_risks(const GroupView& view) {
  std::vector<std::string> risks = tell_of_convictions(view);
  if (!view.missing_parts().empty() && view.has_workers()) risks.push_back(view.missing_coverage());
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
    if (const uint32_t flips = member.report.facts.flipped_bits; flips > 0) {
      risks.push_back(fmt::format("{} {} stopped for {} flipped bit{}{}, so its memory may be failing", name,
                                  member.live ? "has" : "had", flips, flips == 1 ? "" : "s",
                                  member.live ? "" : " before its last start"));
    }
    if (!member.live) {
      risks.push_back(name + (member.refusal.empty() ? " is down" : " is refused: " + member.refusal));
      continue;
    }
    if (member.overdue) risks.push_back(name + " is silent, and is waited for because its host was busy");
    if (!worker.fault.empty()) risks.push_back(fmt::format("{} cannot load: {}", name, worker.fault));
    if (const CoordinatorState& state = member.report.coordinator; !state.disk_fault.empty()) {
      risks.push_back(fmt::format("the disk of {}: {}", name, state.disk_fault));
    } else if (state.disk_suspect && state.caught_up) {
      risks.push_back(name + " has an empty or old disk, and needs every other coordinator to fill it");
    }
    if (const std::string& hindrance = member.report.coordinator.hindrance; !hindrance.empty())
      risks.push_back(fmt::format("{} takes no new streams: {}", name, hindrance));
    if (member.report.facts.keys_unusable)
      risks.push_back(name + " cannot read its keys file, and refuses every client");
    if (worker.load.cache_bytes > kFullCache * worker.load.cache_capacity_bytes) {
      risks.push_back(name + " has little room left for caches");
    }
    if (!member.is_worker() && std::abs(member.clock_offset()) > view.config().settings.max_clock_skew) {
      risks.push_back(fmt::format("the clocks of {} and {} differ by {} s", name, view.self().config.name,
                                  std::abs(member.clock_offset()) / kSecond));
    }
  }
  std::ranges::move(find_fatal_losses(view), std::back_inserter(risks));
  return risks;
}

}  // namespace moehub
