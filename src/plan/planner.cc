#include "plan/planner.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include <fmt/format.h>

#include "base/check.h"
#include "model/head_share.h"
#include "plan/cost_model.h"

namespace moehub {
namespace {

// A finer cut must promise this much more speed: the cost model is not sharper than that.
constexpr double kWorthwhileGain = 1.05;
// A shorter p99 gap is not worth a usual gap that is over this many times as long.
constexpr double kMostSlowdown = 1.5;
// Past the coarsest cuts that fit, finer ones only add round trips.
constexpr uint32_t kCutsCompared = 6;
constexpr uint32_t kLayersInAMixedSpan = 8;
constexpr uint32_t kMostShardsInALayer = 32;

uint32_t divide_up(uint32_t a, uint32_t b) { return (a + b - 1) / b; }

// The first item and size of each of `pieces` runs, the longer ones first.
std::vector<std::pair<uint32_t, uint32_t>> split_evenly(uint32_t items, uint32_t pieces) {
  std::vector<std::pair<uint32_t, uint32_t>> runs;
  for (uint32_t piece = 0, first = 0; piece < pieces; ++piece) {
    runs.emplace_back(first, items / pieces + (piece < items % pieces));
    first += runs.back().second;
  }
  return runs;
}

// The layers at which a span may begin.
std::vector<uint32_t> span_starts(const ModelConfig& model) {
  std::vector<uint32_t> starts;
  for (uint32_t layer = 0; layer < model.layers; ++layer) {
    if (model.may_begin_span(layer)) starts.push_back(layer);
  }
  return starts;
}

// Each begins as near as it may to where it would in an even split.
std::vector<Span> split_into_spans(const ModelConfig& model, uint32_t count) {
  const std::vector<uint32_t> starts = span_starts(model);
  MOEHUB_CHECK(count <= starts.size());
  std::vector<Span> spans;
  auto unused = starts.begin();
  for (const auto& even : split_evenly(model.layers, count)) {
    const auto distance = [&](uint32_t start) { return std::abs(int64_t{start} - even.first); };
    const auto nearest =
        std::ranges::min_element(unused, starts.end() - (count - 1 - spans.size()), {}, distance);
    if (!spans.empty()) spans.back().layer_count = *nearest - spans.back().first_layer;
    spans.push_back({*nearest, model.layers - *nearest});
    unused = nearest + 1;
  }
  return spans;
}

// A shard for each worker of a team, or two where memory is too tight for those.
std::vector<Cut> cuts_into_stages(const Cut& wanted, LayoutKind kind, const ModelConfig& model,
                                  uint32_t workers) {
  const bool one_stage = kind == LayoutKind::kPerLayer;
  const uint32_t fewest = one_stage ? 1 : std::max(wanted.spans, 1U);
  const uint32_t most =
      one_stage || wanted.spans != 0 ? fewest : std::clamp(workers / 2, 1U, most_spans(model));
  std::vector<Cut> cuts;
  for (const uint32_t each : {1, 2}) {
    for (uint32_t stages = fewest; stages <= most; ++stages) {
      const uint32_t shards =
          std::min({each * divide_up(workers, stages), model.experts, kMostShardsInALayer});
      const Cut cut{kind, one_stage ? 0 : stages,
                    wanted.shards_per_layer != 0 ? wanted.shards_per_layer : shards};
      if (std::ranges::count(cuts, cut) == 0) cuts.push_back(cut);
    }
  }
  return cuts;
}

// Coarsest first.
std::vector<Cut> candidate_cuts(const Cut& wanted, LayoutKind kind, const ModelConfig& model,
                                uint32_t workers) {
  std::vector<Cut> cuts;
  if (kind == LayoutKind::kSpans) {
    for (uint32_t spans = 1; spans <= most_spans(model); ++spans) {
      if (wanted.spans == 0 || wanted.spans == spans) cuts.push_back({kind, spans, 0});
    }
    return cuts;
  }
  if (has_large_experts(model)) return cuts_into_stages(wanted, kind, model, workers);
  uint32_t spans = wanted.spans != 0
                       ? wanted.spans
                       : std::min(divide_up(model.layers, kLayersInAMixedSpan), most_spans(model));
  if (kind == LayoutKind::kPerLayer) spans = 0;
  if (wanted.shards_per_layer != 0) return {{kind, spans, wanted.shards_per_layer}};
  for (uint32_t shards = 1; shards <= std::min(model.experts, kMostShardsInALayer);
       shards += shards < 4 ? 1 : shards) {
    cuts.push_back({kind, spans, shards});
  }
  return cuts;
}

std::vector<WorkerSeat> empty_seats(const ClusterConfig& config, GroupId group, const ModelConfig& model) {
  std::vector<WorkerSeat> seats;
  for (const NodeConfig* worker : config.workers(group)) {
    seats.push_back(seat_for(*worker, model.layers * model.experts));
    seats.back().memory = memory_for_parts(worker->memory, worker->threads, model);
    seats.back().machine = config.failure_domain(*worker, group);
  }
  return seats;
}

struct Shortfall {
  uint64_t bytes = 0;
  std::string message;
};

Shortfall coordinators_shortfall(const ClusterConfig& config, GroupId group, const ModelConfig& model,
                                 const Layout& layout) {
  for (const NodeConfig* node : config.coordinators(group)) {
    const uint64_t hub_bytes =
        coordinator_bytes(layout, model, config.settings) +
        (layout.kind == LayoutKind::kPerLayer ? scratch_bytes(model, node->threads) : 0);
    if (node->memory >= hub_bytes) continue;
    const uint64_t bytes = hub_bytes - node->memory;
    return {bytes, fmt::format("coordinator {} is short of {} bytes of memory: the {} layout needs {} there",
                               node->name, bytes, layout_name(layout.kind), hub_bytes)};
  }
  return {};
}

// Places the required copies in `seats`.
Shortfall find_shortfall(const ClusterConfig& config, GroupId group, const ModelConfig& model,
                         const Layout& layout, Moves moves, std::vector<WorkerSeat>& seats) {
  const std::vector<PartNeed> needs = part_needs(config, group, model, layout);
  const std::vector<uint32_t> missing = place_required_copies(needs, seats, moves);
  uint64_t bytes = 0;
  for (PartId part = 0; part < needs.size(); ++part) bytes += missing[part] * needs[part].bytes();
  if (bytes == 0) return coordinators_shortfall(config, group, model, layout);
  return {
      bytes,
      fmt::format("group {} is short of {} bytes: its {} workers have no room, within their memory and "
                  "max_expert_share, for {} copies of the model on different machines or sites with caches "
                  "for {} streams ({} layout)",
                  group, bytes, seats.size(), config.settings.min_copies, config.settings.planned_streams,
                  layout_name(layout.kind))};
}

// At the planned load, in the first group.
struct Gaps {
  double usual_us = 0;
  // With large experts a piece of a prompt can take several times as long as a token, so the slowest count.
  double judged_us = 0;
};

Gaps gaps_of(const ClusterConfig& config, const ModelConfig& model, const Layout& layout) {
  const std::vector<WorkerSeat> seats = *place_group(config, config.groups().front(), model, layout);
  const Prediction planned = predict(config, model, layout, seats, config.settings.planned_streams);
  return {planned.token_us, has_large_experts(model) ? planned.slow_token_us : planned.token_us};
}

// The cuts of one kind that fit every group, coarsest first. Lowers `least` to the smallest shortfall.
std::vector<Cut> cuts_that_fit(const ClusterConfig& config, const ModelConfig& model, LayoutKind kind,
                               Moves moves, Shortfall& least) {
  const std::vector<GroupId> groups = config.groups();
  std::vector<Cut> fitting;
  for (const Cut& cut : candidate_cuts(config.cut, kind, model, config.workers(groups.front()).size())) {
    const Layout layout = make_layout(cut, model);
    Shortfall shortfall;
    for (size_t i = 0; i < groups.size() && shortfall.bytes == 0; ++i) {
      std::vector<WorkerSeat> seats = empty_seats(config, groups[i], model);
      shortfall = find_shortfall(config, groups[i], model, layout, moves, seats);
    }
    // per-layer keeps every cache at one coordinator, which is no advice for those who did not ask for it.
    const bool is_advice = config.cut.kind || kind != LayoutKind::kPerLayer;
    if (is_advice && shortfall.bytes > 0 && shortfall.bytes < least.bytes) least = shortfall;
    if (shortfall.bytes == 0) fitting.push_back(cut);
    if (fitting.size() == kCutsCompared) break;
  }
  return fitting;
}

Cut best_of(const std::vector<Cut>& cuts, const ClusterConfig& config, const ModelConfig& model) {
  if (cuts.size() == 1) return cuts.front();
  std::vector<Gaps> gaps;
  gaps.reserve(cuts.size());
  for (const Cut& cut : cuts) gaps.push_back(gaps_of(config, model, make_layout(cut, model)));
  const double slowest_us = kMostSlowdown * std::ranges::min(gaps, {}, &Gaps::usual_us).usual_us;
  Cut best;
  double best_us = std::numeric_limits<double>::infinity();
  for (size_t i = 0; i < cuts.size(); ++i) {
    if (gaps[i].usual_us > slowest_us || gaps[i].judged_us * kWorthwhileGain >= best_us) continue;
    best = cuts[i];
    best_us = gaps[i].judged_us;
  }
  return best;
}

// With large experts some kinds make a lone stream slower, and gain too little for it.
bool is_last_resort(LayoutKind kind, const ClusterConfig& config, const ModelConfig& model) {
  if (!has_large_experts(model)) return false;
  // per-layer could gain only by computing on the coordinators' cores, which also serve the clients and save
  // every token. A single worker has nobody to share its reading with.
  return kind == LayoutKind::kPerLayer ||
         (kind == LayoutKind::kMixed && config.workers(config.groups().front()).size() == 1);
}

// The best cut that fits every group, or else the smallest shortfall.
Result<Cut> choose_cut(const ClusterConfig& config, const ModelConfig& model, Moves moves) {
  Shortfall least{std::numeric_limits<uint64_t>::max()};
  for (const bool last_resorts : {false, true}) {
    std::vector<Cut> cuts;
    for (const LayoutKind kind : {LayoutKind::kSpans, LayoutKind::kPerLayer, LayoutKind::kMixed}) {
      if (config.cut.kind.value_or(kind) != kind || is_last_resort(kind, config, model) != last_resorts)
        continue;
      std::ranges::copy(cuts_that_fit(config, model, kind, moves, least), std::back_inserter(cuts));
    }
    if (!cuts.empty()) return best_of(cuts, config, model);
  }
  return fail(least.message);
}

// With two copies on a plain ring, only two neighbours can take a dead or busy worker's experts.
Cut halve_scarce_shards(const Cut& cut, const ClusterConfig& config, const ModelConfig& model) {
  constexpr uint32_t kLeastTeamWorthIt = 5;
  const Layout layout = make_layout(cut, model);
  const Cut finer{cut.kind, cut.spans, 2 * cut.shards_per_layer};
  const uint32_t team = divide_up(config.workers(config.groups().front()).size(), layout.spans.size());
  if (!layout.in_step || config.cut.shards_per_layer != 0 || cut.shards_per_layer != team ||
      team < kLeastTeamWorthIt || finer.shards_per_layer > std::min(model.experts, kMostShardsInALayer)) {
    return cut;
  }
  size_t copies = 0;
  const std::vector<WorkerSeat> seats = *place_group(config, config.groups().front(), model, layout);
  for (const WorkerSeat& seat : seats)
    copies += std::ranges::count_if(seat.parts, [&](PartId part) { return !layout.is_span(part); });
  const auto fits = [&](GroupId group) {
    std::vector<WorkerSeat> empty = empty_seats(config, group, model);
    return find_shortfall(config, group, model, make_layout(finer, model), Moves::kAnyQuick, empty).bytes ==
           0;
  };
  return copies < kMostCopiesInStep * layout.shards.size() && std::ranges::all_of(config.groups(), fits)
             ? finer
             : cut;
}

Result<> check_cut(const ClusterConfig& config, const ModelConfig& model) {
  if (config.cut.spans > model.layers) {
    return fail(fmt::format("spans: {} is more than the model's {} layers", config.cut.spans, model.layers));
  }
  if (config.cut.spans > most_spans(model)) {
    return fail(fmt::format(
        "spans: {} is more than the model's {} layers with an index, at which alone a span can begin",
        config.cut.spans, most_spans(model)));
  }
  if (config.cut.shards_per_layer > model.experts) {
    return fail(fmt::format("shards_per_layer: {} is more than the {} experts in a layer",
                            config.cut.shards_per_layer, model.experts));
  }
  return {};
}

Layout adopt_cut(const Cut& cut, ClusterConfig& config, const ModelConfig& model) {
  config.cut = cut;
  config.settings.hub_lanes = hub_lanes_for(config.settings, cut.kind.value(), model);
  return make_layout(cut, model);
}

}  // namespace

Result<Layout> settle_layout(ClusterConfig& config, const ModelConfig& model) {
  if (const Result<> possible = check_cut(config, model); !possible) return tl::unexpected(possible.error());
  const auto without_workers = [&](GroupId group) { return config.workers(group).empty(); };
  if (config.groups().empty() || std::ranges::any_of(config.groups(), without_workers)) {
    return fail("every group needs a worker");
  }
  // A cut that only just fits is the last resort, since lost copies are hard to restore in it.
  Result<Cut> chosen = choose_cut(config, model, Moves::kAnyQuick);
  if (!chosen) chosen = choose_cut(config, model, Moves::kAny);
  return chosen.map(
      [&](const Cut& cut) { return adopt_cut(halve_scarce_shards(cut, config, model), config, model); });
}

std::optional<Layout> settle_fixed_layout(ClusterConfig& config, const ModelConfig& model) {
  const Cut wanted = config.cut;
  if (!wanted.kind || !check_cut(config, model)) return std::nullopt;
  const bool has_spans = wanted.spans != 0 || wanted.kind == LayoutKind::kPerLayer;
  const bool has_shards = wanted.shards_per_layer != 0 || wanted.kind == LayoutKind::kSpans;
  if (!has_spans || !has_shards) return std::nullopt;
  return adopt_cut(candidate_cuts(wanted, *wanted.kind, model, 1).front(), config, model);
}

uint32_t most_spans(const ModelConfig& model) { return span_starts(model).size(); }

Layout make_layout(const Cut& cut, const ModelConfig& model) {
  Layout layout{.kind = cut.kind.value()};
  layout.in_step = layout.kind != LayoutKind::kSpans && has_large_experts(model);
  layout.splits_head = layout.kind != LayoutKind::kPerLayer && has_large_head(model);
  const uint32_t spans = layout.kind == LayoutKind::kPerLayer ? 1 : cut.spans;
  MOEHUB_CHECK(spans > 0 && (layout.kind == LayoutKind::kSpans || cut.shards_per_layer > 0));
  layout.spans = split_into_spans(model, spans);
  for (uint32_t layer = 0; layer < model.layers && layout.kind != LayoutKind::kSpans; ++layer) {
    for (const auto& [first, count] : split_evenly(model.experts, cut.shards_per_layer)) {
      layout.shards.push_back({layer, 1, first, count});
    }
  }
  return layout;
}

Result<std::vector<WorkerSeat>> place_group(const ClusterConfig& config, GroupId group,
                                            const ModelConfig& model, const Layout& layout) {
  std::vector<WorkerSeat> seats = empty_seats(config, group, model);
  const Shortfall shortfall = find_shortfall(config, group, model, layout, Moves::kAny, seats);
  if (shortfall.bytes > 0) return fail(shortfall.message);
  place_extra_copies(part_needs(config, group, model, layout), seats);
  return seats;
}

double planned_gain(const ClusterConfig& from, const ClusterConfig& to, const ModelConfig& model) {
  const Gaps before = gaps_of(from, model, make_layout(from.cut, model));
  const Gaps after = gaps_of(to, model, make_layout(to.cut, model));
  const double in_rate = before.usual_us / after.usual_us;
  return std::max(in_rate, 1 / in_rate) > kMostSlowdown ? in_rate : before.judged_us / after.judged_us;
}

Share stand_in_expert_share(const ModelConfig& model, uint32_t workers) {
  if (workers <= 2) return {};
  const auto longest_of = [&](uint32_t spans) {
    return std::ranges::max(split_into_spans(model, std::min(spans, most_spans(model))), {},
                            &Span::layer_count)
        .layer_count;
  };
  const uint32_t needed = workers == 3 ? 2 * longest_of(3) : longest_of(workers / 2);
  return {std::min(model.layers, std::max(needed, divide_up(model.layers * 10, 48))), model.layers};
}

}  // namespace moehub
