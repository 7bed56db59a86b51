#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "admin/status_text.h"
#include "base/ids.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

struct StatusArguments {
  bool json = false;
  std::optional<GroupId> group;
};

Result<> show_status(const ClusterClient& client, nlohmann::json status, const StatusArguments& arguments) {
  const std::vector<nlohmann::json> groups = client.group_statuses(status);
  if (arguments.group) {
    const auto found =
        std::ranges::find_if(groups, [&](const auto& g) { return g.at("group") == *arguments.group; });
    if (found == groups.end()) return fail(fmt::format("there is no group {}", *arguments.group));
    if (found->contains("error")) return fail(found->at("error"));
    status = *found;
  } else if (!arguments.json && !lists_workers(status)) {
    const auto found =
        std::ranges::find_if(groups, [](const auto& g) { return !g.contains("error") && lists_workers(g); });
    if (found != groups.end()) status = *found;
  }
  const bool summarise = groups.size() > 1 && !arguments.group;
  if (summarise) status["group_statuses"] = groups;
  if (arguments.json) {
    fmt::print("{}\n", status.dump(2));
  } else {
    fmt::print("{}{}", summarise ? describe_groups(groups) + "\n" : "", describe_status(status));
  }
  return {};
}

CommandAction declare(CLI::App& app) {
  const auto address = add_cluster_options(app);
  const auto arguments = std::make_shared<StatusArguments>();
  app.add_flag("--json", arguments->json, "As GET /status gives it");
  app.add_option("--group", arguments->group, "Show only this group");
  return [=] {
    return ClusterClient::connect(*address).and_then([&](const ClusterClient& client) {
      return client.status().and_then(
          [&](const auto& status) { return show_status(client, status, *arguments); });
    });
  };
}

const Command kStatus("status", "Show nodes, plan, coverage, what is slow and what is safe to stop", declare);

}  // namespace
}  // namespace moehub
