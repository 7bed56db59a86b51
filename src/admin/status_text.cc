#include "admin/status_text.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"
#include "plan/layout.h"

namespace moehub {
namespace {

using nlohmann::json;

std::string milliseconds(double us) { return us > 0 ? fmt::format("{:.2f} ms", us / 1000) : "-"; }

std::string health_of(const json& status) {
  const json& health = status.at("health");
  return health.at("serving") == true ? "serving" : "NOT SERVING: " + health.value("reason", "");
}

std::string budget_line(const json& budget) {
  if (!budget.is_object()) return "";
  const double clock_us = budget.value("clock_us", 0.0);
  return fmt::format(
      "Budget: {} of {} streams{}; flex: {} decoding, {} paused, {} queued\n", budget.value("streams", 0),
      budget.value("max_streams", 0), clock_us > 0 ? ", held to a token in " + milliseconds(clock_us) : "",
      budget.value("flex_decoding", 0), budget.value("flex_paused", 0), budget.value("flex_queued", 0));
}

TableRow node_row(const json& node) {
  const double capacity = node.at("cache_capacity_bytes");
  const bool computes = capacity > 0;
  return {node.at("name"),
          node.at("spare") == true ? "spare" : node.at("role"),
          node.at("machine"),
          node.value("version", json()).is_string() ? node.at("version") : "-",
          node.at("state").get<std::string>() + (node.at("slow") == true ? ", slow" : ""),
          milliseconds(node.at("round_trip_us")),
          milliseconds(node.at("step_us")),
          computes ? fmt::format("{:.0f}%", node.at("load").get<double>() * 100) : "-",
          node.at("streams").dump(),
          computes ? fmt::format("{:.0f}%", node.at("cache_bytes").get<double>() / capacity * 100) : "-",
          format_layers(node.at("layers").get<LayerRanges>()),
          node.at("detail")};
}

std::string time_budget(const json& time) {
  if (time.is_null()) return "";
  std::vector<TableRow> rows{{"  wire", milliseconds(time.at("wire_us"))}};
  for (const json& span : time.at("spans")) {
    const double queue = span.at("queue_us");
    const double compute = span.at("compute_us");
    rows.push_back({fmt::format("  span {}", rows.size() - 1), milliseconds(queue + compute),
                    "queue " + milliseconds(queue), "compute " + milliseconds(compute)});
  }
  rows.push_back({"  sampling", milliseconds(time.at("sample_us"))});
  rows.push_back({"  waiting its turn", milliseconds(time.at("paced_us"))});
  rows.push_back({"  in all", milliseconds(time.at("gap_us")), "the mean gap"});
  rows.push_back({"  then saving", milliseconds(time.at("save_us")), "during the next"});
  return fmt::format("\nA token's time, in the last {} s:\n{}", time.value("seconds", 0), format_table(rows));
}

std::string section(const char* title, const std::vector<std::string>& lines) {
  if (lines.empty()) return fmt::format("{}: nothing\n", title);
  return fmt::format("{}:\n  {}\n", title, fmt::join(lines, "\n  "));
}

// Of every group, if the status has them all.
std::vector<std::string> pending_changes(const json& status) {
  if (!status.contains("group_statuses")) return status.value("pending_changes", json::array());
  std::vector<std::string> changes;
  for (const json& group : status["group_statuses"]) {
    const std::vector<std::string> lines =
        group.contains("error") ? std::vector<std::string>{"not known"} : pending_changes(group);
    for (const std::string& line : lines)
      changes.push_back(fmt::format("group {}: {}", group.value("group", 0), line));
  }
  return changes;
}

std::string safe_nodes(const json& status) {
  std::vector<std::string> needed;
  for (const json& node : status.at("nodes")) {
    if (node.at("safe_to_stop") != true) needed.push_back(node.at("name"));
  }
  const std::vector<std::string> safe = status.at("safe_to_stop");
  if (needed.empty()) return "any node";
  if (safe.size() > needed.size()) return fmt::format("any node but {}", fmt::join(needed, " "));
  return safe.empty() ? "none" : fmt::to_string(fmt::join(safe, " "));
}

json own_row(const json& status) {
  for (const json& row : status.value("groups", json::array())) {
    if (row.at("group") == status.at("group")) return row;
  }
  return json::object();
}

std::string coverage_of(const json& status) {
  if (!lists_workers(status)) return "none, since the cluster file gives it no workers";
  return fmt::format("{}, at least {} copies of each part",
                     status.at("coverage").at("complete") == true ? "complete" : "INCOMPLETE",
                     status.at("coverage").value("min_copies", 0));
}

}  // namespace

bool lists_workers(const json& status) { return own_row(status).value("workers", 1) > 0; }

std::string describe_status(const json& status) {
  const json& layout = status.at("layout");
  std::string text = fmt::format(
      "Group {}, as {} sees it: {}\n"
      "Model {} ({}), {} layout: {} spans, {} shards, {} round trips a token at {}\n"
      "Coverage: {}\n"
      "Streams: {} running, {} waiting; {} requests queued at this coordinator\n",
      status.value("group", 0), status.value("coordinator", ""), health_of(status), status.value("model", ""),
      status.value("model_fingerprint", "?"), layout.value("kind", ""), layout.value("spans", 0),
      layout.value("shards", 0), status.value("round_trips_per_token", 0.0),
      milliseconds(status.at("round_trip_us")), coverage_of(status), status.value("running_streams", 0),
      status.value("waiting_streams", 0), status.value("queued_requests", 0));
  if (status.value("guest_streams", 0) + status.value("streams_away", 0) > 0) {
    text += fmt::format("Guests: {} computed here for other groups, {} computed by them\n",
                        status.value("guest_streams", 0), status.value("streams_away", 0));
  }
  text += budget_line(status.value("budget", json()));
  const json counters = status.value("counters", json::object());
  const double reused = counters.value("reused_prompt_tokens", 0.0);
  text += fmt::format("Caches: {:.0f}% of prompt tokens were reused\n\n",
                      100 * reused / std::max(1.0, reused + counters.value("prompt_tokens", 0.0)));

  std::vector<TableRow> rows{{"NODE", "ROLE", "MACHINE", "VERSION", "STATE", "ROUND TRIP", "STEP", "BUSY",
                              "STREAMS", "CACHE", "LAYERS"}};
  for (const json& node : status.at("nodes")) rows.push_back(node_row(node));
  text += format_table(rows) + time_budget(status.value("token_time", json())) + "\n";

  std::vector<std::string> slow;
  for (const json& entry : status.at("slow"))
    slow.push_back(entry.value("node", "") + ": " + entry.value("reason", ""));
  const char* pending_title = status.value("spares", 0) == 0
                                  ? "Not yet in force everywhere"
                                  : "Not yet in force everywhere (spares that no group uses are not seen)";
  return text + section("Slow", slow) + section("At risk", status.at("at_risk")) +
         section(pending_title, pending_changes(status)) +
         fmt::format("Safe to stop, one at a time: {}\n", safe_nodes(status));
}

std::string describe_groups(const std::vector<json>& statuses) {
  std::vector<TableRow> rows{{"GROUP", "NODES UP", "COPIES", "STREAMS", "SLOW", "RISKS", "STATE", "MODEL"}};
  size_t nodes = 0;
  size_t nodes_up = 0;
  size_t streams = 0;
  std::string failures;
  for (const json& status : statuses) {
    if (status.contains("error")) {
      rows.push_back({status.at("group").dump(), "-", "-", "-", "-", "-", "UNREACHABLE"});
      failures += fmt::format("Group {}: {}\n", status.value("group", 0), status.value("error", ""));
      continue;
    }
    const json& members = status.at("nodes");
    const size_t up =
        std::count_if(members.begin(), members.end(), [](const json& n) { return n.at("state") == "up"; });
    nodes += members.size();
    nodes_up += up;
    streams += status.value("running_streams", 0);
    rows.push_back(
        {status.at("group").dump(), fmt::format("{}/{}", up, members.size()),
         status.at("coverage").at("min_copies").dump(), status.at("running_streams").dump(),
         std::to_string(status.at("slow").size()), std::to_string(status.at("at_risk").size()),
         health_of(status),
         status.value("model", "") + (own_row(status).value("standby", false) ? ", on standby" : "")});
  }
  rows.push_back({"all", fmt::format("{}/{}", nodes_up, nodes), "", std::to_string(streams)});
  return format_table(rows) + failures;
}

}  // namespace moehub
