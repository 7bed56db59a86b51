#include <memory>

#include <fmt/core.h>

#include "admin/forgetting.h"
#include "admin/group_changes.h"
#include "cli/command.h"
#include "cli/deployment_options.h"
#include "cli/operator_options.h"
#include "protocol/groups.h"

namespace moehub {
namespace {

struct GroupArguments {
  std::string file;
  DeploymentOptions hosts;
  std::vector<GroupId> leaving;
  std::vector<GroupId> coming;
  bool coordinators_too = false;
  bool loses_streams = false;
  bool accepts_undone_erasures = false;
  uint32_t wait_s = 10800;  // outlasts a stream, by the default settings
};

void print_nodes(const std::vector<NodeConfig>& nodes) {
  for (const NodeConfig& node : nodes) fmt::print("{} {}\n", node.link.host, node.name);
}

Result<> add(GroupArguments& arguments, const ClusterClient& cluster) {
  const auto design = [&](const Settings& settings) {
    arguments.hosts.deployment.settings = settings;
    arguments.hosts.deployment.settings.hub_lanes = 0;
    return arguments.hosts.design();
  };
  return read_cluster_config(arguments.file)
      .and_then([&](const ClusterConfig& config) { return check_next_numbers_are_free(config, cluster); })
      .and_then([&] { return add_groups(arguments.file, design); })
      .map(print_nodes);
}

Result<> switch_or_remove(const GroupArguments& arguments, const ClusterClient& cluster) {
  if (Result<> allowed = cluster.check_admin_key(); !allowed) return allowed;
  const Micros timeout = arguments.wait_s * kSecond;
  if (!arguments.coming.empty())
    return switch_groups(arguments.leaving, arguments.coming, arguments.file, cluster, timeout);
  const Removal removal = arguments.loses_streams      ? Removal::kLosingStreams
                          : arguments.coordinators_too ? Removal::kWholeGroup
                                                       : Removal::kWorkers;
  return remove_groups(arguments.leaving, removal, arguments.file, cluster, timeout).map(print_nodes);
}

Result<> forget(const GroupArguments& arguments, const ClusterClient& cluster) {
  return read_cluster_config(arguments.file).and_then([&](const ClusterConfig& config) -> Result<> {
    for (const GroupId group : arguments.leaving) {
      if (!config.coordinators(group).empty())
        return fail(fmt::format("{} still lists group {}", arguments.file, group));
    }
    // One that has just died still seems to be in service.
    return try_until_it_works(
        [&] { return forget_groups(arguments.leaving, cluster, arguments.accepts_undone_erasures); },
        2 * kNewsLife);
  });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<GroupArguments>();
  app.require_subcommand(1);
  app.footer("All but `forget` edit the cluster file. Give it to every host afterwards.");
  CLI::App* adding = app.add_subcommand("add", "Add a standby group on new hosts, and list its nodes");
  arguments->hosts.add_to(*adding);
  CLI::App* switching =
      app.add_subcommand("switch", "Wait until groups can serve, and give them the new streams");
  switching->add_option("--to", arguments->coming, "The groups that go into service")->required();
  switching->add_option("--from", arguments->leaving,
                        "Those that go on standby, and pass their model's names on");
  CLI::App* removing = app.add_subcommand(
      "remove", "Close standby groups, and once no stream needs their workers, remove and list those");
  removing->add_option("groups", arguments->leaving, "Their numbers")->required();
  CLI::Option* whole = removing->add_flag(
      "--and-saved-streams", arguments->coordinators_too,
      "Remove their coordinators too, once their saved streams have expired. Other groups keep their usage");
  removing
      ->add_flag("--lose-streams", arguments->loses_streams,
                 "Do not wait for that: those streams are lost, and their requests' retries run again")
      ->needs(whole);
  for (CLI::App* verb : {switching, removing})
    verb->add_option("--wait", arguments->wait_s, "Seconds until it gives up")->capture_default_str();
  CLI::App* forgetting =
      app.add_subcommand("forget",
                         "Stop asking groups that were deleted from the file by hand. A retry with an "
                         "Idempotency-Key that they held then starts a second stream");
  forgetting->add_option("groups", arguments->leaving, "Their numbers")->required();
  forgetting->add_flag("--accept-undone-erasures", arguments->accepts_undone_erasures,
                       "Do not wait until their streams have expired. If their hosts return, they can show "
                       "streams that were erased meanwhile");
  std::map<const CLI::App*, std::shared_ptr<ClusterAddress>> addresses;
  for (CLI::App* verb : {adding, switching, removing, forgetting}) {
    addresses[verb] = add_cluster_options(*verb);
    verb->get_option("--config")->required();
  }
  return [=, &app]() -> Result<> {
    const ClusterAddress& address = *addresses.at(app.get_subcommands().front());
    arguments->file = address.config;
    return ClusterClient::connect(address).and_then([&](const ClusterClient& cluster) {
      if (adding->parsed()) return add(*arguments, cluster);
      return forgetting->parsed() ? forget(*arguments, cluster) : switch_or_remove(*arguments, cluster);
    });
  };
}

const Command kGroup("group", "Add, switch to or remove a group, to change a model or its cut", declare);

}  // namespace
}  // namespace moehub
