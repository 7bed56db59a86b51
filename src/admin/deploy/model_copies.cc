#include "admin/deploy/model_copies.h"

#include <algorithm>

#include <fmt/ranges.h>

#include "admin/deployment.h"
#include "plan/offers.h"

namespace moehub::deploy {
namespace {

bool names_already(const HostState& host, const std::string& folder) {
  return host.folder.config && std::ranges::count(offers_of(*host.folder.config), folder, &Offer::folder) > 0;
}

bool has_a_node(const HostState& host, const ClusterConfig& config) {
  return std::ranges::any_of(config.nodes,
                             [&](const NodeConfig& node) { return host.names.contains(node.link.host); });
}

bool has_a_unit(const HostState& host, const Goal& goal) {
  const auto is_here = [&](const std::string& gateway) { return host.names.contains(host_in(gateway)); };
  return has_a_node(host, goal.config) || std::ranges::any_of(goal.gateways, is_here);
}

}  // namespace

std::map<std::string, ModelCopy> wanted_models(const Goal& goal, const Survey& survey) {
  std::map<std::string, ModelCopy> wanted;
  for (const auto& [folder, model] : goal.models) wanted[folder] = model.copy;
  for (const HostState& host : survey.hosts) {
    for (const auto& [folder, copy] : host.models) {
      if (copy.fingerprint && has_a_unit(host, goal)) wanted.try_emplace(folder, copy);
    }
  }
  return wanted;
}

Result<> check_models_agree(const Goal& goal, const Survey& survey, bool only_new_paths) {
  for (const auto& [folder, wanted] : wanted_models(goal, survey)) {
    std::vector<std::string> others;
    for (const HostState& host : survey.hosts) {
      const auto held = host.models.find(folder);
      if (held == host.models.end() || !has_a_unit(host, goal)) continue;
      const bool differs = held->second.fingerprint && held->second.fingerprint != wanted.fingerprint;
      if (differs && !(only_new_paths && names_already(host, folder))) others.push_back(host.destination);
    }
    if (others.empty()) continue;
    return fail(fmt::format(
        "{} holds another model on {} than on {}. Give the new model a path that no host has used, or delete "
        "that folder where no node runs it",
        folder, fmt::join(others, ", "), goal.models.contains(folder) ? "this machine" : "the other hosts"));
  }
  return {};
}

Result<> check_nodes_have_weights(const Goal& goal, const Survey& survey, const std::string& folder) {
  const std::map<std::string, ModelCopy> wanted = wanted_models(goal, survey);
  if (!wanted.contains(folder)) return fail(fmt::format("neither this machine nor any host has {}", folder));
  std::set<std::string> lacking = wanted.at(folder).listed_weights;
  for (const HostState& host : survey.hosts) {
    const auto held = host.models.find(folder);
    if (held == host.models.end() || !has_a_node(host, goal.config)) continue;
    // A weightless folder's nodes compute them.
    if (held->second.fingerprint && held->second.listed_weights.empty()) return {};
    for (const std::string& name : held->second.present_weights) lacking.erase(name);
  }
  if (lacking.empty()) return {};
  return fail(fmt::format(
      "no node's host has {} weight files of {}, such as {}. Nodes fetch them only from each other, so copy "
      "that folder to {}",
      lacking.size(), folder, *lacking.begin(), goal.config.nodes.front().link.host));
}

}  // namespace moehub::deploy
