#include <fmt/core.h>

#include "cli/command.h"
#include "cli/operator_options.h"
#include "node/takeovers.h"
#include "plan/cluster_config.h"
#include "protocol/status.h"

namespace moehub {
namespace {

// Returns the path of the note.
Result<std::string> note_takeover_by(const std::string& name, const ClusterAddress& address) {
  const std::string file = address.dir.empty() ? address.config : address.dir + "/cluster.toml";
  if (file.empty()) return fail("no cluster file was given");
  return read_cluster_config(file).and_then([&](const ClusterConfig& config) -> Result<std::string> {
    const NodeConfig* node = config.find(name);
    if (node == nullptr) return fail(fmt::format("{} has no node called {}", file, name));
    return note_takeover(file, node->group).map([&] { return takeover_file(file, node->group).string(); });
  });
}

void warn_the_folders_left_out(const std::string& name, const ClusterAddress& address) {
  if (const Result<std::string> note = note_takeover_by(name, address)) {
    fmt::print(
        "wrote {}; any coordinator that returns with its old folder needs it beside its cluster file\n"
        "in a group of several, each coordinator starts again by itself when it gets the note\n",
        *note);
  } else {
    fmt::print(
        stderr,
        "warning: empty the folder of any coordinator that was left out before it returns, since no note "
        "could be written for it: {}\n",
        note.error().message);
  }
}

CommandAction declare(CLI::App& app) {
  app.footer("Only for a disk that is gone for good.");
  const auto accept_loss = std::make_shared<bool>(false);
  // Ends a wait that only the absent disk could end. Off, since it can give up delivered tokens. Turn it on
  // once that disk is gone for good. See journal/bugs/known-9-declare-lost-gives-up-tokens.md.
  app.add_flag("--accept-loss", *accept_loss,
               "Go on even if its disk may hold the only copy of delivered tokens");
  const std::shared_ptr<ClusterAddress> address = add_cluster_options(app);
  // Only a running coordinator itself can give up what its own disk lacks.
  return add_node_command(app, address, [=](const ClusterClient& group, const std::string& node) {
    const ClusterClient asked = group.preferring(node);
    return asked.command(node, "ticket")
        .and_then([&](const std::string& ticket) {
          return asked.command(node,
                               fmt::format("{}?ticket={}", *accept_loss ? "accept-loss" : "lost", ticket));
        })
        .map([&](const std::string& message) {
          fmt::print("{}\n", message);
          if (message.ends_with(kLeavesFoldersOut)) warn_the_folders_left_out(node, *address);
        });
  });
}

const Command kLost("declare-lost", "Stop waiting for a coordinator whose disk is gone", declare);

}  // namespace
}  // namespace moehub
