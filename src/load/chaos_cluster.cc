#include "load/chaos_cluster.h"

#include <sys/resource.h>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "load/run_clock.h"
#include "plan/cluster_config.h"

namespace moehub {
namespace {

using nlohmann::json;

template <typename T>
T or_throw(Result<T> result) {
  if (!result) throw ChaosFailure(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

std::filesystem::path own_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

bool is_calm(const json& status) {
  return status.at("caught_up") && status.at("health").at("serving") &&
         status.at("coverage").at("complete") &&
         std::ranges::all_of(status.at("nodes"), [](const json& node) { return node.at("state") == "up"; });
}

}  // namespace

ChaosCluster::ChaosCluster(const std::filesystem::path& dir, const std::vector<std::string>& up_arguments,
                           std::filesystem::path other_program, Micros patience)
    : other_program_(other_program.empty() ? std::move(other_program) : canonical(other_program)),
      patience_(patience) {
  // Nodes inherit this, so that a write past the file size limit fails and does not kill.
  std::signal(SIGXFSZ, SIG_IGN);
  const std::filesystem::path cluster_dir = dir / "cluster";
  std::vector<std::string> argv = {other_program_.empty() ? own_program() : other_program_,
                                   "up",
                                   "--dir",
                                   cluster_dir,
                                   "--port",
                                   "0",
                                   "--gateway"};
  argv.insert(argv.end(), up_arguments.begin(), up_arguments.end());
  up_ = or_throw(ProcessHandle::spawn(argv, dir / "up.log"));
  try {
    await("the cluster to start", [&] { return exists(cluster_dir / "nodes.json") || !up_.alive(); });
    if (!up_.alive())
      throw ChaosFailure(fmt::format("the cluster did not start; see {}/up.log", dir.string()));
    local_ = or_throw(LocalNodes::open(cluster_dir));
    if (std::ranges::count(argv, "--sites") + std::ranges::count(argv, "--racks") > 0) find_sites();
  } catch (...) {
    stop();
    throw;
  }
  for (LocalNode& node : local_.nodes) {
    if (node.group == kStruckGroup) (node.endpoint ? coordinators_ : workers_).push_back(&node);
  }
}

ChaosCluster::~ChaosCluster() { stop(); }

void ChaosCluster::stop() {
  for (const LocalNode& node : local_.nodes) kill_node(node);
  up_.signal(SIGINT);
  up_.wait(patience_);
}

void ChaosCluster::find_sites() {
  const ClusterConfig config = or_throw(read_cluster_config(cluster_file()));
  std::map<std::string, NodeList> by_name;
  for (const NodeConfig& node : config.nodes)
    by_name[node.site.empty() ? node.machine : node.site].push_back(or_throw(local_.find(node.name)));
  for (auto& [name, nodes] : by_name) sites_.push_back(std::move(nodes));
}

NodeList ChaosCluster::everyone() const {
  NodeList nodes = coordinators_;
  nodes.insert(nodes.end(), workers_.begin(), workers_.end());
  return nodes;
}

size_t ChaosCluster::groups() const { return local_.target.endpoints.size() / coordinators_.size(); }

void ChaosCluster::kill(const NodeList& nodes, int signal) {
  check_alive();
  for (const LocalNode* node : nodes) {
    node->process.signal(signal);
    killed_.insert(node);
  }
  for (const LocalNode* node : nodes) {
    await(node->name + " to end", [node] { return node->process.wait(20 * kMillisecond); });
  }
}

void ChaosCluster::restart(const NodeList& nodes) {
  kill(nodes);
  for (LocalNode* node : nodes) {
    or_throw(local_.restart(*node));
    killed_.erase(node);
  }
}

bool ChaosCluster::may_go_back() const {
  std::set<std::optional<GroupId>> held_back;
  for (const LocalNode& node : local_.nodes) {
    if (node.endpoint && runs_other_program(node)) held_back.insert(node.group);
  }
  return held_back.size() == groups();
}

NodeList ChaosCluster::nodes_of_every_group() {
  NodeList nodes;
  for (LocalNode& node : local_.nodes) {
    if (&node != &gateway()) nodes.push_back(&node);
  }
  return nodes;
}

std::string ChaosCluster::version_of(const LocalNode& node) const {
  for (const LocalNode& coordinator : local_.nodes) {
    if (!coordinator.endpoint || coordinator.group != node.group.value_or(kStruckGroup)) continue;
    const Result<json> status = fetch_json(local_.target, *coordinator.endpoint, "/status");
    if (!status) return {};
    for (const json& seen : status->at("nodes")) {
      if (seen.at("name") == node.name && seen.at("version").is_string() && is_calm(*status))
        return seen.at("version");
    }
  }
  return {};
}

void ChaosCluster::restart_with_other_program(LocalNode& node) {
  std::string before;
  await(node.name + " to tell its version", [&] { return !(before = version_of(node)).empty(); });
  kill({&node}, SIGTERM);
  node.argv[0] = runs_other_program(node) ? own_program() : other_program_;
  restart({&node});
  std::string after;
  await(fmt::format("{} to run another version than {}", node.name, before),
        [&] { return !(after = version_of(node)).empty() && after != before; });
  fmt::print("          {} went from {} to {}\n", node.name, before, after);
  // A status can be half a second old.
  sleep_for(600 * kMillisecond);
  await_calm();
}

void ChaosCluster::upgrade_gateway() {
  gateway().argv[0] = own_program();
  restart({&gateway()});
}

void ChaosCluster::set_standby(bool standby) {
  ClusterConfig config = or_throw(read_cluster_config(cluster_file(), Paths::kAsWritten));
  config.group_table(kStruckGroup).standby = standby;
  or_throw(write_cluster_config(config, cluster_file()));
  for (size_t endpoint = 0; endpoint < local_.target.endpoints.size(); ++endpoint) {
    await("every coordinator to follow the cluster file", [&] {
      const Result<json> status = fetch_json(local_.target, endpoint, "/status");
      return status && status->at("groups").at(kStruckGroup).at("standby") == standby;
    });
  }
}

void ChaosCluster::freeze(const NodeList& nodes) {
  for (const LocalNode* node : nodes) node->process.signal(SIGSTOP);
}

void ChaosCluster::wake(const NodeList& nodes) {
  for (const LocalNode* node : nodes) node->process.signal(SIGCONT);
}

void ChaosCluster::refuse_writes(const LocalNode& node, bool on) {
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (on) limit.rlim_cur = 0;
  if (node.process.alive() && prlimit(node.process.pid(), RLIMIT_FSIZE, &limit, nullptr) != 0) {
    throw ChaosFailure(fmt::format("cannot limit the file size of {}", node.name));
  }
}

bool ChaosCluster::administer(const LocalNode& node, std::string_view action) const {
  const std::string path = fmt::format("/admin/nodes/{}/{}", node.name, action);
  return std::ranges::any_of(coordinators_, [&](const LocalNode* coordinator) {
    return fetch_json(local_.target, *coordinator->endpoint, path, ClientMethod::kPost).has_value();
  });
}

NodeList ChaosCluster::holders_of(uint32_t layer) const { return holders_of(layer, true); }
NodeList ChaosCluster::cache_holders_of(uint32_t layer) const { return holders_of(layer, false); }

NodeList ChaosCluster::holders_of(uint32_t layer, bool of_experts) const {
  const json status = or_throw(fetch_json(local_.target, 0, "/status"));
  const bool sharded = of_experts && status.at("layout").at("shards") > 0;
  std::set<json> parts;
  for (const json& part : status.at("parts")) {
    const json& layers = part.at("layers");
    if ((part.at("kind") == "shard") == sharded && layers[0] <= layer && layer <= layers[1]) {
      parts.insert(part.at("id"));
    }
  }
  NodeList holders;
  for (const json& node : status.at("nodes")) {
    const bool holds = std::ranges::any_of(std::array{"parts", "leaving", "loading"}, [&](const char* list) {
      return std::ranges::any_of(node.at(list), [&](const json& id) { return parts.contains(id); });
    });
    std::ranges::copy_if(workers_, std::back_inserter(holders),
                         [&](const LocalNode* worker) { return holds && node.at("name") == worker->name; });
  }
  return holders;
}

void ChaosCluster::await(std::string_view what, const std::function<bool()>& condition) const {
  const Micros deadline = run_time() + patience_;
  while (!condition()) {
    check_alive();
    if (interrupted()) throw ChaosFailure("interrupted");
    if (run_time() > deadline) {
      throw ChaosFailure(fmt::format("waited {:.0f} s for {}", to_seconds(patience_), what));
    }
    sleep_for(10 * kMillisecond);
  }
}

void ChaosCluster::await_calm() const {
  for (const LocalNode* coordinator : coordinators_) {
    await(coordinator->name + " to serve and see every node up", [&] {
      const Result<json> status = fetch_json(local_.target, *coordinator->endpoint, "/status");
      return status && is_calm(*status);
    });
  }
}

void ChaosCluster::check_alive() const {
  for (const LocalNode& node : local_.nodes) {
    if (!killed_.contains(&node) && !node.process.alive()) {
      throw ChaosFailure(fmt::format("{} died by itself; see {}", node.name, node.log.string()));
    }
  }
}

}  // namespace moehub
