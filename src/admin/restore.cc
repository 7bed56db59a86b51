#include "admin/restore.h"

#include <unistd.h>

#include <fmt/chrono.h>
#include <boost/algorithm/string/replace.hpp>

#include "base/files.h"
#include "coordinator/replica_options.h"
#include "node/cluster_marks.h"
#include "node/data_dir_lock.h"
#include "node/key_holders.h"
#include "node/link_setup.h"
#include "node/old_usage_files.h"
#include "node/process.h"
#include "streams/ledger/restored_streams.h"
#include "streams/store/backup.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecords = "records";
constexpr const char* kWorkingCopy = "records.working-copy";
constexpr const char* kTokenizerNotes = "tokenizers";

ReplicaOptions options_of(const ClusterConfig& config, const NodeConfig& node) {
  std::vector<NodeId> members;
  for (const NodeConfig* member : config.coordinators(node.group)) members.push_back(member->id());
  return replica_options(config.settings, node.group, std::move(members));
}

// Opening a store writes to it, and upgrades an older one, so only a copy is opened. That is kept beside the
// backup's own, since it holds users' text too.
class WorkingCopy {
 public:
  explicit WorkingCopy(const fs::path& backup) : backup_(backup), records_(backup / kWorkingCopy) {}
  WorkingCopy(const WorkingCopy&) = delete;
  WorkingCopy& operator=(const WorkingCopy&) = delete;
  ~WorkingCopy() {
    std::error_code ignored;
    if (lock_) fs::remove_all(records_, ignored);
  }

  Result<BackupContents> make_and_check(const ClusterConfig& config, const NodeConfig& node) {
    return check_no_restore_is_unfinished(backup_).and_then([&] { return make(); }).and_then([&] {
      const ReplicaOptions options = options_of(config, node);
      return check_backup(records_, options, node.id(), node.group)
          .and_then([&](uint64_t streams) {
            return last_expiry_in(records_, options, node.id()).map([&](Micros wall) {
              return BackupContents{streams, wall};
            });
          })
          .map_error([&](const Error& error) {
            return Error{fmt::format("this is not a whole backup of {}: {}", node.name,
                                     boost::replace_all_copy(error.message, kWorkingCopy, kRecords))};
          });
    });
  }

  const fs::path& records() const { return records_; }

 private:
  Result<> make() {
    return lock_folder(backup_).map([&](Descriptor lock) {
      lock_ = std::move(lock);
      fs::remove_all(records_);
      if (fs::is_directory(backup_ / kRecords)) fs::copy(backup_ / kRecords, records_);
    });
  }

  const fs::path backup_;
  const fs::path records_;
  Descriptor lock_;
};

Result<> restore_cluster_note(const fs::path& backup, const fs::path& folder,
                              const std::set<ClusterMark>& marks) {
  // check_cluster() has let it pass, even if it is damaged.
  const std::optional<ClusterNote> note = read_cluster_note(backup).value_or(std::nullopt);
  if (!note) return {};
  ClusterNote restored{note->wall, {marks.begin(), marks.end()}};
  restored.add(note->marks.back());
  return write_cluster_note(folder, restored);
}

}  // namespace

Result<std::set<ClusterMark>> check_cluster(const ClusterConfig& config, const NodeConfig& node,
                                            const fs::path& backup, std::set<ClusterMark> vouched) {
  const Result<ClusterMark> present = read_secret(config.secret_file).map(cluster_mark_of);
  if (!present) return tl::unexpected(present.error());
  const Result<std::optional<ClusterNote>> found = read_cluster_note(backup);
  if (!found && !vouched.contains(*present)) {
    return fail(fmt::format(
        "{}; if this is this cluster's backup and there is no better copy, add --former-mark {:08x}",
        found.error().message, *present));
  }
  vouched.insert(*present);
  // The folder may be damaged, or on another host.
  if (const auto own = read_cluster_note(node.data_dir).value_or(std::nullopt))
    vouched.insert(own->marks.begin(), own->marks.end());
  const std::optional<ClusterNote> note = found.value_or(std::nullopt);
  if (!note) return vouched;
  if (!vouched.contains(note->marks.back())) {
    return fail(
        fmt::format("this is a backup of a cluster with another secret; if that was this cluster's, "
                    "add --former-mark {:08x}",
                    note->marks.back()));
  }
  vouched.insert(note->marks.begin(), note->marks.end());
  return vouched;
}

Result<> check_choice(BackupStreams choice, const BackupContents& contents) {
  if (choice != BackupStreams::kMustHaveExpired || contents.last_expiry_wall <= SystemClock().wall())
    return {};
  return fail(fmt::format(
      "the backup has streams that last until {:%F %T} UTC, and nothing can show that none was erased since. "
      "Add --without-streams to restore all the rest, or --accept-undone-erasures to restore them too",
      fmt::gmtime(std::time_t{contents.last_expiry_wall / kSecond})));
}

Result<BackupContents> check_data_folder(const ClusterConfig& config, const NodeConfig& node,
                                         const fs::path& backup) {
  return WorkingCopy(backup).make_and_check(config, node);
}

Result<std::optional<fs::path>> restore_data_folder(const ClusterConfig& config, const NodeConfig& node,
                                                    const fs::path& backup, const ClusterLogs& logs,
                                                    RestoreChoices choices) {
  WorkingCopy copy(backup);
  const Result<BackupContents> contents = copy.make_and_check(config, node);
  const Result<> checked = contents.and_then(std::bind_front(check_choice, choices.streams));
  if (!checked) return tl::unexpected(checked.error());
  const fs::path folder = node.data_dir;
  const Result<Descriptor> lock = lock_folder(folder);
  if (!lock) return tl::unexpected(lock.error());
  const fs::path aside = folder / fmt::format("damaged-{}", SystemClock().wall() / kSecond);
  const MergeTerms terms{
      .accept_loss = choices.accept_loss,
      .with_streams = choices.streams == BackupStreams::kRestored,
      .on_beginning = [&] { return write_file_atomically(folder / kUnfinishedRestore, "", 0600); }};
  std::set<std::string> coordinators;
  for (const NodeConfig* member : config.coordinators(node.group)) coordinators.insert(member->name);
  Logged logged = logs.of_group(node.group, coordinators);
  if (terms.with_streams && config.groups().size() > 1)
    logged.rows.push_back(row_of(node.id(), RestoredStreams{terms.wall, contents->last_expiry_wall}));
  return merge_backup(copy.records(), folder / kRecords, aside, logged, options_of(config, node), node.id(),
                      terms)
      .and_then([&] { return restore_old_usage(backup, folder, node.name); })
      .and_then([&] { return restore_key_holders(backup, folder); })
      .and_then([&] { return restore_cluster_note(backup, folder, logs.marks); })
      .and_then([&]() -> Result<std::optional<fs::path>> {
        if (fs::exists(backup / kTokenizerNotes)) {
          fs::copy(backup / kTokenizerNotes, folder / kTokenizerNotes,
                   fs::copy_options::recursive | fs::copy_options::skip_existing);
        }
        if (syncfs(lock->get()) != 0) return fail_to("sync", folder);
        fs::remove(folder / kUnfinishedRestore);
        if (fsync(lock->get()) != 0) return fail_to("sync", folder);
        return fs::exists(aside) ? std::optional(aside) : std::nullopt;
      });
}

}  // namespace moehub
