#include "node/local/supervisor.h"

#include <unistd.h>

#include <fstream>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/parallel.h"
#include "node/host_page_file.h"
#include "node/local/children.h"
#include "node/local/core_shares.h"
#include "node/local/readiness.h"
#include "node/process.h"
#include "plan/cost_model.h"
#include "plan/pools.h"

namespace moehub {
namespace {

using Json = nlohmann::ordered_json;

bool asks_to_stop(int signal) { return signal == SIGINT || signal == SIGTERM; }

std::string last_line_of(const std::filesystem::path& log) {
  std::ifstream file(log);
  std::string last;
  for (std::string line; std::getline(file, line);) last = line;
  return last;
}

// Returns what nodes.json will hold.
Result<Json> start_nodes(const LocalCluster& cluster, Children& children) {
  Json described{{"model", cluster.config.model},
                 {"model_id", cluster.model.config.name},
                 {"api_key", cluster.api_key ? Json(*cluster.api_key) : Json()},
                 {"cores", available_cores()},
                 {"config", cluster.cluster_file()}};
  for (const auto& [folder, model] : cluster.models)
    described["models"].push_back({{"model", folder}, {"model_id", model.config.name}});
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<unsigned> cores = process_cores();
  // So that several clusters on one machine do not all choose the same cores.
  std::ranges::rotate(cores, cores.begin() + getpid() % cores.size());
  auto shares = share_cores(cluster.config.nodes, cores);
  // A heavy model's lanes compute nothing, and would leave their cores idle.
  if (std::ranges::any_of(cluster.models, [](const auto& one) { return is_heavy(one.second.config); }))
    shares.clear();
  for (const NodeConfig& node : cluster.config.nodes) {
    std::vector<std::string> argv{program, "node", "--config", cluster.cluster_file(), "--name", node.name};
    if (!shares.empty()) argv.push_back(fmt::format("--cores={}", fmt::join(shares[node.name], ",")));
    const Result<pid_t> pid = children.start(node.name, argv, cluster.log_of(node.name));
    if (!pid) return tl::unexpected(pid.error());
    described["nodes"].push_back(
        {{"name", node.name},
         {"role", role_name(node.role)},
         {"pid", *pid},
         {"argv", argv},
         {"data_dir", node.data_dir},
         {node.role == Role::kCoordinator ? "url" : "metrics_url", cluster.config.url_of(node)},
         {"group", node.spare ? Json() : Json(node.group)},
         {"log", cluster.log_of(node.name)}});
  }
  return described;
}

std::string gateway_url(const LocalCluster& cluster, const Endpoint& gateway) {
  return cluster.config.url_of({.role = Role::kCoordinator, .api = gateway});
}

// False if a signal came first. `still_awaited` is as Readiness::awaited.
Result<bool> wait_until_ready(const LocalCluster& cluster,
                              const std::function<Result<std::string>()>& still_awaited, Children& children,
                              const Signals& signals) {
  const SystemClock clock;
  Micros report_at = clock.now() + 3 * kSecond;
  while (!asks_to_stop(signals.wait(5 * kMillisecond))) {
    for (const auto& [name, how] : children.reap()) {
      const auto log = cluster.log_of(name);
      return fail(
          fmt::format("{} {} while starting. {} ends:\n{}", name, how, log.string(), last_line_of(log)));
    }
    const Result<std::string> awaited = still_awaited();
    if (!awaited) return tl::unexpected(awaited.error());
    if (awaited->empty()) return true;
    if (clock.now() < report_at) continue;
    report_at = clock.now() + 3 * kSecond;
    fmt::print(stderr, "waiting: {}\n", *awaited);
  }
  return false;
}

// Once its port is open, a gateway answers no request before it has heard from the cluster.
Result<bool> start_gateway(const LocalCluster& cluster, const Endpoint& gateway, Children& children,
                           const Signals& signals, Json& described) {
  const std::vector<std::string> argv{std::filesystem::read_symlink("/proc/self/exe"),
                                      "gateway",
                                      "--config",
                                      cluster.cluster_file(),
                                      "--listen",
                                      gateway.to_string()};
  const std::filesystem::path log = cluster.log_of("gateway");
  return children.start("gateway", argv, log).and_then([&](pid_t pid) {
    described["gateway_url"] = gateway_url(cluster, gateway);
    described["gateway"] = {{"name", "gateway"}, {"pid", pid}, {"argv", argv}, {"log", log}};
    const auto awaited = [&] {
      return std::string(is_listened_on(gateway.port) ? "" : "the gateway is starting");
    };
    return wait_until_ready(cluster, awaited, children, signals);
  });
}

void announce(const LocalCluster& cluster) {
  const ClusterConfig& config = cluster.config;
  for (const GroupId group : one_group_of_each_pool(config)) {
    const ClusterConfig pool = pool_of(config, group);
    fmt::print("{} is ready: {} nodes, {} layout\n", cluster.models.at(pool.model).config.name,
               pool.nodes.size(), layout_name(pool.cut.kind));
  }
  for (const NodeConfig* node : config.coordinators(config.groups().front()))
    fmt::print("  {}  {}\n", node->name, config.url_of(*node));
  if (cluster.gateway) fmt::print("  gateway  {}\n", gateway_url(cluster, *cluster.gateway));
  fmt::print("Nodes{} are listed in {}/nodes.json. Ctrl-C stops the cluster.\n",
             cluster.api_key ? " and the API key" : "", cluster.dir.string());
  std::fflush(stdout);
}

Result<> supervise(const LocalCluster& cluster) {
  const Signals signals{SIGINT, SIGTERM, SIGCHLD};
  Children children;
  Result<Json> described = start_nodes(cluster, children);
  if (!described) return tl::unexpected(described.error());
  Result<bool> ready = Readiness::watch(cluster).and_then([&](const auto& readiness) {
    return wait_until_ready(cluster, [&] { return readiness->awaited(); }, children, signals);
  });
  if (ready == true && cluster.gateway)
    ready = start_gateway(cluster, *cluster.gateway, children, signals, *described);
  if (!ready && cluster.before_options &&
      write_cluster_config(*cluster.before_options, cluster.cluster_file()))
    return fail(ready.error().message + "\nThe options have not been saved.");
  if (ready != true) return ready.map([](bool) {});

  return write_file_atomically(cluster.dir / "nodes.json", described->dump(2) + "\n", 0600).map([&] {
    announce(cluster);
    while (!asks_to_stop(signals.wait(3600 * kSecond))) {
      // Not fmt::print, which throws when the reader of a pipe has gone.
      for (const auto& [name, how] : children.reap())
        std::fprintf(stderr, "%s %s\n", name.c_str(), how.c_str());
    }
  });
}

}  // namespace

Result<> run_local_cluster(const LocalOptions& options) {
  raise_descriptor_limit();
  return prepare_local_cluster(options).and_then([](const LocalCluster& cluster) {
    const Result<> ended = supervise(cluster);
    // Its coordinators start together, and so need no proof.
    for (const NodeConfig& node : cluster.config.nodes) remove_host_page(node);
    return ended;
  });
}

}  // namespace moehub
