#include "admin/deploy/steps.h"

#include <filesystem>

#include <fmt/format.h>

#include "admin/deploy/model_copies.h"
#include "admin/deployment.h"
#include "node/link_setup.h"
#include "plan/config_changes.h"
#include "plan/pools.h"

namespace moehub::deploy {
namespace {

using Kind = Step::Kind;
using Units = std::vector<Unit>;

// It goes with kOldestProtocolVersion.
constexpr Release kOldestReleaseThatRolls{0, 14, 0};

// A unit that should run, and how it differs from that.
struct Due {
  Unit unit;
  const NodeConfig* node = nullptr;
  bool runs = false;
  std::vector<std::string> changes;  // that a restart would put in force
  std::string splits_group;  // the one, if any, over which it and its old self would refuse each other
  bool goes_back = false;

  bool restarts() const { return runs && !changes.empty(); }
  bool has_role(Role role) const { return node != nullptr && node->role == role; }
};

bool runs(const Unit& unit) {
  const auto found = unit.host->units.find(unit.service());
  return found != unit.host->units.end() && found->second.runs;
}

class Planner {
 public:
  Planner(const Goal& goal, const Survey& survey, const Wishes& wishes)
      : goal_(goal), config_(goal.config), survey_(survey), wishes_(wishes) {
    for (const NodeConfig& node : config_.nodes) {
      for (const HostState& host : survey.hosts) {
        if (host.names.contains(node.link.host)) add_due({&host, node.name}, &node);
      }
      if (node.role == Role::kCoordinator && !is_reached(node)) plan_.short_groups.insert(node.group);
    }
    for (const HostState& host : survey.hosts) {
      const auto is_here = [&](const std::string& gateway) { return host.names.contains(host_in(gateway)); };
      const bool is_listed = std::ranges::any_of(goal.gateways, is_here);
      // One that nobody has listed still needs the keys, unless its host has left the cluster.
      const bool is_forgotten = !is_listed && runs({&host}) && has(host, [](const Due&) { return true; });
      if (is_listed || is_forgotten) add_due({&host}, nullptr);
      if (is_forgotten)
        plan_.warnings.push_back(host.destination + " runs a gateway, so add it to " + kGatewaysFile);
    }
  }

  Result<Plan> run() {
    return check_models_agree(goal_, survey_, /*only_new_paths=*/wishes_.files_only)
        .and_then([this] { return check_weights(); })
        .and_then([this] { return add_steps(); });
  }

 private:
  // Of each node that is about to start.
  Result<> check_weights() const {
    if (wishes_.files_only || !knows_every_host()) return {};
    std::set<std::string> folders;
    for (const Due& due : due_) {
      if (!due.node || (due.runs && !due.restarts())) continue;
      if (due.node->spare || !config_.workers(due.node->group).empty())
        folders.insert(config_.model_of(due.node->own_group()));
    }
    for (const std::string& folder : folders) {
      if (Result<> whole = check_nodes_have_weights(goal_, survey_, folder); !whole) return whole;
    }
    return {};
  }

  Result<Plan> add_steps() {
    const Units strays = wishes_.files_only ? Units() : find_strays();
    Units serving_strays = strays;
    std::erase_if(serving_strays, [this](const Unit& stray) { return !may_be_needed(stray); });
    if (!wishes_.all_at_once) add(Kind::kDrain, serving_strays);
    add_updates(&Planner::additions_to);
    if (wishes_.files_only) return plan_;
    add(Kind::kDisable, strays);
    // A host that was not reached may be another name of one that was.
    if (knows_every_host()) add_updates(&Planner::removals_from);
    if (!survey_.missed.empty()) return without_restarts();
    return wishes_.all_at_once ? all_at_once() : in_turn();
  }

  void add_due(const Unit& unit, const NodeConfig* node) {
    Due& due = due_.emplace_back(Due{unit, node, runs(unit)});
    if (!due.runs) return;
    const UnitState& state = unit.host->units.at(unit.service());
    compare_programs(*unit.host, state, due);
    compare_files(state.started_with, due);
    if (const std::optional<ClusterConfig>& before = state.started_with.config)
      node ? compare_node(*before, due) : compare_gateway(*before, due);
    if (wishes_.restart && due.changes.empty()) due.changes.emplace_back("--restart");
  }

  bool gets_package(const HostState& host) const {
    return goal_.package && !wishes_.files_only && host.program_hash != goal_.package->program_hash;
  }

