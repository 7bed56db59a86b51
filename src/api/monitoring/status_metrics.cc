#include <nlohmann/json.hpp>

#include "api/monitoring/metrics.h"

namespace moehub {
namespace {

using nlohmann::json;
using Labels = std::map<std::string, std::string>;

// One number or flag of the status.
struct Source {
  const char* pointer;
  const char* name;
  const char* help;
  double scale = 1;
};

constexpr double kMicros = 1e-6;

constexpr Source kGroupSources[] = {
    {"/running_streams", "moehub_group_running_streams", "Streams being computed."},
    {"/waiting_streams", "moehub_group_waiting_streams", "Streams waiting for their turn."},
    {"/budget/step_us", "moehub_group_budget_step_seconds", "The step time that the budget follows.",
     kMicros},
    {"/budget/clock_us", "moehub_group_budget_clock_seconds", "The period that streams are held to, or 0.",
     kMicros},
    {"/budget/max_streams", "moehub_group_budget_streams", "Streams that may be admitted, without flex."},
    {"/budget/max_prompt_rows", "moehub_group_budget_prompt_rows", "Prompt rows that may be on their way."},
    {"/budget/max_flex_streams", "moehub_group_budget_flex_streams", "Flex streams that may decode."},
    {"/budget/flex_decoding", "moehub_group_flex_decoding_streams", "Flex streams that are decoding."},
    {"/budget/flex_paused", "moehub_group_flex_paused_streams", "Flex streams that have paused."},
    {"/budget/flex_queued", "moehub_group_flex_queued_requests", "Flex requests that wait at coordinators."},
    {"/round_trips_per_token", "moehub_group_round_trips_per_token", "Serial round trips in a token."},
    {"/coverage/min_copies", "moehub_group_min_copies", "Machines that hold the least copied part."},
    {"/counters/tokens", "moehub_group_tokens_total", "Tokens computed."},
    {"/counters/prompt_tokens", "moehub_group_prompt_tokens_total", "Prompt tokens computed."},
    {"/counters/reused_prompt_tokens", "moehub_group_reused_prompt_tokens_total",
     "Prompt tokens found cached."},
    {"/counters/guessed_tokens", "moehub_group_guessed_tokens_total", "Tokens guessed ahead."},
    {"/counters/accepted_tokens", "moehub_group_accepted_tokens_total", "Guessed tokens that were right."},
    {"/counters/replays", "moehub_group_replays_total", "Caches computed again after a loss."},
    {"/counters/hedged_steps", "moehub_group_hedged_steps_total", "Steps sent again to a mirror."},
    {"/counters/link_bytes", "moehub_group_link_bytes_total", "Bytes sent between nodes."},
    {"/counters/timed_steps", "moehub_group_steps_total", "Decoding steps that were timed."},
    {"/counters/step_us", "moehub_group_step_seconds_total", "Time in those steps.", kMicros},
    {"/counters/wire_us", "moehub_group_wire_seconds_total", "Their time on the wire.", kMicros},
    {"/counters/sample_us", "moehub_group_sample_seconds_total", "Time in drawing their tokens.", kMicros},
    {"/counters/paced_us", "moehub_group_paced_seconds_total", "Time that streams waited for their turn.",
     kMicros},
    {"/counters/timed_saves", "moehub_group_saves_total", "Saves on a majority that were timed."},
    {"/counters/save_us", "moehub_group_save_seconds_total", "Time in those saves.", kMicros},
};

constexpr Source kSpanSources[] = {
    {"/queue_us", "moehub_group_span_queue_seconds_total", "Time that timed steps waited at this span.",
     kMicros},
    {"/compute_us", "moehub_group_span_compute_seconds_total", "Time in computing them there.", kMicros},
};

constexpr Source kNodeSources[] = {
    {"/round_trip_us", "moehub_node_round_trip_seconds", "From this coordinator to the node and back.",
     kMicros},
    {"/clock_offset_us", "moehub_node_clock_offset_seconds", "The node's clock against this one's.", kMicros},
    {"/step_us", "moehub_node_step_seconds", "A recent step's queue and compute time.", kMicros},
    {"/load", "moehub_node_busy_ratio", "The share of the last seconds spent computing."},
    {"/streams", "moehub_node_streams", "Streams that use the node."},
    {"/cache_bytes", "moehub_node_cache_bytes", "Attention cache leased."},
    {"/cache_capacity_bytes", "moehub_node_cache_capacity_bytes", "Attention cache in all."},
    {"/slow", "moehub_node_slow", "1 while the node is a straggler."},
    {"/disk_damaged", "moehub_node_disk_damaged",
     "1 while a coordinator's store is damaged and not repaired."},
    {"/disk_damaged_at", "moehub_node_disk_damaged_timestamp_seconds", "When damage was last found, or 0."},
    {"/flipped_bits", "moehub_node_flipped_bits",
     "Flipped bits that have stopped the node, as it last told."},
    {"/flipped_bit_at", "moehub_node_flipped_bit_timestamp_seconds", "When the last was found, or 0."},
    {"/miscomputed_at", "moehub_node_miscomputed_timestamp_seconds",
     "When an audit last went against it, or 0."},
    {"/safe_to_stop", "moehub_node_safe_to_stop", "1 if the group can serve without the node."},
};

std::optional<double> number_at(const json& object, const char* pointer) {
  const json value = object.value(json::json_pointer(pointer), json());
  if (value.is_boolean()) return value.get<bool>();
  return value.is_number() ? std::optional(value.get<double>()) : std::nullopt;
}

void add(const Source& source, const json& object, const Labels& labels, std::vector<MetricSample>& samples) {
  if (const auto number = number_at(object, source.pointer)) {
    samples.push_back({source.name, source.help, *number * source.scale, labels});
  }
}

// What shows whether a change has taken effect.
void add_facts(const json& node, const Labels& labels, std::vector<MetricSample>& samples) {
  const auto add_labelled = [&](const char* name, const char* help, Labels more) {
    more.insert(labels.begin(), labels.end());
    samples.push_back({name, help, 1, more});
  };
  const auto has = [&](const char* key) { return node.contains(key) && node[key].is_string(); };
  if (has("version")) {
    add_labelled("moehub_node_info", "1 for the version and the model that the node runs.",
                 {{"version", node["version"]}, {"model_fingerprint", node["model_fingerprint"]}});
  }
  if (has("refused"))
    add_labelled("moehub_node_refused", "1 for why links to the node are refused.",
                 {{"reason", node["refused"]}});
  if (has("config_error"))
    add_labelled("moehub_node_config_ignored", "1 while the node ignores its cluster file.", {});
  for (const json& key : node.value("awaits_restart", json::array())) {
    add_labelled("moehub_node_awaits_restart", "1 for each edited key that is not in force.",
                 {{"setting", key}});
  }
}

}  // namespace

std::vector<MetricSample> samples_from_status(const std::string& status_json) {
  std::vector<MetricSample> samples;
  json status = json::parse(status_json, nullptr, false);
  if (!status.is_object()) return samples;
  const std::string group = std::to_string(status.value("group", 0));
  const json rows = status.value("groups", json::array());
  // As between the last two steps of a change of model.
  const bool is_meant_to_compute_nothing = std::any_of(rows.begin(), rows.end(), [&](const json& row) {
    return row.value("group", -1) == status.value("group", 0) && row.value("workers", -1) == 0;
  });
  if (is_meant_to_compute_nothing) status.erase("coverage");
  for (const Source& source : kGroupSources) add(source, status, {{"group", group}}, samples);
  for (size_t span = 0; const json& times : status.value("/counters/spans"_json_pointer, json::array())) {
    const Labels labels{{"group", group}, {"span", std::to_string(span++)}};
    for (const Source& source : kSpanSources) add(source, times, labels, samples);
  }
  add({"/queued_requests", "moehub_queued_requests", "Requests that wait for admission at this coordinator."},
      status, {}, samples);
  samples.push_back({"moehub_group_pending_changes",
                     "Edits and upgrades that have not reached every node.",
                     static_cast<double>(status.value("pending_changes", json::array()).size()),
                     {{"group", group}}});
  double cache_bytes = 0;
  double cache_capacity = 0;
  for (const json& node : status.value("nodes", json::array())) {
    Labels labels{{"group", group}, {"node", node.value("name", "")}, {"role", node.value("role", "")}};
    for (const Source& source : kNodeSources) add(source, node, labels, samples);
    add_facts(node, labels, samples);
    cache_bytes += number_at(node, "/cache_bytes").value_or(0);
    cache_capacity += number_at(node, "/cache_capacity_bytes").value_or(0);
    labels["state"] = node.value("state", "");
    samples.push_back({"moehub_node_state", "1 for the state that the node is in.", 1, labels});
  }
  samples.push_back({"vllm:kv_cache_usage_perc",
                     "The share of the group's attention cache that is leased.",
                     cache_bytes / std::max(cache_capacity, 1.0),
                     {{"model_name", status.value("model", "")}}});
  return samples;
}

}  // namespace moehub
