#include "admin/deploy/survey.h"

#include <sstream>

#include <fmt/format.h>

#include "admin/deploy/our_hosts.h"
#include "admin/deployment.h"
#include "base/parallel.h"
#include "plan/offers.h"

namespace moehub::deploy {
namespace {

constexpr unsigned kHostsAtOnce = 64;

struct ToldModel {
  std::string config;
  std::string manifest;
  std::set<std::string> weights;
};

std::vector<Result<HostState>> ask(const std::vector<std::string>& destinations, const Goal& goal,
                                   const Ssh& ssh) {
  HostOrder order{"survey"};
  for (const Offer& offer : offers_of(goal.config)) order.add({offer.folder});
  std::vector<Result<HostState>> states(destinations.size());
  const auto ask_one = [&](size_t i) -> Result<> {
    states[i] = ssh.run(destinations[i], order).and_then(parse_host_state).map([&](HostState state) {
      state.destination = destinations[i];
      state.names = {host_in(destinations[i])};
      return state;
    });
    return {};
  };
  std::ignore = run_in_parallel(destinations.size(), ask_one, kHostsAtOnce);
  return states;
}

// Under a second name, a machine's nodes would look like strays.
void add_host(HostState state, Survey& survey) {
  const auto same = std::ranges::find(survey.hosts, state.machine, &HostState::machine);
  same == survey.hosts.end() ? survey.hosts.push_back(std::move(state)) : same->names.merge(state.names);
}

}  // namespace

Result<HostState> parse_host_state(const std::string& said) {
  HostState host;
  UnitState* unit = nullptr;
  std::map<FolderState*, std::string> cluster_files;
  std::map<std::string, ToldModel> models;
  ToldModel* model = nullptr;
  std::istringstream lines(said);
  // Any other line is a login script's.
  for (std::string line; std::getline(lines, line);) {
    const std::string word = line.substr(0, line.find(' '));
    const std::string rest = line.substr(std::min(line.size(), word.size() + 1));
    FolderState& folder = unit ? unit->started_with : host.folder;
    if (word == "machine") host.machine = rest;
    if (word == "version") host.version = rest;
    if (word == "program") host.program_hash = rest;
    if (word == "gateway-options") host.has_gateway_options = true;
    if (word == "original") host.is_operators_copy = true;
    if (word == "model") model = &models[rest];
    if (word == "config" && model) model->config += rest + "\n";
    if (word == "manifest" && model) model->manifest += rest + "\n";
    if (word == "weights" && model) model->weights.insert(rest);
    if (word == "file") folder.hashes[rest.substr(rest.find(' ') + 1)] = rest.substr(0, rest.find(' '));
    if (word == "toml") cluster_files[&folder] += rest + "\n";
    if (word == "unit") unit = &host.units[rest];
    if (word == "running" && unit) unit->runs = true;
    if (word == "replaced" && unit) unit->replaced_version = rest;
    if (line != "end" || host.machine.empty()) continue;
    for (const auto& [folder, text] : cluster_files) {
      if (auto config = parse_cluster_config(text, kClusterFileOnHosts)) folder->config = std::move(*config);
    }
    for (const auto& [path, told] : models) {
      host.models[path] = describe_copy(told.config, told.manifest);
      host.models[path].present_weights = told.weights;
    }
    return host;
  }
  return fail("its shell did not run the whole survey");
}

Survey survey_hosts(const Goal& goal, const std::set<std::string>& skipped, const Ssh& ssh) {
  Survey survey;
  std::set<std::string> seen = skipped;
  std::vector<std::string> destinations;
  const auto note = [&](const std::string& destination) {
    if (seen.insert(host_in(destination)).second) destinations.push_back(destination);
  };
  for (const NodeConfig& node : goal.config.nodes) note(node.link.host);
  for (const std::string& gateway : goal.gateways) note(gateway);
  for (size_t i = 0; Result<HostState> & state : ask(destinations, goal, ssh)) {
    if (state && state->version.empty() && !goal.package)
      state = fail("moehub is not installed there; give --package");
    if (!state) survey.missed[host_in(destinations[i])] = state.error().message;
    if (state) add_host(std::move(*state), survey);
    ++i;
  }
  return survey;
}

std::set<std::string> add_former_hosts(const Goal& goal, const FormerHosts& former, const OurHosts& ours,
                                       const std::set<std::string>& skipped, const Ssh& ssh, Survey& survey) {
  std::vector<std::string> destinations;
  for (const auto& [name, host] : former) {
    if (!host.is_given_up && !skipped.contains(name)) destinations.push_back(name);
  }
  std::set<std::string> answered;
  for (size_t i = 0; Result<HostState> & state : ask(destinations, goal, ssh)) {
    const std::string& name = destinations[i++];
    if (!state) {
      survey.warnings.push_back(
          fmt::format("{} has left the cluster file, and may still run its nodes: {}\n"
                      "If it is gone for good, put a # before its line in {}, beside the cluster file",
                      name, state.error().message, kFormerHostsFile));
      continue;
    }
    answered.insert(name);
    if (ours.has(*state)) add_host(std::move(*state), survey);
  }
  return answered;
}

}  // namespace moehub::deploy
