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
#include "node/cluster_marks.h"
#include "node/process.h"
#include "streams/erasure/log_reader.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

struct RestoreArguments {
  std::string config = "/etc/moehub/cluster.toml";
  std::string name;
  std::string from;
  bool check = false;
  bool logs = false;
  bool accept_undone_erasures = false;
  bool accept_loss = false;
  bool accept_unmarked_backup = false;
  std::vector<std::string> former_marks;
};

constexpr const char* kUnmarked =
    "this backup is from before store format 6, so nothing shows which cluster it is of, nor whether the "
    "logs go back to it; make sure of both, and restore it with --accept-unmarked-backup";

// check_cluster() deals with a mark that is damaged.
bool is_unmarked(const fs::path& backup) {
  const Result<std::optional<ClusterNote>> note = read_cluster_note(backup);
  return note && !note->has_value();
}

struct Owner {
  uid_t user = 0;
  gid_t group = 0;
};

// Of the path, or of the nearest folder above it that is there.
Result<Owner> owner_of(fs::path path) {
  for (path = fs::absolute(path); is_absent(path);) path = path.parent_path();
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return fail_to("read", path);
  return Owner{status.st_uid, status.st_gid};
}

Result<> copy_for(Owner owner, const fs::path& backup, const fs::path& copy) {
  return lock_folder(copy.parent_path()).and_then([&](const Descriptor& lock) -> Result<> {
    if (fchown(lock.get(), owner.user, owner.group) != 0)
      return fail_to("change the owner of", copy.parent_path());
    fs::remove_all(copy);
    fs::copy(backup, copy, fs::copy_options::recursive);
    const auto give = [&](const fs::path& path) {
      return lchown(path.c_str(), owner.user, owner.group) == 0;
    };
    if (std::ranges::all_of(fs::recursive_directory_iterator(copy), give) && give(copy)) return {};
    return fail_to("change the owner of", copy);
  });
}

Result<> become(Owner owner) {
  if (setgroups(0, nullptr) == 0 && setgid(owner.group) == 0 && setuid(owner.user) == 0) return {};
  return fail_to("become user", std::to_string(owner.user));
}

// The service could not open files that root had written, and may not be able to read the backup. So `work`
// runs as the service, and if need be on a copy.
Result<> as_the_service(const fs::path& backup, const fs::path& folder,
                        const std::function<Result<>(const fs::path&)>& work) {
  if (geteuid() != 0) return work(backup);
  const Result<Owner> of_backup = owner_of(backup);
  const Result<Owner> service = of_backup.and_then([&](Owner) { return owner_of(folder); });
  if (!service) return tl::unexpected(service.error());
  if (service->user == 0 || service->user == of_backup->user)
    return (of_backup->user == 0 ? Result<>() : become(*of_backup)).and_then([&] { return work(backup); });
  const fs::path copy = folder / "backup.working-copy";
  Result<> done = copy_for(*service, backup, copy).and_then([&] { return become(*service); }).and_then([&] {
    return work(copy);
  });
  std::error_code ignored;
  fs::remove_all(copy, ignored);
  return done;
}

Result<ClusterLogs> read_given_logs(const std::set<ClusterMark>& marks) {
  Result<ClusterLogs> logs = read_logs(std::cin, marks);
  // std::cin reads through stdio, and takes its errors for the end.
  if (std::ferror(stdin) != 0) return fail("the logs could not be read to their end");
  if (!logs) return logs;
  fmt::print("the logs have {} lines on erasures, {} on cancels and {} on keys\n", logs->erasures.size(),
             logs->cancels.size(), logs->rows.size());
  for (const auto& [mark, lines] : logs->other_clusters_lines)
    fmt::print("left out {} lines of a cluster with another secret, whose mark is {:08x}\n", lines, mark);
  return logs;
}

Result<> restore(const ClusterConfig& config, const NodeConfig& node, const RestoreArguments& arguments,
                 const std::set<ClusterMark>& marks) {
  if (is_unmarked(arguments.from) && !arguments.accept_unmarked_backup) return fail(kUnmarked);
  const Result<ClusterLogs> logs = arguments.logs ? read_given_logs(marks) : ClusterLogs{{}, marks};
  if (!logs) return tl::unexpected(logs.error());
  const Result<> whole =
      arguments.logs ? check_logs(config, node, arguments.from, *logs) : fail("there are no logs");
  if (!whole && !arguments.accept_undone_erasures) {
    return fail(
        whole.error().message +
        ". A stream that was erased or cancelled after the backup would come back, and so would a revoked "
        "key, "
        "unless a disk that is left knows better. Give the coordinators' logs on standard input with --logs, "
        "or add --accept-undone-erasures if there are no more");
  }
  return as_the_service(arguments.from, node.data_dir, [&](const fs::path& backup) {
    return restore_data_folder(config, node, backup, *logs,
                               {arguments.accept_loss, arguments.accept_undone_erasures})
        .map([&](const auto& aside) {
          if (aside)
            fmt::print("the store was damaged; delete its copy, {}, once all is well\n", aside->string());
          fmt::print("{} now has the backup's streams\n", node.name);
        });
  });
}

Result<> check_or_restore(const ClusterConfig& config, const RestoreArguments& arguments) {
  const NodeConfig* node = config.find(arguments.name);
  if (!node || node->role != Role::kCoordinator)
    return fail("the cluster file has no coordinator called " + arguments.name);
  std::set<ClusterMark> former;
  for (const std::string& mark : arguments.former_marks) {
    if (mark.size() != 2 * sizeof(ClusterMark) ||
        mark.find_first_not_of("0123456789abcdef") != std::string::npos)
      return fail("--former-mark takes eight hexadecimal digits");
    former.insert(std::stoul(mark, nullptr, 16));
  }
  return check_cluster(config, *node, arguments.from, former)
      .and_then([&](const std::set<ClusterMark>& marks) {
        if (!arguments.check) return restore(config, *node, arguments, marks);
        return as_the_service(arguments.from, arguments.from, [&](const fs::path& backup) {
          return check_data_folder(config, *node, backup).map([&](uint64_t streams) {
            fmt::print("the backup of {} is whole, and holds {} streams\n", node->name, streams);
            if (is_unmarked(backup) && !arguments.accept_unmarked_backup) fmt::print("{}\n", kUnmarked);
          });
        });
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
  app.add_flag("--accept-loss", arguments->accept_loss,
               "Give up what the coordinator's own disk cannot read");
  app.add_flag("--accept-unmarked-backup", arguments->accept_unmarked_backup,
               "Take a backup of 0.12.0 or earlier, which does not say which cluster it is of");
  app.add_option(
      "--former-mark", arguments->former_marks,
      "Take a backup or log lines with this mark, which is of a secret that this cluster once had");
  app.footer(
      "What the folder still holds is kept, erasures and endings too. Run as root, it acts as the owner of "
      "the folder, or else of the backup.");
  return [=] {
    return read_cluster_config(arguments->config).and_then([&](const ClusterConfig& config) {
      return check_or_restore(config, *arguments);
    });
  };
}

const Command kRestore("restore", "Add a backup's streams to a stopped coordinator's folder", declare);

}  // namespace
}  // namespace moehub
