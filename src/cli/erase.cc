#include <fmt/core.h>

#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

CommandAction declare(CLI::App& app) {
  const auto name = std::make_shared<std::string>();
  app.add_option("name", *name, "The key's name, even if it has been revoked")->required();
  app.footer("Revoke the key first, or its user can begin new streams meanwhile.");
  return [=, address = add_cluster_options(app)] {
    return ClusterClient::connect(*address)
        .and_then([&](const ClusterClient& client) { return client.erase_streams_of(*name); })
        .map([](const std::string& message) { fmt::print("{}\n", message); });
  };
}

const Command kErase("erase", "End and erase every stream of one key, in every group", declare);

}  // namespace
}  // namespace moehub
