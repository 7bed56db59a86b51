#include "admin/restore.h"

#include <unistd.h>

#include <fmt/ranges.h>
#include <boost/algorithm/string/replace.hpp>

#include "base/files.h"
#include "coordinator/replica_options.h"
#include "node/cluster_marks.h"
#include "node/data_dir_lock.h"
#include "node/key_holders.h"
#include "node/link_setup.h"
#include "node/old_usage_files.h"
#include "node/process.h"
#include "streams/store/backup.h"
#include "streams/store/spare_names.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecords = "records";
constexpr const char* kWorkingCopy = "records.working-copy";
constexpr const char* kTokenizerNotes = "tokenizers";

ReplicaOptions options_of(const ClusterConfig& config, const NodeConfig& node) {
  std::vector<NodeId> members;
  for (const NodeConfig* member : config.coordinators(node.group)) members.push_back(member->id());
  return replica_options(config.settings, std::move(members));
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

  // Returns the number of streams.
  Result<uint64_t> make_and_check(const ClusterConfig& config, const NodeConfig& node) {
    return check_no_restore_is_unfinished(backup_).and_then([&] { return make(); }).and_then([&] {
      return check_backup(records_, options_of(config, node), node.id(), node.group)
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

Result<> check_logs_of(const std::vector<NodeId>& members, std::string_view who,
                       const std::vector<NodeId>& at_backup, const ClusterLogs& logs, Micros backup_wall) {
  std::vector<std::string> whole;
  for (const auto& [name, chain] : logs.chains) {
    const bool joined_later = std::ranges::count(at_backup, node_id_of(name)) == 0;
    if (std::ranges::count(members, node_id_of(name)) > 0 &&
        logs.is_whole_since(name, backup_wall, joined_later))
      whole.push_back(name);
  }
  // So many have one in common with any majority.
  const size_t needed = (members.size() + 1) / 2;
  if (whole.size() >= needed) return {};
  return fail(
      fmt::format("{} of the {}' logs must go back to the backup without a gap, but those that do are {}",
                  needed, who, whole));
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

Result<> check_logs(const ClusterConfig& config, const NodeConfig& node, const fs::path& backup,
                    const ClusterLogs& logs) {
  // A copy of the cluster that was given its own secret looks the same.
  if (!logs.later_marks.empty()) {
    return fail(fmt::format(
        "the logs go on under a later secret; if that was this cluster's, add --former-mark {:08x}",
        *logs.later_marks.begin()));
  }
  return read_cluster_note(backup).and_then([&](const std::optional<ClusterNote>& note) -> Result<> {
    if (!note) return {};
    const std::vector<NodeId> now = options_of(config, node).members;
    std::vector<NodeId> then = members_that_wrote(backup / kRecords);
    if (then.empty()) then = now;
    return check_logs_of(now, "coordinators", then, logs, note->wall).and_then([&] {
      return check_logs_of(then, "backup's coordinators", then, logs, note->wall);
    });
  });
}

Result<uint64_t> check_data_folder(const ClusterConfig& config, const NodeConfig& node,
                                   const fs::path& backup) {
  return WorkingCopy(backup).make_and_check(config, node);
}

Result<std::optional<fs::path>> restore_data_folder(const ClusterConfig& config, const NodeConfig& node,
                                                    const fs::path& backup, const ClusterLogs& logs,
                                                    MergeTerms terms) {
  WorkingCopy copy(backup);
  if (const auto checked = copy.make_and_check(config, node); !checked)
    return tl::unexpected(checked.error());
  const fs::path folder = node.data_dir;
  const Result<Descriptor> lock = lock_folder(folder);
  if (!lock) return tl::unexpected(lock.error());
  const fs::path aside = folder / fmt::format("damaged-{}", SystemClock().wall() / kSecond);
  terms.wall = SystemClock().wall();
  terms.on_beginning = [&] { return write_file_atomically(folder / kUnfinishedRestore, "", 0600); };
  Logged logged = static_cast<const Logged&>(logs);
  for (const auto& [name, row] : logs.openings) {
    const NodeConfig* author = config.find(name);
    if (author != nullptr && author->group == node.group) logged.rows.push_back(row);
  }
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
