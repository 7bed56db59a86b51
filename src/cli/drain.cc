// The two commands that take a node out of service and put it back.

#include <fmt/core.h>

#include "cli/command.h"
#include "cli/operator_options.h"
#include "plan/settings.h"

namespace moehub {
namespace {

Result<> run_command(const ClusterClient& group, const std::string& node, const std::string& action) {
  return group.command(node, action).map([](const std::string& message) { fmt::print("{}\n", message); });
}

CommandAction declare_drain(CLI::App& app) {
  const auto wait_s = std::make_shared<uint32_t>(kLongestStopSeconds);
  app.add_option("--wait", *wait_s, "Seconds to wait until it is safe to stop; 0 returns at once")
      ->capture_default_str();
  return add_node_command(app, [=](const ClusterClient& group, const std::string& node) -> Result<> {
    if (group.is_free_spare(node)) {
      fmt::print("{} is a spare that no group is using, and is safe to stop\n", node);
      return {};
    }
    Result<> begun = run_command(group, node, "drain");
    if (!begun || *wait_s == 0) return begun;
    return await_drained(group, node, *wait_s * kSecond).map([&] {
      fmt::print("{} is safe to stop\n", node);
    });
  });
}

CommandAction declare_undrain(CLI::App& app) {
  return add_node_command(
      app, [](const auto& group, const auto& node) { return run_command(group, node, "undrain"); });
}

const Command kDrain("drain", "Let a node's streams finish or move, so that it can be stopped",
                     declare_drain);
const Command kUndrain("undrain", "Put a drained node back in service", declare_undrain);

}  // namespace
}  // namespace moehub
