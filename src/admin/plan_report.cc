#include "admin/plan_report.h"

#include <map>
#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"
#include "plan/cost_model.h"
#include "plan/planner.h"

namespace moehub {
namespace {

using Json = nlohmann::ordered_json;

// The quickest first. Small experts' speed depends on the placement, and that on the order of the workers.
std::vector<WorkerSeat> seats_to_predict_for(const ClusterConfig& config, const ModelConfig& model,
                                             const Layout& layout) {
  ClusterConfig sorted = config;
  std::ranges::stable_sort(sorted.nodes, std::greater(),
                           [](const NodeConfig& it) { return std::tuple(it.threads, it.speed, it.memory); });
  const Result<std::vector<WorkerSeat>> seats = place_group(sorted, config.groups().front(), model, layout);
  return seats ? *seats : *place_group(config, config.groups().front(), model, layout);
}

// `config` is settled. The prediction is for its first group.
Json speed_of(const ClusterConfig& config, const ModelConfig& model, const Layout& layout) {
  const std::vector<WorkerSeat> seats = seats_to_predict_for(config, model, layout);
  Json loads = Json::array();
  std::set<std::string> left_out;
  for (const uint32_t streams : std::set<uint32_t>{1, 32, config.settings.planned_streams}) {
    const Prediction prediction = predict(config, model, layout, seats, streams);
    loads.push_back({{"streams", streams},
                     {"tokens_per_second", kSecond / prediction.token_us},
                     {"p99_gap_us", prediction.slow_token_us > 0 ? Json(prediction.slow_token_us) : Json()},
                     {"first_token_us", prediction.first_token_us},
                     {"wire_us", prediction.wire_us},
                     {"link_bytes_per_token", prediction.link_bytes_per_token},
                     {"micro_batches", prediction.micro_batches},
                     {"bottleneck", prediction.bottleneck}});
    for (const NodeId worker : prediction.left_out) left_out.insert(config.find(worker)->name);
  }
  return {{"layout", layout_name(layout.kind)},
          {"spans", layout.spans.size()},
          {"shards_per_layer", config.cut.shards_per_layer},
          {"round_trips_per_token", round_trips_per_token(layout, model)},
          {"predictions", loads},
          {"left_out", left_out}};
}

// The default rates are a whole, recent core's. The slowest threads that were measured had about half of
// them. Null once the file has rates of its own.
Json rate_on_slow_threads(ClusterConfig config, const ModelConfig& model, const Layout& layout) {
  const Settings& settings = config.settings;
  if (settings.core_multiply_adds_per_us != Settings().core_multiply_adds_per_us ||
      settings.core_bytes_per_us != Settings().core_bytes_per_us) {
    return {};
  }
  const std::vector<WorkerSeat> seats = seats_to_predict_for(config, model, layout);
  for (NodeConfig& node : config.nodes) node.speed = (node.speed + 1) / 2;
  const uint32_t streams = settings.planned_streams;
  return streams * kSecond / predict(config, model, layout, seats, streams).token_us;
}

// What the predictions take the first group's hardware to be.
Json assumptions_of(const ClusterConfig& config, const ModelConfig& model) {
  const Settings& settings = config.settings;
  const MachineCosts costs = costs_of(settings);
  const double multiply_adds_per_us =
      has_large_experts(model) ? costs.large_multiply_adds_per_us : costs.multiply_adds_per_us;
  std::map<std::pair<uint32_t, uint32_t>, uint32_t, std::greater<>> counts;
  for (const NodeConfig* worker : config.workers(config.groups().front()))
    ++counts[{worker->threads, worker->speed}];
  Json workers = Json::array();
  for (const auto& [kind, count] : counts) {
    const double cores = cores_of({.threads = kind.first, .speed = kind.second});
    workers.push_back({{"count", count},
                       {"threads", kind.first},
                       {"multiply_adds_per_second", cores * multiply_adds_per_us * kSecond},
                       {"bytes_per_second", cores * costs.memory_bytes_per_us * kSecond}});
  }
  return {{"workers", workers},
          {"round_trip_us", config.rtt_ms * kMillisecond + settings.network_round_trip_us},
          {"network_mbit_s", settings.network_mbit_s},
          {"prompt_tokens", planned_prompt_rows(settings, model)}};
}

Json placement_of(const ClusterConfig& config, const ModelConfig& model, const Layout& layout) {
  Json workers = Json::array();
  for (const GroupId group : config.groups()) {
    const std::vector<PartNeed> needs = part_needs(config, group, model, layout);
    const std::vector<WorkerSeat> seats = *place_group(config, group, model, layout);
    for (const WorkerSeat& seat : seats) {
      PartNeed sum;
      for (const PartId part : seat.parts) {
        sum.weight_bytes += needs[part].weight_bytes;
        sum.cache_bytes += needs[part].cache_bytes;
        sum.experts += needs[part].experts;
      }
      const NodeConfig& node = *config.find(seat.node);
      workers.push_back({{"name", node.name},
                         {"group", group},
                         {"machine", node.machine_name()},
                         {"parts", seat.parts},
                         {"layers", layers_of(layout, seat.parts)},
                         {"expert_share", 1.0 * sum.experts / (model.layers * model.experts)},
                         {"weight_bytes", sum.weight_bytes},
                         {"cache_bytes", sum.cache_bytes},
                         {"scratch_bytes", node.memory - seat.memory},
                         {"memory_bytes", node.memory}});
    }
  }
  return workers;
}

std::string milliseconds(const Json& us) {
  return us.is_null() ? "-" : fmt::format("{:.0f} ms", us.get<double>() / kMillisecond);
}

std::string describe_assumptions(const Json& report) {
  const Json& assumed = report["assumed"];
  std::string text = "That assumes:\n";
  for (const Json& kind : assumed["workers"]) {
    text += fmt::format(
        "  {} x a worker with threads={}, each a core of its own: {:.3g} T multiply-adds/s, and {}/s from "
        "memory\n",
        kind.value("count", 0), kind.value("threads", 0), kind.value("multiply_adds_per_second", 0.0) / 1e12,
        format_bytes(kind["bytes_per_second"]));
  }
  text += fmt::format(
      "  links of {:g} Gbit/s, and round trips of {:g} ms\n  prompts of {} tokens, and answers twice as "
      "long\n",
      assumed.value("network_mbit_s", 0) / 1e3, assumed.value("round_trip_us", 0.0) / kMillisecond,
      assumed.value("prompt_tokens", 0));
  if (const std::vector<std::string> left_out = report["left_out"]; !left_out.empty())
    text += fmt::format("  that these are removed or made spares, since they would hold the others up: {}\n",
                        fmt::join(left_out, " "));
  text += fmt::format(
      "A core has core_multiply_adds_per_us={} and core_bytes_per_us={}. `moehub preflight` measures "
      "yours.\n",
      report.value("core_multiply_adds_per_us", 0), report.value("core_bytes_per_us", 0));
  if (const Json& slow = report["tokens_per_second_on_slow_threads"]; !slow.is_null()) {
    text += fmt::format(
        "A virtual machine's threads may be half as quick. The chosen layout would then make {:.0f} tokens/s "
        "in all.\n",
        slow.get<double>());
  }
  return text;
}

void add_speed_rows(const Json& option, const char* note, std::vector<TableRow>& rows) {
  const std::string kind = option["layout"];
  if (option.contains("refused")) return rows.push_back({kind, "does not fit"});
  for (const Json& load : option["predictions"]) {
    const bool first = &load == &option["predictions"].front();
    const double rate = load["tokens_per_second"];
    rows.push_back({first ? kind + note : "",
                    first ? fmt::to_string(option["round_trips_per_token"].get<double>()) : "",
                    load["streams"].dump(), fmt::format("{:.{}f}", rate, rate < 10 ? 2 : 0),
                    fmt::format("{:.0f}", rate * load["streams"].get<double>()),
                    milliseconds(load["p99_gap_us"]), milliseconds(load["first_token_us"]),
                    format_bytes(load["link_bytes_per_token"]), load["bottleneck"]});
  }
}

}  // namespace

Result<Json> plan_report(const ClusterConfig& config, const ModelConfig& model) {
  ClusterConfig chosen = config;
  return settle_layout(chosen, model).map([&](const Layout& layout) {
    Json report{{"model", model.name}};
    report.update(speed_of(chosen, model, layout));
    report["assumed"] = assumptions_of(config, model);
    report["core_multiply_adds_per_us"] = config.settings.core_multiply_adds_per_us;
    report["core_bytes_per_us"] = config.settings.core_bytes_per_us;
    report["tokens_per_second_on_slow_threads"] = rate_on_slow_threads(chosen, model, layout);
    report["coordinator_bytes"] = coordinator_bytes(layout, model, config.settings);
    report["workers"] = placement_of(chosen, model, layout);
    for (const LayoutKind kind : {LayoutKind::kSpans, LayoutKind::kPerLayer, LayoutKind::kMixed}) {
      if (kind == layout.kind) continue;
      ClusterConfig other = config;
      other.cut = {kind};
      other.settings.hub_lanes = 0;
      const Result<Layout> cut = settle_layout(other, model);
      report["alternatives"].push_back(
          cut ? speed_of(other, model, *cut)
              : Json{{"layout", layout_name(kind)}, {"refused", cut.error().message}});
    }
    return report;
  });
}

std::string describe_plan(const Json& report) {
  std::vector<TableRow> workers{
      {"WORKER", "GROUP", "MACHINE", "EXPERTS", "WEIGHTS", "CACHES", "MEMORY", "LAYERS"}};
  for (const Json& worker : report["workers"]) {
    workers.push_back(
        {worker["name"], worker["group"].dump(), worker["machine"],
         fmt::format("{:.1f}%", worker["expert_share"].get<double>() * 100),
         format_bytes(worker["weight_bytes"]), format_bytes(worker["cache_bytes"]),
         format_bytes(worker["memory_bytes"]),
         worker["parts"].empty() ? "none fits" : format_layers(worker["layers"].get<LayerRanges>())});
  }
  std::vector<TableRow> speeds{{"LAYOUT", "ROUND TRIPS", "STREAMS", "TOKENS/S EACH", "IN ALL", "P99 GAP",
                                "FIRST TOKEN", "SENT A TOKEN", "MOST TIME IN"}};
  add_speed_rows(report, " (chosen)", speeds);
  for (const Json& option : report["alternatives"]) add_speed_rows(option, "", speeds);
  return fmt::format(
      "Model {}, {} layout: {} spans, {} shards a layer. Each coordinator holds {}.\n\n{}\n"
      "Predicted for one group:\n{}{}",
      report.value("model", ""), report.value("layout", ""), report.value("spans", 0),
      report.value("shards_per_layer", 0), format_bytes(report["coordinator_bytes"]), format_table(workers),
      format_table(speeds), describe_assumptions(report));
}

}  // namespace moehub
