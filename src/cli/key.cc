#include <memory>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "api/keys.h"
#include "cli/command.h"

namespace moehub {
namespace {

struct KeyArguments {
  std::string file;
  KeyHolder holder;
};

Result<> list_keys(const std::string& file) {
  const auto limit = [](uint32_t value) { return value == 0 ? "-" : std::to_string(value); };
  return read_keys(file).map([&](const std::vector<KeyEntry>& entries) {
    constexpr const char* kRow = "{:<24} {:<6} {:>11} {:>19}\n";
    fmt::print(kRow, "name", "role", "max streams", "requests per minute");
    for (const auto& [holder, sha256] : entries) {
      fmt::print(kRow, holder.name, holder.admin ? "admin" : "user", limit(holder.max_streams),
                 limit(holder.requests_per_minute));
    }
  });
}

CommandAction declare(CLI::App& app) {
  auto arguments = std::make_shared<KeyArguments>();
  app.require_subcommand(1);
  CLI::App* add = app.add_subcommand("add", "Make a key for a user, and print it once");
  CLI::App* revoke = app.add_subcommand("revoke", "Remove a user's key; running coordinators notice at once");
  CLI::App* list = app.add_subcommand("list", "Show who has a key");
  for (CLI::App* verb : {add, revoke, list}) {
    verb->add_option("--file", arguments->file, "The keys file that the cluster file names")->required();
  }
  for (CLI::App* verb : {add, revoke})
    verb->add_option("name", arguments->holder.name, "The user")->required();
  add->add_flag("--admin", arguments->holder.admin, "Allow draining nodes and declaring a coordinator lost");
  add->add_option("--max-streams", arguments->holder.max_streams, "Streams open at once on each coordinator");
  add->add_option("--requests-per-minute", arguments->holder.requests_per_minute,
                  "Prompts a minute on each coordinator");
  return [=]() -> Result<> {
    if (list->parsed()) return list_keys(arguments->file);
    if (revoke->parsed()) return revoke_key(arguments->file, arguments->holder.name);
    return add_key(arguments->file, arguments->holder).map([](const std::string& key) {
      fmt::print("{}\n", key);
    });
  };
}

const Command kKey("key", "Add, revoke or list API keys", declare);

}  // namespace
}  // namespace moehub
