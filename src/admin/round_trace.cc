#include "admin/round_trace.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"
#include "base/quantile.h"

namespace moehub {
namespace {

constexpr size_t kStragglersShown = 3;

// One worker's part in one layer of one round. It may have taken several jobs.
struct Stint {
  size_t worker = 0;
  Micros began = 0;
  Micros ended = 0;
  Micros work_us = 0;
  int64_t rows = 0;
};

using LayerOfBatch = std::pair<uint8_t, uint8_t>;
using Stints = std::vector<Stint>;

// A busy worker's oldest events are gone, and it would seem to be absent from those layers.
Micros first_time_known_of_all(std::span<const WorkerTrace> workers) {
  Micros first = 0;
  for (const WorkerTrace& worker : workers) {
    if (worker.events.size() == kKeptZoneEvents) first = std::max(first, worker.events.front().began);
  }
  return first;
}

// Each list is by worker, and then by time.
std::map<LayerOfBatch, Stints> stints_in(std::span<const WorkerTrace> workers, Zone zone) {
  const Micros first = first_time_known_of_all(workers);
  std::map<LayerOfBatch, Stints> stints;
  for (size_t worker = 0; worker < workers.size(); ++worker) {
    std::map<uint8_t, uint8_t> latest_layer;  // by micro-batch
    for (const ZoneEvent& event : workers[worker].events) {
      if (event.zone != zone || event.began < first) continue;
      Stints& same = stints[{event.layer, event.micro_batch}];
      const auto [latest, is_first] = latest_layer.try_emplace(event.micro_batch, event.layer);
      if (is_first || std::exchange(latest->second, event.layer) != event.layer)
        same.push_back({.worker = worker, .began = event.began});
      same.back().ended = event.began + event.length_us;
      same.back().work_us += event.length_us;
      same.back().rows += event.rows;
    }
  }
  return stints;
}

Micros usual_round(const std::map<LayerOfBatch, Stints>& stints) {
  std::vector<Micros> rounds;
  for (const auto& [layer, same] : stints) {
    for (size_t i = 1; i < same.size(); ++i) {
      if (same[i].worker == same[i - 1].worker) rounds.push_back(same[i].began - same[i - 1].began);
    }
  }
  return quantile(std::move(rounds), 0.5);
}

std::vector<Stints> split_by_round(Stints stints, Micros round_us) {
  std::ranges::sort(stints, {}, &Stint::began);
  std::vector<Stints> rounds;
  for (const Stint& stint : stints) {
    if (rounds.empty() || stint.began > rounds.back().front().began + round_us / 2) rounds.emplace_back();
    rounds.back().push_back(stint);
  }
  return rounds;
}

int64_t median_of(const Stints& stints, int64_t Stint::* field) {
  std::vector<int64_t> values;
  values.reserve(stints.size());
  for (const Stint& stint : stints) values.push_back(stint.*field);
  return quantile(std::move(values), 0.5);
}

std::string milliseconds(double us) {
  return fmt::format("{:.{}f}", us / kMillisecond, us < 10 * kMillisecond ? 2 : 1);
}
std::string percent(double share) { return fmt::format("{:.1f}%", 100 * share); }

std::string likeliest_cause(const LastWorker& it, const Phase& phase) {
  if (it.began_later_us > it.worked_longer_us) return "it began late";
  const double for_more_rows_us = (it.rows_ratio - 1) * phase.median_work_us;
  return for_more_rows_us > it.worked_longer_us / 2 ? "it had more rows" : "it was slower";
}

std::string describe_phase(Zone zone, const Phase& phase) {
  std::vector<TableRow> rows{{"Last", "Of layers", "Began later, ms", "Worked longer, ms", "Rows", "Why"}};
  for (const LastWorker& it :
       std::span(phase.stragglers).first(std::min(phase.stragglers.size(), kStragglersShown))) {
    rows.push_back({it.name, percent(it.share_of_layers), milliseconds(it.began_later_us),
                    milliseconds(it.worked_longer_us), fmt::format("{:.2f}x", it.rows_ratio),
                    likeliest_cause(it, phase)});
  }
  return fmt::format("\n{}: the median worker took {} ms a layer, and the last ended {} ms after it\n{}",
                     zone_name(zone), milliseconds(phase.median_work_us), milliseconds(phase.tail_us),
                     format_table(rows));
}

// `round_us` is 0 if the workers go through no rounds together.
std::string describe_shares(std::span<const WorkerTrace> workers, Micros round_us) {
  std::vector<TableRow> rows{{"Zone", "Of the time", "Ms a round", "Least", "Most"}};
  for (size_t zone = 0; zone < kZoneCount; ++zone) {
    const auto share = [&](const WorkerTrace& it) {
      return static_cast<double>(it.totals[zone]) /
             std::max<Micros>(std::reduce(it.totals.begin(), it.totals.end()), 1);
    };
    const auto of = [&](const WorkerTrace& it) {
      return fmt::format("{} ({})", percent(share(it)), it.name);
    };
    const double mean =
        std::transform_reduce(workers.begin(), workers.end(), 0.0, std::plus(), share) / workers.size();
    if (mean == 0) continue;
    const auto [least, most] = std::ranges::minmax_element(workers, {}, share);
    rows.push_back({std::string(zone_name(static_cast<Zone>(zone))), percent(mean),
                    round_us > 0 ? milliseconds(mean * round_us) : "-", of(*least), of(*most)});
  }
  return format_table(rows);
}

}  // namespace

std::optional<Phase> find_phase(std::span<const WorkerTrace> workers, Zone zone) {
  const std::map<LayerOfBatch, Stints> stints = stints_in(workers, zone);
  Phase phase{.round_us = usual_round(stints)};
  if (phase.round_us == 0) return std::nullopt;
  std::map<size_t, LastWorker> sums;
  for (const auto& [layer, same] : stints) {
    for (const Stints& round : split_by_round(same, phase.round_us)) {
      if (round.size() < 2) continue;
      const Stint last = std::ranges::max(round, {}, &Stint::ended);
      ++phase.layers;
      phase.median_work_us += median_of(round, &Stint::work_us);
      phase.tail_us += last.ended - median_of(round, &Stint::ended);
      LastWorker& sum = sums[last.worker];
      sum.share_of_layers += 1;
      sum.began_later_us += last.began - median_of(round, &Stint::began);
      sum.worked_longer_us += last.work_us - median_of(round, &Stint::work_us);
      sum.rows_ratio += static_cast<double>(last.rows) / std::max<int64_t>(median_of(round, &Stint::rows), 1);
    }
  }
  if (phase.layers == 0) return std::nullopt;
  phase.median_work_us /= phase.layers;
  phase.tail_us /= phase.layers;
  for (const auto& [worker, sum] : sums) {
    const double times = sum.share_of_layers;
    phase.stragglers.push_back({workers[worker].name, times / phase.layers, sum.began_later_us / times,
                                sum.worked_longer_us / times, sum.rows_ratio / times});
  }
  std::ranges::stable_sort(phase.stragglers, std::greater(), &LastWorker::share_of_layers);
  return phase;
}

std::string describe_trace(std::span<const WorkerTrace> workers) {
  Micros round_us = 0;
  std::string phases;
  for (const Zone zone : {Zone::kAttention, Zone::kExperts}) {
    const std::optional<Phase> phase = find_phase(workers, zone);
    if (!phase) continue;
    if (round_us == 0) round_us = phase->round_us;
    phases += describe_phase(zone, *phase);
  }
  const std::string round = round_us > 0 ? fmt::format("; a round takes {} ms", milliseconds(round_us)) : "";
  return fmt::format("{} workers{}\n\n{}{}", workers.size(), round, describe_shares(workers, round_us),
                     phases);
}

std::string trace_events_json(std::span<const WorkerTrace> workers) {
  using nlohmann::json;
  json events = json::array();
  for (size_t index = 0; index < workers.size(); ++index) {
    const auto name = [&](const char* what, size_t thread, const std::string& text) {
      events.push_back(
          {{"ph", "M"}, {"name", what}, {"pid", index + 1}, {"tid", thread}, {"args", {{"name", text}}}});
    };
    name("process_name", 0, workers[index].name);
    std::set<size_t> threads;
    for (const ZoneEvent& it : workers[index].events) {
      const size_t thread = 1 + it.micro_batch * kZoneCount + static_cast<size_t>(it.zone);
      if (threads.insert(thread).second)
        name("thread_name", thread, fmt::format("{} {}", zone_name(it.zone), it.micro_batch));
      events.push_back({{"ph", "X"},
                        {"name", zone_name(it.zone)},
                        {"pid", index + 1},
                        {"tid", thread},
                        {"ts", it.began},
                        {"dur", it.length_us},
                        {"args", {{"layer", it.layer}, {"rows", it.rows}}}});
    }
  }
  return json{{"traceEvents", std::move(events)}}.dump();
}

}  // namespace moehub