  void compare_programs(const HostState& host, const UnitState& state, Due& due) const {
    if (!state.replaced_version && !gets_package(host)) return;
    const std::string from = state.replaced_version.value_or(host.version);
    const std::string& to = goal_.package ? goal_.package->version : host.version;
    due.changes.push_back(from == to ? "the program" : fmt::format("{} to {}", from, to));
    due.goes_back = parse_release(to) < parse_release(from);
    if (std::min(parse_release(from), parse_release(to)) < kOldestReleaseThatRolls && due.node)
      due.splits_group = "release";
  }

  // Those that are read only at a start.
  void compare_files(const FolderState& before, Due& due) const {
    std::vector<std::filesystem::path> paths{config_.secret_file};
    if (!due.node && !has(*due.unit.host, [](const Due& it) { return it.node != nullptr; }))
      paths = {gateway_secret_file(config_)};
    if (!due.has_role(Role::kWorker)) paths.insert(paths.end(), {config_.tls_certificate, config_.tls_key});
    for (const std::filesystem::path& path : paths) {
      const std::string name = path.filename();
      const auto had = before.hashes.find(name);
      if (!goal_.files.contains(name)) continue;
      if (had != before.hashes.end() && had->second == sha256_of(goal_.files.at(name))) continue;
      due.changes.push_back(name);
      if (due.node && path == config_.secret_file && had != before.hashes.end()) due.splits_group = "secret";
    }
  }

  void compare_node(const ClusterConfig& before, Due& due) const {
    const NodeConfig& node = *due.node;
    if (!before.find(node.name)) return due.changes.push_back(kClusterFileName);
    std::ranges::copy(keys_awaiting_restart(before, config_, node.name), std::back_inserter(due.changes));
    if (node.spare && has_other_coordinators(before)) due.changes.emplace_back("coordinators");
    if (node.spare || before.find(node.name)->own_group() != node.own_group()) return;
    if (coordinator_list(before, node.group) != coordinator_list(config_, node.group))
      due.splits_group = due.changes.emplace_back("coordinators");
    if (config_.workers(node.group).empty() || before.workers(node.group).empty()) return;
    const ClusterConfig was = pool_of(before, node.group);
    const ClusterConfig is = pool_of(config_, node.group);
    // An open cut that has just been written down is the one that runs.
    const bool has_new_cut = was.cut.kind && was.cut != is.cut;
    const bool has_new_lanes = was.settings.hub_lanes != 0 && was.settings.hub_lanes != is.settings.hub_lanes;
    if (has_new_cut || has_new_lanes) due.splits_group = "cut";
    if (was.model != is.model) due.splits_group = "model";
  }

  // A running node takes up a new group, but keeps the coordinators of those that it knows.
  bool has_other_coordinators(const ClusterConfig& before) const {
    return std::ranges::any_of(config_.groups(), [&](GroupId group) {
      return !before.coordinators(group).empty() &&
             coordinator_list(before, group) != coordinator_list(config_, group);
    });
  }

  void compare_gateway(const ClusterConfig& before, Due& due) const {
    const auto read_at_start = [](const ClusterConfig& it) {
      return std::tie(it.keys_file, it.tls_certificate, it.tls_key, it.allowed_origins, it.rtt_ms);
    };
    if (read_at_start(before) != read_at_start(config_) || has_other_models(before) ||
        settings_in_force(before.settings, config_.settings) != config_.settings)
      due.changes.emplace_back("settings");
  }

  // It goes on wording a group's answers by the model that the group had.
  bool has_other_models(const ClusterConfig& before) const {
    return std::ranges::any_of(config_.groups(), [&](GroupId group) {
      return !before.coordinators(group).empty() && before.model_of(group) != config_.model_of(group);
    });
  }

  bool has(const HostState& host, const auto& matches) const {
    return std::ranges::any_of(due_, [&](const Due& due) { return due.unit.host == &host && matches(due); });
  }

  bool is_reached(const NodeConfig& node) const { return std::ranges::count(due_, &node, &Due::node) > 0; }

  Units units_that(const auto& matches) const {
    Units units;
    for (const Due& due : due_) {
      if (matches(due)) units.push_back(due.unit);
    }
    return units;
  }

