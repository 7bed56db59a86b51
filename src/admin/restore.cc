#include "admin/restore.h"

#include <unistd.h>

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>

#include "coordinator/replica_options.h"
#include "node/key_holders.h"
#include "node/old_usage_files.h"
#include "node/process.h"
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
  Result<uint64_t> make_and_check(const ClusterConfig& config, const std::string& name) {
    const NodeConfig* node = config.find(name);
    if (!node || node->role != Role::kCoordinator)
      return fail("the cluster file has no coordinator called " + name);
    return make().and_then([&] {
      return check_backup(records_, options_of(config, *node), node->id(), node->group)
          .map_error([&](const Error& error) {
            return Error{fmt::format("this is not a whole backup of {}: {}", name,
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

}  // namespace

Result<uint64_t> check_data_folder(const ClusterConfig& config, const std::string& name,
                                   const fs::path& backup) {
  return WorkingCopy(backup).make_and_check(config, name);
}

Result<std::optional<fs::path>> restore_data_folder(const ClusterConfig& config, const std::string& name,
                                                    const fs::path& backup, const Logged& logged) {
  WorkingCopy copy(backup);
  if (const auto checked = copy.make_and_check(config, name); !checked)
    return tl::unexpected(checked.error());
  const NodeConfig& node = *config.find(name);
  const fs::path folder = node.data_dir;
  const Result<Descriptor> lock = lock_folder(folder);
  if (!lock) return tl::unexpected(lock.error());
  const fs::path aside = folder / fmt::format("damaged-{}", SystemClock().wall() / kSecond);
  return merge_backup(copy.records(), folder / kRecords, aside, logged, options_of(config, node), node.id())
      .and_then([&] { return restore_old_usage(backup, folder, name); })
      .and_then([&] { return restore_key_holders(backup, folder); })
      .map([&] {
        if (fs::exists(backup / kTokenizerNotes)) {
          fs::copy(backup / kTokenizerNotes, folder / kTokenizerNotes,
                   fs::copy_options::recursive | fs::copy_options::skip_existing);
        }
        syncfs(lock->get());
        return fs::exists(aside) ? std::optional(aside) : std::nullopt;
      });
}

}  // namespace moehub
