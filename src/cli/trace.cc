#include <future>
#include <thread>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "admin/round_trace.h"
#include "base/files.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

using nlohmann::json;

struct TraceArguments {
  double seconds = 2;
  std::string out;
  std::optional<GroupId> group;
};

// `ahead_us` is the worker's wall clock against the coordinator's.
WorkerTrace trace_between(const std::string& name, const json& first, const json& second, Micros ahead_us) {
  WorkerTrace trace{name};
  std::map<std::string, Zone> zones;
  for (size_t index = 0; index < kZoneCount; ++index) {
    const std::string zone(zone_name(static_cast<Zone>(index)));
    zones[zone] = static_cast<Zone>(index);
    trace.totals[index] =
        second.at("totals_us").value(zone, Micros{0}) - first.at("totals_us").value(zone, Micros{0});
  }
  const Micros shift = second.at("wall_us").get<Micros>() - second.at("now_us").get<Micros>() - ahead_us;
  for (const json& event : second.at("events")) {
    const auto zone = zones.find(event.at(0));
    if (zone == zones.end()) continue;
    trace.events.push_back({.began = event.at(1).get<Micros>() + shift,
                            .length_us = event.at(2),
                            .rows = event.at(5),
                            .layer = event.at(3),
                            .micro_batch = event.at(4),
                            .zone = zone->second});
  }
  return trace;
}

Result<WorkerTrace> record(const ClusterClient& group, const json& node, double seconds) {
  const std::string name = node.at("name");
  return group.zones(name, kNever).and_then([&](const json& first) {
    std::this_thread::sleep_for(std::chrono::duration<double>(seconds));
    return group.zones(name, first.at("now_us")).and_then([&](const json& second) -> Result<WorkerTrace> {
      WorkerTrace trace = trace_between(name, first, second, node.at("clock_offset_us"));
      if (std::ranges::min(trace.totals) < 0) return fail("it was restarted meanwhile");
      return trace;
    });
  });
}

Result<> trace_group(const ClusterClient& group, const json& status, const TraceArguments& arguments) {
  std::vector<std::pair<std::string, std::future<Result<WorkerTrace>>>> recordings;
  for (const json& node : status.at("nodes")) {
    if (node.at("role") != "worker" || node.at("state") == "down") continue;
    recordings.emplace_back(node.at("name"),
                            std::async(std::launch::async, record, group, node, arguments.seconds));
  }
  std::vector<WorkerTrace> workers;
  for (auto& [name, recording] : recordings) {
    Result<WorkerTrace> trace = recording.get();
    if (trace) workers.push_back(std::move(*trace));
    if (!trace) fmt::print(stderr, "{} is left out: {}\n", name, trace.error().message);
  }
  if (workers.empty()) return fail("no worker gave its zones");
  fmt::print("{}", describe_trace(workers));
  return arguments.out.empty() ? Result<>()
                               : write_file_atomically(arguments.out, trace_events_json(workers));
}

CommandAction declare(CLI::App& app) {
  const auto address = add_cluster_options(app);
  const auto arguments = std::make_shared<TraceArguments>();
  app.add_option("--seconds", arguments->seconds, "How long to record")
      ->check(CLI::Range(0.01, 600.0))
      ->capture_default_str();
  app.add_option("--out", arguments->out,
                 "Also write the zones to this file, for Perfetto or chrome://tracing");
  app.add_option("--group", arguments->group, "[that of the coordinator that answers]");
  return [=] {
    return ClusterClient::connect(*address)
        .and_then([&](const ClusterClient& client) { return client.one_coordinator(arguments->group); })
        .and_then([&](const ClusterClient& group) {
          return group.status().and_then(
              [&](const json& status) { return trace_group(group, status, *arguments); });
        });
  };
}

const Command kTrace("trace", "Show where the workers' time goes, and who is last in a layer", declare);

}  // namespace
}  // namespace moehub