  // Nodes on a host that the cluster file does not give them, and gateways on a host that has left.
  Units find_strays() const {
    Units strays;
    for (const HostState& host : survey_.hosts) {
      for (const auto& [service, state] : host.units) {
        if (service == kGatewayUnit && survey_.missed.empty() && files_needed_on(host).empty())
          strays.push_back({&host});
        if (!service.starts_with(kNodeUnitPrefix)) continue;
        const Unit unit{&host, service.substr(kNodeUnitPrefix.size())};
        // A host that was not reached may be this one under another name.
        const NodeConfig* listed = config_.find(unit.node);
        const bool is_in_doubt = listed && !is_reached(*listed);
        if (!is_in_doubt && std::ranges::count(due_, unit, &Due::unit) == 0) strays.push_back(unit);
      }
    }
    return strays;
  }

  // `moehub group remove` has already waited until nothing needs the nodes that it takes out.
  bool may_be_needed(const Unit& stray) const {
    const std::optional<ClusterConfig>& before = stray.host->units.at(stray.service()).started_with.config;
    const NodeConfig* node = before ? before->find(stray.node) : nullptr;
    // A drain goes by name, and would fall on the node that has taken its place.
    const auto has_its_name = [&](const Due& due) { return due.runs && due.unit.node == stray.node; };
    if (node == nullptr || std::ranges::any_of(due_, has_its_name)) return false;
    if (node->spare) return true;
    return !(node->role == Role::kWorker ? config_.workers(node->group) : config_.coordinators(node->group))
                .empty();
  }

  std::vector<std::string> files_needed_on(const HostState& host) const {
    return goal_.files_for(has(host, [](const Due& due) { return due.node != nullptr; }),
                           has(host, [](const Due& due) { return !due.has_role(Role::kWorker); }));
  }

  HostUpdate additions_to(const HostState& host) const {
    const std::vector<std::string> needed = files_needed_on(host);
    if (needed.empty()) return {};
    HostUpdate update{&host, gets_package(host)};
    for (const auto& [folder, model] : goal_.models) {
      if (!host.models.contains(folder)) update.models.push_back(folder);
    }
    for (const std::string& name : needed) {
      const auto had = host.folder.hashes.find(name);
      if (had == host.folder.hashes.end() || had->second != sha256_of(goal_.files.at(name)))
        update.files.push_back(name);
    }
    return update;
  }

  HostUpdate removals_from(const HostState& host) const {
    if (host.is_operators_copy) return {};
    HostUpdate update{&host};
    const std::vector<std::string> needed = files_needed_on(host);
    for (const std::string& name : goal_.secrets()) {
      if (host.folder.hashes.contains(name) && std::ranges::count(needed, name) == 0)
        update.removed_files.push_back(name);
    }
    return update;
  }

  void add_updates(HostUpdate (Planner::*find)(const HostState&) const) {
    Step step{Kind::kUpdate};
    for (const HostState& host : survey_.hosts) {
      HostUpdate update = (this->*find)(host);
      if (update.package || update.models.size() + update.files.size() + update.removed_files.size() > 0)
        step.updates.push_back(std::move(update));
    }
    if (!step.updates.empty()) plan_.steps.push_back(std::move(step));
  }

  bool knows_every_host() const { return survey_.missed.empty() && !wishes_.has_skipped_hosts; }

  void add(Kind kind, Units units, std::string why = {}) {
    if (!units.empty()) plan_.steps.push_back({kind, std::move(units), std::move(why)});
  }

  // Links can be checked only if every peer will answer, and none refuse.
  void add_preflight(bool peers_agree) {
    const Units stopped = units_that([](const Due& due) { return due.node && !due.runs; });
    add(Kind::kPreflight, stopped);
    if (!stopped.empty()) plan_.steps.back().checks_links = peers_agree && knows_every_host();
  }

  // Workers go first, since they then get the most even parts.
  void add_starts(const auto& matches) {
    for (const Role role : {Role::kWorker, Role::kCoordinator})
      add(Kind::kStart, units_that([&](const Due& due) { return due.has_role(role) && matches(due); }));
  }

  void add_gateways(bool going_back) {
    for (const Due& due : due_) {
      if (due.node || due.goes_back != going_back) continue;
      if (due.restarts() || !due.runs) add(Kind::kStart, {due.unit}, why(due));
      if (!going_back) add(Kind::kAwait, {due.unit});
    }
  }

  static std::string why(const Due& due) { return fmt::to_string(fmt::join(due.changes, ", ")); }

  Plan without_restarts() {
    add_preflight(false);
    add_starts([](const Due& due) { return !due.runs; });
    add(Kind::kStart, units_that([](const Due& due) { return !due.node && !due.runs; }));
    if (std::ranges::any_of(due_, &Due::restarts))
      plan_.warnings.emplace_back("nothing is restarted while a host is missed, unless --skip names it");
    return plan_;
  }

