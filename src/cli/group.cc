#include <memory>
#include <ranges>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "admin/group_changes.h"
#include "admin/usage_report.h"
#include "base/edit_lock.h"
#include "cli/command.h"
#include "cli/deployment_options.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

struct GroupArguments {
  std::string file;
  DeploymentOptions hosts;
  std::vector<GroupId> leaving;
  std::vector<GroupId> coming;
  bool coordinators_too = false;
  uint32_t wait_s = 7200;
};

// Prints the host and name of each node that comes or goes, workers first.
Result<> edit_file(const std::string& file, const std::function<Result<>(ClusterConfig&)>& edit) {
  const Result<Descriptor> lock = lock_for_editing(file);
  if (!lock) return tl::unexpected(lock.error());
  return read_cluster_config(file, Paths::kAsWritten).and_then([&](const ClusterConfig& before) {
    ClusterConfig after = before;
    return edit(after)
        .and_then([&] { return parse_cluster_config(format_cluster_config(after), file); })
        .and_then([&](const ClusterConfig&) { return write_cluster_config(after, file); })
        .map([&] {
          for (const NodeConfig& node :
               (after.nodes.size() > before.nodes.size() ? after : before).nodes | std::views::reverse) {
            if (!before.find(node.name) || !after.find(node.name))
              fmt::print("{} {}\n", node.link.host, node.name);
          }
        });
  });
}

// What no waiting would mend.
Result<> check_numbers(const GroupArguments& arguments, const ClusterConfig& config) {
  for (const auto* numbers : {&arguments.leaving, &arguments.coming}) {
    for (const GroupId group : *numbers) {
      if (config.coordinators(group).empty())
        return fail(fmt::format("{} has no group {}", arguments.file, group));
    }
  }
  for (const GroupId group : arguments.coming) {
    if (config.workers(group).empty()) return fail(fmt::format("group {} has no workers", group));
    if (std::ranges::count(arguments.leaving, group) > 0)
      return fail(fmt::format("group {} is in both --from and --to", group));
  }
  for (const GroupId group : arguments.leaving) {
    if (arguments.coming.empty() && !config.is_standby(group))
      return fail(fmt::format("group {} is in service; `moehub group switch` puts it on standby", group));
  }
  const auto stays_with_workers = [&](GroupId group) {
    return std::ranges::count(arguments.leaving, group) == 0 && !config.workers(group).empty();
  };
  if (std::ranges::none_of(config.groups(), stays_with_workers)) return fail("no other group has workers");
  return {};
}

Result<> add(GroupArguments& arguments) {
  return edit_file(arguments.file, [&](ClusterConfig& config) {
    arguments.hosts.deployment.settings = config.settings;
    arguments.hosts.deployment.settings.hub_lanes = 0;
    return arguments.hosts.design().and_then(
        [&](const ClusterConfig& design) { return add_standby_groups(design, config); });
  });
}

Result<> switch_or_remove(const GroupArguments& arguments, const ClusterClient& cluster) {
  const auto edit = [&](const std::vector<nlohmann::json>& statuses, ClusterConfig& config) {
    if (!arguments.coming.empty())
      return switch_groups(arguments.leaving, arguments.coming, statuses, config);
    Result<> removed = remove_workers(arguments.leaving, statuses, config);
    if (!arguments.coordinators_too) return removed;
    return removed.and_then([&] { return remove_coordinators(arguments.leaving, statuses, config); })
        .and_then([&] { return hand_over_usage(arguments.leaving, cluster); });
  };
  const auto attempt = [&] {
    return cluster.status().and_then([&](const nlohmann::json& status) {
      return edit_file(arguments.file, std::bind_front(edit, cluster.group_statuses(status)));
    });
  };
  return read_cluster_config(arguments.file)
      .and_then([&](const ClusterConfig& config) { return check_numbers(arguments, config); })
      .and_then([&] { return cluster.status(); })
      .and_then([&](const auto&) { return try_until_it_works(attempt, arguments.wait_s * kSecond); });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<GroupArguments>();
  app.require_subcommand(1);
  app.footer("Each edits the cluster file, which loses its comments. Give it to every host afterwards.");
  CLI::App* adding = app.add_subcommand("add", "Add a standby group on new hosts, and list its nodes");
  adding->add_option("--config", arguments->file, "The cluster file")->envname("MOEHUB_CONFIG")->required();
  arguments->hosts.add_to(*adding);
  CLI::App* switching =
      app.add_subcommand("switch", "Wait until groups can serve, and give them the new streams");
  switching->add_option("--to", arguments->coming, "The groups that go into service")->required();
  switching->add_option("--from", arguments->leaving,
                        "Those that go on standby, and pass their model's names on");
  CLI::App* removing = app.add_subcommand(
      "remove", "Wait until no stream needs standby groups' workers, and remove and list them");
  removing->add_option("groups", arguments->leaving, "Their numbers")->required();
  removing->add_flag(
      "--and-saved-streams", arguments->coordinators_too,
      "Remove their coordinators too, with their saved streams. Other groups keep their usage");
  std::map<const CLI::App*, std::shared_ptr<ClusterAddress>> addresses;
  for (CLI::App* verb : {switching, removing}) {
    addresses[verb] = add_cluster_options(*verb);
    verb->get_option("--config")->required();
    verb->add_option("--wait", arguments->wait_s, "Seconds until it gives up")->capture_default_str();
  }
  return [=]() -> Result<> {
    if (adding->parsed()) return add(*arguments);
    const ClusterAddress& address = *addresses.at(switching->parsed() ? switching : removing);
    arguments->file = address.config;
    return ClusterClient::connect(address).and_then(std::bind_front(switch_or_remove, *arguments));
  };
}

const Command kGroup("group", "Add, switch to or remove a group, to change a model or its cut", declare);

}  // namespace
}  // namespace moehub
