#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "admin/usage_report.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

Result<> show_usage(const nlohmann::json& usage, bool as_json) {
  fmt::print("{}", as_json ? usage.dump(2) + "\n" : describe_usage(usage));
  const std::vector<std::string> missing = usage.at("missing");
  if (missing.empty()) return {};
  return fail(fmt::format("the sums lack a group, which needs a majority of its coordinators:\n  {}",
                          fmt::join(missing, "\n  ")));
}

CommandAction declare(CLI::App& app) {
  const auto address = add_cluster_options(app);
  const auto as_json = std::make_shared<bool>(false);
  app.add_flag("--json", *as_json, "For programs");
  return [=] {
    return ClusterClient::connect(*address)
        .and_then([](const ClusterClient& client) { return client.ask_every_coordinator("/usage"); })
        .and_then([&](const auto& answers) { return show_usage(sum_usage(answers), *as_json); });
  };
}

const Command kUsage("usage", "Show each key's requests and tokens, summed over the cluster", declare);

}  // namespace
}  // namespace moehub