  Plan all_at_once() {
    add_preflight(false);
    add_gateways(true);
    add(Kind::kHalt, units_that([](const Due& due) { return due.node && due.restarts(); }), "--all-at-once");
    add_starts([](const Due& due) { return due.restarts() || !due.runs; });
    return with_last_steps();
  }

  Result<Plan> in_turn() {
    for (const Due& due : due_) {
      if (!due.splits_group.empty())
        return fail(fmt::format(
            "{} runs with another {}, so its group cannot restart in turn. --all-at-once stops those nodes "
            "together, and the service pauses until the workers have loaded; --files-only restarts nothing",
            due.unit.name(), due.splits_group));
    }
    add_preflight(true);
    add_gateways(true);
    add_starts([](const Due& due) { return !due.runs; });
    // So that a change which keeps nodes from coming back goes no further at the next try.
    const auto node_restarts = [](const Due& due) { return due.node && due.restarts(); };
    if (std::ranges::any_of(due_, node_restarts) && knows_every_host())
      add(Kind::kAwait, units_that([](const Due& due) { return due.node && !due.restarts(); }));

    for (const GroupId group : config_.groups())
      add_rolls([&](const Due& due) { return due.node->own_group() == group; });
    add_rolls([](const Due& due) { return due.node->spare; });
    return with_last_steps();
  }

  void add_rolls(const auto& matches) {
    for (const Role role : {Role::kCoordinator, Role::kWorker}) {
      for (const Due& due : due_) {
        if (due.has_role(role) && due.restarts() && matches(due)) add(Kind::kRoll, {due.unit}, why(due));
      }
    }
  }

  Plan with_last_steps() {
    add(Kind::kAwait, units_that([](const Due& due) { return due.node != nullptr; }));
    const std::map<std::string, ModelCopy> wanted = wanted_models(goal_, survey_);
    for (const GroupId group : config_.groups()) {
      const auto model = wanted.find(config_.model_of(group));
      if (model == wanted.end() || config_.workers(group).empty() || plan_.steps.empty()) continue;
      if (const auto& print = model->second.fingerprint) plan_.steps.back().fingerprints[group] = *print;
    }
    add_gateways(false);
    return plan_;
  }

  const Goal& goal_;
  const ClusterConfig& config_;
  const Survey& survey_;
  const Wishes& wishes_;
  std::vector<Due> due_;
  Plan plan_;
};

std::string describe_updates(const std::vector<HostUpdate>& updates) {
  std::map<std::string, std::vector<std::string>> hosts_by_change;
  for (const HostUpdate& update : updates) {
    std::vector<std::string> changes;
    if (update.package) changes.emplace_back("the package");
    for (const std::string& folder : update.models) changes.push_back(folder + " without its weights");
    changes.insert(changes.end(), update.files.begin(), update.files.end());
    for (const std::string& name : update.removed_files) changes.push_back("remove " + name);
    hosts_by_change[fmt::to_string(fmt::join(changes, ", "))].push_back(update.host->destination);
  }
  std::string text = "Update";
  for (const auto& [change, hosts] : hosts_by_change)
    text += fmt::format("\n      {}: {}", fmt::join(hosts, " "), change);
  return text;
}

}  // namespace

bool Plan::interrupts() const {
  return std::ranges::any_of(steps, [](const Step& step) {
    return step.kind != Kind::kAwait && std::ranges::any_of(step.units, runs);
  });
}

Result<Plan> plan_steps(const Goal& goal, const Survey& survey, const Wishes& wishes) {
  return Planner(goal, survey, wishes).run();
}

std::string describe_step(const Step& step) {
  if (step.kind == Kind::kUpdate) return describe_updates(step.updates);
  // In the order of Kind.
  constexpr std::array kVerbs{"Drain", "",     "Stop and disable", "Run preflight for",
                              "Start", "Stop", "Wait for",         "Drain and restart"};
  const bool is_restart = step.kind == Kind::kStart && !step.why.empty();
  std::vector<std::string> names;
  names.reserve(step.units.size());
  for (const Unit& unit : step.units) {
    const bool needs_host = step.kind == Kind::kDisable && !unit.node.empty();
    names.push_back(unit.name() + (needs_host ? " on " + unit.host->destination : ""));
  }
  return fmt::format("{} {}{}", is_restart ? "Restart" : kVerbs.at(static_cast<size_t>(step.kind)),
                     fmt::join(names, ", "), step.why.empty() ? "" : " (" + step.why + ")");
}

}  // namespace moehub::deploy
