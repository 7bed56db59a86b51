#include "admin/restore.h"

#include <unistd.h>

#include <fmt/core.h>

#include "api/usage_book.h"
#include "coordinator/replica_options.h"
#include "node/process.h"
#include "streams/backup.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRecords = "records";
constexpr const char* kTokenizerNotes = "tokenizers";

ReplicaOptions options_of(const ClusterConfig& config, const NodeConfig& node) {
  std::vector<NodeId> members;
  for (const NodeConfig* member : config.coordinators(node.group)) members.push_back(member->id());
  return replica_options(config.settings, std::move(members));
}

}  // namespace

Result<uint64_t> check_data_folder(const ClusterConfig& config, const std::string& name,
                                   const fs::path& backup) {
  const NodeConfig* node = config.find(name);
  if (!node || node->role != Role::kCoordinator)
    return fail("the cluster file has no coordinator called " + name);
  return check_backup(backup / kRecords, options_of(config, *node), node->id(), node->group)
      .map_error([&](const Error& error) {
        return Error{fmt::format("this is not a whole backup of {}: {}", name, error.message)};
      });
}

Result<std::optional<fs::path>> restore_data_folder(const ClusterConfig& config, const std::string& name,
                                                    const fs::path& backup,
                                                    const std::vector<Erasure>& logged) {
  if (const auto checked = check_data_folder(config, name, backup); !checked)
    return tl::unexpected(checked.error());
  const NodeConfig& node = *config.find(name);
  const fs::path folder = node.data_dir;
  const Result<Descriptor> lock = lock_folder(folder);
  if (!lock) return tl::unexpected(lock.error());
  const fs::path aside = folder / fmt::format("damaged-{}", SystemClock().wall() / kSecond);
  const std::string usage_file = name + ".usage";
  return merge_backup(backup / kRecords, folder / kRecords, aside, logged, options_of(config, node),
                      node.id())
      .and_then([&] { return restore_usage(backup / usage_file, folder / usage_file); })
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
