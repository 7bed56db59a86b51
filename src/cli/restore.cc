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
  bool dry_run = false;
  bool logs = false;
  bool without_streams = false;
  bool accept_undone_erasures = false;
  bool accept_undone_revocations = false;
  bool accept_loss = false;
  bool accept_unmarked_backup = false;
  std::vector<std::string> former_marks;

  BackupStreams streams() const {
    if (without_streams) return BackupStreams::kLeftOut;
    return accept_undone_erasures ? BackupStreams::kRestored : BackupStreams::kMustHaveExpired;
  }
};

constexpr const char* kUnmarked =
    "this backup is from before store format 6, so nothing shows which cluster it is of; make sure that it "
    "is this one's, and restore it with --accept-unmarked-backup";

constexpr const char* kRevocationsInDoubt =
    "a key that was revoked after the backup would work again, unless a keys file, a disk or a log knows "
    "better. Make sure that the keys file that you send has every revocation, and add "
    "--accept-undone-revocations";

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
  // A copy of the cluster that was given its own secret looks the same.
  if (!logs->later_marks.empty()) {
    return fail(fmt::format(
        "the logs go on under a later secret; if that was this cluster's, add --former-mark {:08x}, and "
        "otherwise take that cluster's lines out",
        *logs->later_marks.begin()));
  }
  fmt::print("the logs have {} lines on erasures and {} on keys\n", logs->erasures.size(), logs->rows.size());
  if (logs->unmarked_lines > 0)
    fmt::print("left out {} lines that do not say which cluster they are of\n", logs->unmarked_lines);
  for (const auto& [mark, lines] : logs->other_clusters_lines)
    fmt::print("left out {} lines of a cluster with another secret, whose mark is {:08x}\n", lines, mark);
  return logs;
}

Result<> restore(const ClusterConfig& config, const NodeConfig& node, const RestoreArguments& arguments,
                 const std::set<ClusterMark>& marks) {
  const Result<ClusterLogs> logs = arguments.logs ? read_given_logs(marks) : ClusterLogs{{}, marks};
  if (!logs) return tl::unexpected(logs.error());
  return as_the_service(arguments.from, node.data_dir, [&](const fs::path& backup) {
    return restore_data_folder(config, node, backup, *logs, {arguments.streams(), arguments.accept_loss})
        .map([&](const auto& aside) {
          if (aside)
            fmt::print("the store was damaged; delete its copy, {}, once all is well\n", aside->string());
          fmt::print("{} now has the backup's usage, keys and erasures, {} its streams\n", node.name,
                     arguments.accept_undone_erasures ? "and" : "but none of");
        });
  });
}

Result<> check(const ClusterConfig& config, const NodeConfig& node, const RestoreArguments& arguments) {
  return as_the_service(arguments.from, arguments.from, [&](const fs::path& backup) {
    return check_data_folder(config, node, backup).and_then([&](const BackupContents& contents) {
      fmt::print("the backup of {} is whole, and holds {} streams\n", node.name, contents.streams);
      return arguments.dry_run ? check_choice(arguments.streams(), contents) : Result<>();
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
      .and_then([&](const std::set<ClusterMark>& marks) -> Result<> {
        if (is_unmarked(arguments.from) && !arguments.accept_unmarked_backup) {
          if (!arguments.check) return fail(kUnmarked);
          fmt::print("{}\n", kUnmarked);
        }
        if (!arguments.check && !config.keys_file.empty() && !arguments.accept_undone_revocations)
          return fail(kRevocationsInDoubt);
        if (arguments.check || arguments.dry_run) return check(config, *node, arguments);
        return restore(config, *node, arguments, marks);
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
  app.add_flag("--dry-run", arguments->dry_run,
               "Only check the backup, and fail if a restore of it needs another option");
  app.add_flag("--logs", arguments->logs,
               "Read the coordinators' logs on standard input, and keep their erasures and revocations");
  CLI::Option* without_streams =
      app.add_flag("--without-streams", arguments->without_streams,
                   "Restore usage, keys and erasures, but no stream of the backup");
  // Off, since erased text can come back. Turn it on if the streams matter more than that. See
  // journal/a-restore-fences-the-past.md.
  app.add_flag(
         "--accept-undone-erasures", arguments->accept_undone_erasures,
         "Restore the backup's streams, though that undoes cancels and erasures that no disk or log has")
      ->excludes(without_streams);
  // Off, since nothing shows whether a keys file is the latest. Turn it on once you know that it is. See
  // journal/a-restore-fences-the-past.md.
  app.add_flag(
      "--accept-undone-revocations", arguments->accept_undone_revocations,
      "Restore a cluster with keys, though that undoes revocations that no keys file, disk or log has");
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

const Command kRestore("restore", "Add a backup to a stopped coordinator's folder", declare);

}  // namespace
}  // namespace moehub
