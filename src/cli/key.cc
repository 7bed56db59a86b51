#include <memory>
#include <optional>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "admin/former_names.h"
#include "api/keys.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace moehub {
namespace {

struct KeyArguments {
  std::string file;
  std::string name;
  bool same_user = false;
  std::optional<bool> admin;
  std::optional<bool> monitor;
  std::optional<uint32_t> max_streams;
  std::optional<uint32_t> requests_per_minute;

  KeyHolder applied_to(KeyHolder holder) const {
    holder.admin = admin.value_or(holder.admin);
    holder.monitor = monitor.value_or(holder.monitor);
    holder.max_streams = max_streams.value_or(holder.max_streams);
    holder.requests_per_minute = requests_per_minute.value_or(holder.requests_per_minute);
    return holder;
  }
};

Result<> list_keys(const std::string& file) {
  const auto limit = [](uint32_t value) { return value == 0 ? "-" : std::to_string(value); };
  return read_keys(file).map([&](const std::vector<KeyEntry>& entries) {
    constexpr const char* kRow = "{:<24} {:<7} {:>11} {:>19}\n";
    fmt::print(kRow, "name", "role", "max streams", "requests per minute");
    for (const auto& [holder, sha256] : entries) {
      fmt::print(kRow, holder.name, holder.role(), limit(holder.max_streams),
                 limit(holder.requests_per_minute));
    }
  });
}

// The file has no trace of a name that 0.7.0 revoked, or of one that is newer than this copy.
Result<> check_name_is_new(const KeyArguments& arguments, const ClusterAddress& address) {
  if (arguments.same_user) return {};
  const Result<bool> used = has_been_used_unlisted(arguments.name, arguments.file, address);
  if (!used) {
    fmt::print(stderr, "warning: {} may have had a key that the file does not list: {}\n", arguments.name,
               used.error().message);
  }
  return used.value_or(false) ? refuse_former_name(arguments.name) : Result<>();
}

CommandAction declare(CLI::App& app) {
  auto arguments = std::make_shared<KeyArguments>();
  app.require_subcommand(1);
  CLI::App* add = app.add_subcommand("add", "Make a key for a user, and print it once");
  CLI::App* set = app.add_subcommand("set", "Change a user's limits or role; the key stays the same");
  CLI::App* revoke = app.add_subcommand("revoke", "Remove a user's key; running coordinators notice at once");
  CLI::App* list = app.add_subcommand("list", "Show who has a key");
  for (CLI::App* verb : {add, set, revoke, list}) {
    verb->add_option("--file", arguments->file, "The keys file that the cluster file names")->required();
  }
  for (CLI::App* verb : {add, set, revoke}) verb->add_option("name", arguments->name, "The user")->required();
  for (CLI::App* verb : {add, set}) {
    // A flag that is bound to an optional sets it even when it is left out.
    verb->add_flag_function(
        "--admin,!--no-admin", [=](int64_t count) { arguments->admin = count > 0; },
        "Allow the operators' commands");
    verb->add_flag_function(
        "--monitor,!--no-monitor", [=](int64_t count) { arguments->monitor = count > 0; },
        "Allow seeing every key's usage");
    verb->add_option("--max-streams", arguments->max_streams,
                     "Streams open at once in the whole cluster; 0 is no limit");
    verb->add_option("--requests-per-minute", arguments->requests_per_minute,
                     "Prompts a minute in the whole cluster; 0 is no limit");
  }
  add->add_flag("--same-user", arguments->same_user, "Replace a revoked key; the new one gets its streams");
  const std::shared_ptr<ClusterAddress> address = add_cluster_options(*add);
  return [=]() -> Result<> {
    if (list->parsed()) return list_keys(arguments->file);
    if (revoke->parsed()) return revoke_key(arguments->file, arguments->name);
    if (set->parsed()) {
      return change_key(arguments->file, arguments->name,
                        [&](KeyHolder& holder) { holder = arguments->applied_to(holder); });
    }
    return check_name_is_new(*arguments, *address)
        .and_then([&] {
          return add_key(arguments->file, arguments->applied_to({.name = arguments->name}),
                         arguments->same_user);
        })
        .map([](const std::string& key) { fmt::print("{}\n", key); });
  };
}

const Command kKey("key", "Add, change, revoke or list API keys", declare);

}  // namespace
}  // namespace moehub
