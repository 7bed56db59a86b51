#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <iostream>
#include <memory>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "admin/restore.h"
#include "base/files.h"
#include "cli/command.h"
#include "streams/erasure/erasure_log.h"
#include "streams/erasure/log_reader.h"

namespace moehub {
namespace {

struct RestoreArguments {
  std::string config = "/etc/moehub/cluster.toml";
  std::string name;
  std::string from;
  bool check = false;
  bool logs = false;
  bool accept_undone_erasures = false;
};

// The service could not open files that root had written.
Result<> become_owner_of(const std::string& folder) {
  struct stat status{};
  if (stat(folder.c_str(), &status) != 0) return fail_to("read", folder);
  if (geteuid() != 0 || status.st_uid == 0) return {};
  if (setgroups(0, nullptr) == 0 && setgid(status.st_gid) == 0 && setuid(status.st_uid) == 0) return {};
  return fail_to("become the owner of", folder);
}

Result<> restore(const ClusterConfig& config, const RestoreArguments& arguments) {
  if (arguments.check) {
    return check_data_folder(config, arguments.name, arguments.from).map([&](uint64_t streams) {
      fmt::print("the backup of {} is whole, and holds {} streams\n", arguments.name, streams);
    });
  }
  if (!arguments.logs && !arguments.accept_undone_erasures) {
    return fail(
        "a stream that was erased or cancelled after the backup would come back, and so would a revoked key, "
        "unless a disk that is left knows better. Give the coordinators' logs on standard input with --logs, "
        "or add "
        "--accept-undone-erasures if there are none");
  }
  const Result<Logged> read = arguments.logs ? read_logs(std::cin) : Logged{};
  if (!read) return tl::unexpected(read.error());
  const Logged& logged = *read;
  if (arguments.logs)
    fmt::print("the logs have {} lines on erasures, {} on cancels and {} on keys\n", logged.erasures.size(),
               logged.cancels.size(), logged.rows.size());
  return restore_data_folder(config, arguments.name, arguments.from, logged).map([&](const auto& aside) {
    if (aside) fmt::print("the store was damaged; delete its copy, {}, once all is well\n", aside->string());
    fmt::print("{} now has the backup's streams\n", arguments.name);
  });
}

CommandAction declare(CLI::App& app) {
  const auto arguments = std::make_shared<RestoreArguments>();
  app.add_option("--config", arguments->config, "The cluster file")
      ->envname("MOEHUB_CONFIG")
      ->capture_default_str();
  app.add_option("--name", arguments->name, "The coordinator that the backup came from")->required();
  app.add_option("--from", arguments->from, "The unpacked backup")->required()->check(CLI::ExistingDirectory);
  app.add_flag("--check", arguments->check, "Only check that the backup is whole, and that coordinator's");
  app.add_flag(
      "--logs", arguments->logs,
      "Read the coordinators' logs on standard input, and keep their erasures, cancels and revocations");
  // Off, since erased text comes back. Turn it on only if no log is left. See
  // journal/bugs/known-6-restore-undoes-erasure-and-cancel.md.
  app.add_flag(
      "--accept-undone-erasures", arguments->accept_undone_erasures,
      "Restore without --logs, though that undoes the erasures, cancels and revocations that no disk has");
  app.footer(
      "What the folder still holds is kept, erasures and endings too. Run as root, it acts as the backup's "
      "owner.");
  return [=] {
    return read_cluster_config(arguments->config).and_then([&](const ClusterConfig& config) {
      return become_owner_of(arguments->from).and_then([&] { return restore(config, *arguments); });
    });
  };
}

const Command kRestore("restore", "Add a backup's streams to a stopped coordinator's folder", declare);

}  // namespace
}  // namespace moehub
