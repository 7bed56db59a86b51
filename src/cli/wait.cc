#include <fmt/core.h>

#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

constexpr uint32_t kDefaultWaitSeconds = 900;

CommandAction declare(CLI::App& app) {
  const auto node = std::make_shared<std::string>();
  const auto wait_s = std::make_shared<uint32_t>(kDefaultWaitSeconds);
  app.add_option("node", *node, "Its name in the cluster file")->required();
  app.add_option("--wait", *wait_s, "Seconds until it gives up")->capture_default_str();
  app.footer(
      "A coordinator must also have copied all that every other one had saved when it started. A spare that "
      "no group is using cannot be seen, and counts as up.");
  return [=, address = add_cluster_options(app)] {
    return ClusterClient::connect(*address)
        .and_then([&](const ClusterClient& client) {
          return try_until_it_works([&] { return client.check_up(*node); }, *wait_s * kSecond);
        })
        .map([&] { fmt::print("{} is up\n", *node); });
  };
}

const Command kWait("wait", "Wait until a node that has been started is up", declare);

}  // namespace
}  // namespace moehub
