#include "admin/plan_report.h"

#include <set>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"
#include "kernels/isa.h"
#include "plan/cost_model.h"
#include "plan/planner.h"

namespace moehub {
namespace {

using Json = nlohmann::ordered_json;

// Multiply-adds and bytes a microsecond, for a virtual machine's thread while all are at work.
constexpr std::pair<uint32_t, uint32_t> kZen3Core{64'000, 4000};
constexpr std::pair<uint32_t, uint32_t> kZen5Core{250'000, 10'000};

// The default rates choose the layout, which every machine must work out alike. But few cores are that quick
// with large experts, so until preflight's rates are set, speeds are for the usual core of this instruction
// set.
ClusterConfig with_likely_cores(ClusterConfig config, const ModelConfig& model) {
  const Settings defaults;
  auto rates = std::tie(config.settings.core_multiply_adds_per_us, config.settings.core_bytes_per_us);
  if (has_large_experts(model) &&
      rates == std::tie(defaults.core_multiply_adds_per_us, defaults.core_bytes_per_us))
    rates = active_isa() >= Isa::kAvx512 ? kZen5Core : kZen3Core;
  return config;
}

// `config` is settled. The prediction is for its first group.
Json speed_of(const ClusterConfig& config, const ModelConfig& model, const Layout& layout) {
  const std::vector<WorkerSeat> seats = *place_group(config, config.groups().front(), model, layout);
  Json loads = Json::array();
  for (const uint32_t streams : std::set<uint32_t>{1, 32, config.settings.planned_streams}) {
    const Prediction prediction = predict(with_likely_cores(config, model), model, layout, seats, streams);
    loads.push_back({{"streams", streams},
                     {"tokens_per_second", kSecond / prediction.token_us},
                     {"wire_us", prediction.wire_us},
                     {"link_bytes_per_token", prediction.link_bytes_per_token},
                     {"bottleneck", prediction.bottleneck}});
  }
  return {{"layout", layout_name(layout.kind)},
          {"spans", layout.spans.size()},
          {"shards_per_layer", config.cut.shards_per_layer},
          {"round_trips_per_token", round_trips_per_token(layout, model)},
          {"predictions", loads}};
}

Json placement_of(const ClusterConfig& config, const ModelConfig& model, const Layout& layout) {
  const std::vector<PartNeed> needs = part_needs(layout, model, config.settings);
  Json workers = Json::array();
  for (const GroupId group : config.groups()) {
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
                         {"memory_bytes", seat.memory}});
    }
  }
  return workers;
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
                    format_bytes(load["link_bytes_per_token"]), load["bottleneck"]});
  }
}

}  // namespace

Result<Json> plan_report(const ClusterConfig& config, const ModelConfig& model) {
  ClusterConfig chosen = config;
  return settle_layout(chosen, model).map([&](const Layout& layout) {
    Json report{{"model", model.name}};
    report.update(speed_of(chosen, model, layout));
    const Settings cores = with_likely_cores(config, model).settings;
    report["core_multiply_adds_per_us"] = cores.core_multiply_adds_per_us;
    report["core_bytes_per_us"] = cores.core_bytes_per_us;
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
  std::vector<TableRow> speeds{
      {"LAYOUT", "ROUND TRIPS", "STREAMS", "TOKENS/S EACH", "IN ALL", "SENT A TOKEN", "MOST TIME IN"}};
  add_speed_rows(report, " (chosen)", speeds);
  for (const Json& option : report["alternatives"]) add_speed_rows(option, "", speeds);
  return fmt::format(
      "Model {}, {} layout: {} spans, {} shards a layer. Each coordinator holds {}.\n\n{}\n"
      "Predicted for one group, with a core for every thread:\n{}"
      "That is with core_multiply_adds_per_us={} and core_bytes_per_us={}. `moehub preflight` measures "
      "yours.\n",
      report.value("model", ""), report.value("layout", ""), report.value("spans", 0),
      report.value("shards_per_layer", 0), format_bytes(report["coordinator_bytes"]), format_table(workers),
      format_table(speeds), report.value("core_multiply_adds_per_us", 0),
      report.value("core_bytes_per_us", 0));
}

}  // namespace moehub
