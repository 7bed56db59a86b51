#include <map>
#include <memory>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "admin/key_changes.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

struct KeyArguments {
  KeyCommand command;
  KeyChange terms;
  bool same_user = false;
};

Result<> list_keys(const std::string& file) {
  const auto limit = [](uint32_t value) { return value == 0 ? "-" : std::to_string(value); };
  return read_keys(file).map([&](const std::vector<KeyEntry>& entries) {
    constexpr const char* kRow = "{:<24} {:<7} {:>11} {:>19}  {:<4}  {}\n";
    fmt::print(kRow, "name", "role", "max streams", "requests per minute", "tier", "team");
    for (const auto& [holder, sha256, history, is_mistyped] : entries) {
      fmt::print(kRow, holder.name, holder.role(), limit(holder.max_streams),
                 limit(holder.requests_per_minute), holder.flex_only ? "flex" : "any",
                 holder.team.empty() ? "-" : holder.team);
    }
  });
}

CommandAction declare(CLI::App& app) {
  auto arguments = std::make_shared<KeyArguments>();
  app.require_subcommand(1);
  CLI::App* add = app.add_subcommand("add", "Make a key for a user, and print it once");
  CLI::App* set = app.add_subcommand("set", "Change a user's limits or role; the key stays the same");
  CLI::App* revoke = app.add_subcommand("revoke", "Remove a user's key for good, at every node");
  CLI::App* list = app.add_subcommand("list", "Show who has a key");
  for (CLI::App* verb : {add, set, revoke, list}) {
    verb->add_option("--file", arguments->command.file, "The keys file that the cluster file names")
        ->required();
  }
  for (CLI::App* verb : {add, set, revoke})
    verb->add_option("name", arguments->command.name, "The user")->required();
  for (CLI::App* verb : {add, set}) {
    // A flag that is bound to an optional sets it even when it is left out.
    verb->add_flag_function(
        "--admin,!--no-admin", [=](int64_t count) { arguments->terms.admin = count > 0; },
        "Allow the operators' commands");
    verb->add_flag_function(
        "--monitor,!--no-monitor", [=](int64_t count) { arguments->terms.monitor = count > 0; },
        "Allow seeing every key's usage");
    verb->add_option("--max-streams", arguments->terms.max_streams,
                     "Streams open at once in the whole cluster; 0 is no limit");
    verb->add_option("--requests-per-minute", arguments->terms.requests_per_minute,
                     "Prompts a minute in the whole cluster; 0 is no limit");
    verb->add_flag_function(
        "--flex-only,!--no-flex-only", [=](int64_t count) { arguments->terms.flex_only = count > 0; },
        "Run all of its requests as flex, on spare capacity");
    verb->add_option_function<std::string>(
        "--team", [=](const std::string& team) { arguments->terms.team = team; },
        "Share cached prompts with this team's other keys; '' for none");
  }
  add->add_flag("--same-user", arguments->same_user, "Replace a revoked key; the new one gets its streams");
  std::map<const CLI::App*, std::shared_ptr<ClusterAddress>> addresses;
  for (CLI::App* verb : {add, set, revoke}) {
    addresses[verb] = add_cluster_options(*verb);
    verb->add_flag("--offline", arguments->command.offline,
                   "Only edit the file, and do not call the cluster");
  }
  return [=]() -> Result<> {
    KeyCommand& command = arguments->command;
    if (list->parsed()) return list_keys(command.file);
    command.address = *addresses.at(revoke->parsed() ? revoke : set->parsed() ? set : add);
    if (revoke->parsed()) return revoke_user(command);
    if (set->parsed()) return change_user(command, arguments->terms);
    return add_user(command, arguments->terms, arguments->same_user).map([](const std::string& key) {
      fmt::print("{}\n", key);
    });
  };
}

const Command kKey("key", "Add, change, revoke or list API keys", declare);

}  // namespace
}  // namespace moehub
