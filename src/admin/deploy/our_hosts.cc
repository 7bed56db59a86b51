#include "admin/deploy/our_hosts.h"

#include <algorithm>
#include <filesystem>
#include <ranges>

#include <fmt/ranges.h>

#include "admin/deployment.h"
#include "node/link_setup.h"

namespace moehub::deploy {
namespace {

namespace fs = std::filesystem;

std::vector<const FolderState*> folders_of(const HostState& host) {
  std::vector<const FolderState*> folders{&host.folder};
  for (const auto& [name, unit] : host.units) folders.push_back(&unit.started_with);
  return folders;
}

std::array<std::string, 2> secret_names(const ClusterConfig& config) {
  return {fs::path(config.secret_file).filename(), gateway_secret_file(config).filename()};
}

// Enough of a secret's hash to tell it from another cluster's.
std::string mark_of(const std::string& hash) { return hash.substr(0, 16); }

// Empty if it has none.
std::string secret_in(const FolderState& folder) {
  if (!folder.config) return "";
  for (const std::string& name : secret_names(*folder.config)) {
    if (folder.hashes.contains(name)) return mark_of(folder.hashes.at(name));
  }
  return "";
}

bool lists_host(const auto& nodes, const std::string& host) {
  return std::ranges::any_of(nodes, [&](const NodeConfig& node) { return node.link.host == host; });
}

// It tells an earlier secret from another cluster's. One machine in common is no proof, whatever it runs.
bool is_earlier_version(const ClusterConfig& file, const ClusterConfig& goal) {
  std::set<std::string> hosts;
  for (const NodeConfig& node : file.nodes) hosts.insert(node.link.host);
  const size_t shared =
      std::ranges::count_if(hosts, [&](const auto& it) { return lists_host(goal.nodes, it); });
  if (shared < std::min<size_t>(2, hosts.size())) return false;
  std::vector<NodeConfig> coordinators = goal.nodes;
  std::erase_if(coordinators, [](const NodeConfig& node) { return node.role != Role::kCoordinator; });
  return std::ranges::any_of(file.groups(), [&](GroupId group) {
    const auto before = file.coordinators(group);
    const size_t kept = std::ranges::count_if(
        before, [&](const NodeConfig* node) { return lists_host(coordinators, node->link.host); });
    return 2 * kept > before.size();
  });
}

}  // namespace

OurHosts::OurHosts(const Goal& goal, const Survey& listed, const FormerHosts& former) : goal_(goal) {
  for (const std::string& name : secret_names(goal.config)) {
    if (goal.files.contains(name)) secrets_.insert(mark_of(sha256_of(goal.files.at(name))));
  }
  for (const auto& [name, host] : former) secrets_.insert(host.secrets.begin(), host.secrets.end());
  for (const HostState& host : listed.hosts) {
    for (const FolderState* folder : folders_of(host)) {
      if (folder->config && is_earlier_version(*folder->config, goal.config))
        secrets_.insert(secret_in(*folder));
    }
  }
  secrets_.erase("");
}

bool OurHosts::has(const HostState& host) const {
  return std::ranges::any_of(folders_of(host),
                             [this](const FolderState* it) { return secrets_.contains(secret_in(*it)); });
}

std::map<std::string, std::string> OurHosts::take_out_strangers(Survey& listed) const {
  std::map<std::string, std::string> strangers;
  std::erase_if(listed.hosts, [&](const HostState& host) {
    if (host.units.empty() || secret_in(host.folder).empty() || has(host)) return false;
    strangers[host_in(host.destination)] = fmt::format(
        "it has another cluster's secret and services. If it has left that cluster, run there: "
        "sudo systemctl disable --now {}",
        fmt::join(std::views::keys(host.units), " "));
    return true;
  });
  return strangers;
}

void OurHosts::note_former_hosts(const Survey& listed, FormerHosts& former) const {
  for (const HostState& host : listed.hosts) {
    for (const FolderState* folder : folders_of(host)) {
      const std::string secret = secret_in(*folder);
      if (!folder->config || !secrets_.contains(secret)) continue;
      for (const NodeConfig& node : folder->config->nodes) former[node.link.host].secrets.insert(secret);
    }
  }
  for (const NodeConfig& node : goal_.config.nodes) former.erase(node.link.host);
  for (const std::string& gateway : goal_.gateways) former.erase(host_in(gateway));
}

}  // namespace moehub::deploy
