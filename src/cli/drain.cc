// The three commands that change a node's standing.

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

CommandAction declare_lost(CLI::App& app) {
  app.footer("Only for a disk that is gone for good.");
  const auto accept_loss = std::make_shared<bool>(false);
  app.add_flag("--accept-loss", *accept_loss,
               "Go on even if its disk may hold the only copy of delivered tokens");
  // Only a running coordinator itself can give up what its own disk lacks.
  return add_node_command(app, [=](const ClusterClient& group, const std::string& node) {
    const ClusterClient asked = group.preferring(node);
    return asked.command(node, "ticket").and_then([&](const std::string& ticket) {
      return run_command(asked, node,
                         fmt::format("{}?ticket={}", *accept_loss ? "accept-loss" : "lost", ticket));
    });
  });
}

const Command kDrain("drain", "Let a node's streams finish or move, so that it can be stopped",
                     declare_drain);
const Command kUndrain("undrain", "Put a drained node back in service", declare_undrain);
const Command kLost("declare-lost", "Stop waiting for a coordinator whose disk is gone", declare_lost);

}  // namespace
}  // namespace moehub
