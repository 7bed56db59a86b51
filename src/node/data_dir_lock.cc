#include "node/data_dir_lock.h"

#include <spdlog/spdlog.h>

#include "node/detached.h"
#include "node/process.h"

namespace moehub {
namespace {

// Longer than lock_folder() waits for another holder, so that a folder in use is still an error.
constexpr std::chrono::seconds kUntilTheDiskHangs{5};

Result<Descriptor> lock_data_dir(const NodeConfig& node) {
  const Result<> usable = make_private_folder(node.data_dir);
  if (usable || node.role == Role::kCoordinator) {
    return lock_folder(node.data_dir).and_then([&](Descriptor lock) {
      return check_no_restore_is_unfinished(node.data_dir).map([&] { return std::move(lock); });
    });
  }
  spdlog::warn("keeping no checkpoints: {}", usable.error().message);
  return Descriptor();
}

}  // namespace

Result<> check_no_restore_is_unfinished(const std::filesystem::path& data_dir) {
  if (std::error_code ignored; !std::filesystem::exists(data_dir / kUnfinishedRestore, ignored)) return {};
  return fail(fmt::format(
      "a restore into {} was cut short, so it may lack streams and erasures; run that restore again",
      data_dir.string()));
}

Result<DataDirLock> DataDirLock::take(const NodeConfig& node) {
  DataDirLock held;
  held.lock_ = start_detached([node] { return lock_data_dir(node); });
  if (node.role == Role::kWorker && held.lock_.wait_for(kUntilTheDiskHangs) == std::future_status::timeout) {
    spdlog::warn("keeping no checkpoints until {} answers", node.data_dir);
  } else if (!held.lock_.get()) {
    return tl::unexpected(held.lock_.get().error());
  }
  return held;
}

}  // namespace moehub
