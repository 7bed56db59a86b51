#include "admin/worker_edits.h"

#include <filesystem>

#include <fmt/format.h>

#include "admin/deployment.h"
#include "base/edit_lock.h"
#include "model/model_folder.h"
#include "plan/pools.h"

namespace moehub {
namespace {

// With an open cut, another list of workers could give the next node that starts another layout.
Result<> check_pool(const ClusterConfig& edited, std::optional<GroupId> group,
                    const std::string& cluster_file) {
  ClusterConfig pool = pool_of(edited, group);
  const Cut written = pool.cut;
  const Result<ModelFolder> model = open_model(anchored(pool.model, cluster_file));
  if (!model) return tl::unexpected(model.error());
  return settle_pool(pool, model->config).and_then([&](const Layout&) -> Result<> {
    if (pool.cut == written) return {};
    return fail("the cluster file leaves the cut open; fix it first with `moehub plan --write`");
  });
}

// `edit` returns the worker that it has added or removed.
Result<NodeConfig> edit_workers(const std::string& cluster_file,
                                const std::function<Result<NodeConfig>(ClusterConfig&)>& edit) {
  const Result<Descriptor> lock = lock_for_editing(cluster_file);
  if (!lock) return tl::unexpected(lock.error());
  return read_cluster_config(cluster_file, Paths::kAsWritten).and_then([&](ClusterConfig config) {
    return edit(config).and_then([&](const NodeConfig& worker) {
      return parse_cluster_config(format_cluster_config(config), cluster_file)
          .and_then(
              [&](const ClusterConfig&) { return check_pool(config, worker.own_group(), cluster_file); })
          .and_then([&] { return write_cluster_config(config, cluster_file); })
          .map([&] { return worker; });
    });
  });
}

std::string next_name(const ClusterConfig& config, char letter) {
  uint64_t next = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.name.front() == letter && node.name.size() > 1 && std::isdigit(node.name[1]))
      next = std::max<uint64_t>(next, std::strtoul(&node.name[1], nullptr, 10) + 1);
  }
  return fmt::format("{}{}", letter, next);
}

Result<NodeConfig> table_for(const NewWorker& worker, const ClusterConfig& config) {
  const auto& [address, rack, site] = worker.host;
  std::vector<GroupId> groups = worker.group ? std::vector{*worker.group} : config.groups_in_service();
  std::erase_if(groups, [&](GroupId group) { return config.workers(group).empty(); });
  if (groups.empty()) return fail("there is no such group with workers; `moehub group add` makes one");
  const GroupId group = std::ranges::min(groups, {}, [&](GroupId it) { return config.workers(it).size(); });
  for (const NodeConfig& node : config.nodes) {
    if (node.link.host == address) return fail(fmt::format("{} already runs {}", address, node.name));
  }
  NodeConfig node = *std::ranges::max(config.workers(group), {}, &NodeConfig::memory);
  if (node.site.empty() != site.empty()) return fail("give every host a site, or none");
  node.name = next_name(config, worker.spare ? 's' : 'w');
  node.spare = worker.spare;
  node.group = worker.spare ? 0 : group;
  node.machine = rack.empty() ? address : rack;
  node.site = site;
  if (node.api.host == node.link.host) node.api.host = address;
  node.link.host = address;
  node.listen = NodeConfig().listen;
  node.speed = NodeConfig().speed;
  node.data_dir = std::filesystem::path(node.data_dir).parent_path() / node.name;
  return node;
}

}  // namespace

Result<NodeConfig> add_worker(const std::string& cluster_file, const NewWorker& worker) {
  if (Result<> plain = check_host(worker.host.address); !plain) return tl::unexpected(plain.error());
  return edit_workers(cluster_file, [&](ClusterConfig& config) {
    return table_for(worker, config).and_then([&](const NodeConfig& node) {
      config.nodes.push_back(node);
      std::vector<std::string> overrides = worker.overrides;
      for (std::string& assignment : overrides) assignment.insert(0, node.name + ".");
      return apply_overrides(config, overrides).map([&] { return config.nodes.back(); });
    });
  });
}

Result<> remove_worker(const std::string& cluster_file, const std::string& name) {
  const auto remove = [&](ClusterConfig& config) -> Result<NodeConfig> {
    const auto found = std::ranges::find(config.nodes, name, &NodeConfig::name);
    if (found == config.nodes.end() || found->role != Role::kWorker)
      return fail(fmt::format("{} has no worker called {}", cluster_file, name));
    NodeConfig worker = *found;
    if (!worker.spare && config.workers(worker.group).size() == 1)
      return fail(name + " is the last worker of its group; see `moehub group remove`");
    config.nodes.erase(found);
    return worker;
  };
  return edit_workers(cluster_file, remove).map([](const NodeConfig&) {});
}

}  // namespace moehub
