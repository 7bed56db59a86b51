#include "admin/deploy/rollout.h"

#include <future>
#include <sstream>
#include <thread>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>

#include "admin/deployment.h"
#include "base/parallel.h"

namespace moehub::deploy {
namespace {

using Kind = Step::Kind;
using Units = std::vector<Unit>;

// Each holds the package in memory.
constexpr unsigned kUpdatesAtOnce = 16;
// A status may be half a second old, and so still show the process that has just been stopped.
constexpr std::chrono::milliseconds kUntilStatusIsFresh(750);
constexpr std::chrono::seconds kUntilFilesAreRead(2);
constexpr std::chrono::milliseconds kPollPeriod(200);
constexpr std::chrono::seconds kUntilJobIsSlow(10);
constexpr Micros kLongestRefusal = 30 * kSecond;
constexpr Micros kFirstLookAtProcesses = 2 * kSecond;
constexpr Micros kLongestBetweenLooks = 30 * kSecond;

template <typename Job>
std::vector<Result<std::string>> for_all(size_t count, unsigned at_once, const Job& job) {
  std::vector<Result<std::string>> outcomes(count);
  std::ignore = run_in_parallel(count, [&](size_t i) { return outcomes[i] = job(i), Result<>(); }, at_once);
  return outcomes;
}

// systemd may queue a job behind another for ever, such as the wait for the host's clock.
Result<std::string> order_one(const Rollout& rollout, const Unit& unit, const char* verb) {
  const std::string& host = unit.host->destination;
  const std::string seconds = std::to_string(std::max<Micros>(1, rollout.patience / kSecond));
  auto outcome =
      std::async(std::launch::async, [&] { return rollout.ssh.run(host, {verb, unit.service(), seconds}); });
  if (outcome.wait_for(kUntilJobIsSlow) == std::future_status::timeout) {
    fmt::print("      waiting: {} on {}, where systemd has these jobs: {}\n", unit.service(), host,
               boost::trim_copy(rollout.ssh.run(host, {"jobs"}).value_or("")));
    std::fflush(stdout);
  }
  return outcome.get();
}

std::vector<Result<std::string>> order_all(const Rollout& rollout, const Units& units, const char* verb) {
  return for_all(units.size(), units.size(), [&](size_t i) { return order_one(rollout, units[i], verb); });
}

Result<> order(const Rollout& rollout, const Units& units, const char* verb) {
  std::string failures;
  for (size_t i = 0; const Result<std::string>& outcome : order_all(rollout, units, verb)) {
    const Unit& unit = units[i++];
    if (!outcome)
      failures +=
          fmt::format("\n  {} on {}: {}", unit.service(), unit.host->destination, outcome.error().message);
  }
  if (failures.empty()) return {};
  return fail(fmt::format("could not {}:{}", verb, failures));
}

HostOrder order_for(const HostUpdate& update, const Goal& goal) {
  HostOrder order{"update"};
  if (update.package && goal.package) {
    order.add({"package"});
    order.add_contents(goal.package->contents);
  }
  for (const std::string& folder : update.models) {
    for (const auto& [name, contents] : goal.models.at(folder).files) {
      order.add({"model-file", folder, name});
      order.add_contents(contents);
    }
  }
  for (const std::string& name : update.files) {
    order.add({"file", name});
    order.add_contents(goal.files.at(name));
  }
  for (const std::string& name : update.removed_files) order.add({"remove", name});
  return order;
}

Result<> update(const Rollout& rollout, const std::vector<HostUpdate>& updates,
                std::map<std::string, std::string>& missed) {
  const auto outcomes = for_all(updates.size(), kUpdatesAtOnce, [&](size_t i) {
    return rollout.ssh.run(updates[i].host->destination, order_for(updates[i], rollout.goal));
  });
  const size_t missed_before = missed.size();
  for (size_t i = 0; i < updates.size(); ++i) {
    if (!outcomes[i]) missed[host_in(updates[i].host->destination)] = outcomes[i].error().message;
  }
  if (missed.size() == missed_before) return {};
  return fail("a host could not be updated");
}

// The checks run at once, because they answer each other. What several say alike is shown once.
Result<> preflight(const Rollout& rollout, const Step& step) {
  const auto outcomes = for_all(step.units.size(), step.units.size(), [&](size_t i) {
    const Unit& unit = step.units[i];
    const ClusterConfig& config = rollout.goal.config;
    const NodeConfig& node = *config.find(unit.node);
    return rollout.ssh.run(unit.host->destination, {"preflight", unit.node, step.checks_links ? "30" : "0",
                                                    config.model_of(node.own_group()), node.data_dir});
  });
  std::map<std::string, std::vector<std::string>> nodes_by_finding;
  std::vector<std::string> failed;
  for (size_t i = 0; i < outcomes.size(); ++i) {
    if (!outcomes[i]) failed.push_back(step.units[i].node);
    std::istringstream lines(outcomes[i] ? *outcomes[i] : outcomes[i].error().message);
    for (std::string line; std::getline(lines, line);) {
      const auto are_spaces = [](char one, char other) { return one == ' ' && other == ' '; };
      line.erase(std::ranges::unique(line, are_spaces).begin(), line.end());
      // The next deploy would overwrite an edit of the host's copy.
      boost::replace_all(line, fmt::format("--config {}", kClusterFileOnHosts),
                         "--config " + rollout.address.config);
      if (outcomes[i] ? line.starts_with("warning ") : !line.starts_with("ok "))
        nodes_by_finding[line].push_back(step.units[i].node);
    }
  }
  for (const auto& [finding, nodes] : nodes_by_finding)
    fmt::print("      {}: {}\n", fmt::join(nodes, " "), finding);
  if (failed.empty()) return {};
  return fail(fmt::format("preflight failed for {}", fmt::join(failed, ", ")));
}

// One that the cluster does not hear, or no longer lists, has no work to move. One that was in service is
// added to `taken_out`.
Result<> drain(const Rollout& rollout, const ClusterClient& cluster, const std::string& node,
               std::set<std::string>& taken_out) {
  if (!rollout.drains) return {};
  std::optional<ClusterClient> draining;
  const auto begin = [&]() -> Result<> {
    const Result<nlohmann::json> first = cluster.status();
    if (!first) return tl::unexpected(first.error());
    for (const nlohmann::json& status : cluster.group_statuses(*first)) {
      const NodeConfig* listed = rollout.goal.config.find(node);
      if (status.contains("error") && (!listed || listed->spare || status["group"] == listed->group))
        return fail(status["error"]);
      for (const nlohmann::json& row : status.value("nodes", nlohmann::json::array())) {
        if (row.at("name") != node || row.at("state") == "down") continue;
        return cluster.for_node(node).and_then([&](const ClusterClient& group) {
          return group.command(node, "drain").map([&](const std::string&) {
            draining = group;
            if (row.at("draining") == false) taken_out.insert(node);
          });
        });
      }
    }
    return {};
  };
  return try_until_it_works(begin, std::min(rollout.patience, kLongestRefusal))
      .map_error([](const Error& error) {
        return Error{error.message + "\nTo go on although the service may pause, give --no-drain"};
      })
      .and_then([&] { return draining ? await_drained(*draining, node, rollout.patience) : Result<>(); });
}

// If a drain or `then` fails, the nodes go back in service.
Result<> drain_for(const Rollout& rollout, const ClusterClient& cluster, const Units& units,
                   const std::function<Result<>()>& then) {
  std::set<std::string> taken_out;
  Result<> done;
  for (const Unit& unit : units)
    done = done.and_then([&] { return drain(rollout, cluster, unit.node, taken_out); });
  return done.and_then(then).map_error([&](Error error) {
    for (const std::string& node : taken_out) {
      if (!cluster.for_node(node).and_then([&](const auto& group) { return group.command(node, "undrain"); }))
        error.message += fmt::format("\n{0} may still be drained; `moehub undrain {0}` puts it back", node);
    }
    return error;
  });
}

// A coordinator never counts as up while one of its peers is away, so then it must serve instead.
Result<> check_node(const Rollout& rollout, const ClusterClient& cluster, const std::string& name) {
  const ClusterConfig& config = rollout.goal.config;
  const NodeConfig& node = *config.find(name);
  if (node.role != Role::kCoordinator || !rollout.short_groups.contains(node.group))
    return cluster.check_up(name);
  return config.workers(node.group).empty() ? Result<>() : cluster.check_health(config.url_of(node));
}

// With options of its own it may listen anywhere, so that its process runs must do.
Result<> check_gateway(const Rollout& rollout, const ClusterClient& cluster, const HostState& host) {
  if (host.has_gateway_options) return {};
  const auto& gateways = rollout.goal.gateways;
  const auto listed =
      std::ranges::find_if(gateways, [&](const auto& it) { return host.names.contains(host_in(it)); });
  if (listed == gateways.end()) return {};
  return cluster.check_health(gateway_url(rollout.goal.config, *listed));
}

// `pids` has what each unit's process was at the first look.
Result<> check_still_running(const Rollout& rollout, const Units& units,
                             std::map<std::string, std::string>& pids) {
  for (size_t i = 0; const Result<std::string>& said : order_all(rollout, units, "pid")) {
    const Unit& unit = units[i++];
    if (!said) return fail(unit.host->destination + ": " + said.error().message);
    const std::string text = boost::trim_copy(*said);
    const std::string pid = text.substr(text.rfind('\n') + 1);
    if (pid != "0" && pids.try_emplace(unit.name(), pid).first->second == pid) continue;
    const Result<std::string> log = rollout.ssh.run(unit.host->destination, {"log", unit.service()});
    return fail(fmt::format("{} does not stay up. Its log ends:\n{}", unit.name(), log.value_or("")));
  }
  return {};
}

Result<> await(const Rollout& rollout, const ClusterClient& cluster, const Units& units) {
  const SystemClock clock;
  const Micros began = clock.now();
  Micros next_look = began + kFirstLookAtProcesses;
  std::map<std::string, std::string> pids;
  std::string told;
  for (auto unit = units.begin(); unit != units.end();) {
    Result<> up = unit->node.empty() ? check_gateway(rollout, cluster, *unit->host)
                                     : check_node(rollout, cluster, unit->node);
    if (up) {
      ++unit;
      continue;
    }
    const Micros now = clock.now();
    if (now >= began + rollout.patience) return up;
    if (now >= next_look) {
      if (Result<> running = check_still_running(rollout, units, pids); !running) return running;
      next_look = clock.now() + std::min(now - began, kLongestBetweenLooks);
      if (std::exchange(told, up.error().message) != up.error().message)
        fmt::print("      waiting: {}\n", told);
      std::fflush(stdout);
    }
    std::this_thread::sleep_for(kPollPeriod);
  }
  // The cluster sees neither a free spare nor every gateway.
  return check_still_running(rollout, units, pids);
}

// A folder may have been replaced under nodes that run.
Result<> check_models_run(const ClusterClient& cluster, const std::map<GroupId, uint64_t>& fingerprints) {
  if (fingerprints.empty()) return {};
  return cluster.status().and_then([&](const nlohmann::json& first) -> Result<> {
    for (const nlohmann::json& status : cluster.group_statuses(first)) {
      const auto wanted = fingerprints.find(status.value("group", GroupId{0}));
      if (wanted == fingerprints.end() || status.contains("error") ||
          status.at("model_fingerprint") == fmt::format("{:016x}", wanted->second))
        continue;
      return fail(fmt::format(
          "group {} runs another model than its folder now holds; deploy with --restart --all-at-once",
          wanted->first));
    }
    return {};
  });
}

Result<> start(const Rollout& rollout, const Units& units) {
  return order(rollout, units, "start").map([] { std::this_thread::sleep_for(kUntilStatusIsFresh); });
}

}  // namespace

Result<> Rollout::carry_out(const Step& step, std::map<std::string, std::string>& missed) const {
  return ClusterClient::connect(address).and_then([&](const ClusterClient& cluster) -> Result<> {
    switch (step.kind) {
      case Kind::kDrain:
        return drain_for(*this, cluster, step.units, [] { return Result<>(); });
      case Kind::kUpdate:
        return update(*this, step.updates, missed);
      case Kind::kDisable:
        // Nodes that still list a group refuse some requests while it is silent.
        std::this_thread::sleep_for(kUntilFilesAreRead);
        return order(*this, step.units, "disable");
      case Kind::kPreflight:
        return preflight(*this, step);
      case Kind::kStart:
        return start(*this, step.units);
      case Kind::kHalt:
        return order(*this, step.units, "halt");
      case Kind::kAwait:
        return await(*this, cluster, step.units).and_then([&] {
          return check_models_run(cluster, step.fingerprints);
        });
      case Kind::kRoll:
        return drain_for(*this, cluster, step.units, [&] { return start(*this, step.units); }).and_then([&] {
          return await(*this, cluster, step.units);
        });
    }
    return {};
  });
}

}  // namespace moehub::deploy
