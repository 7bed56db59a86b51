#include "node/data_dir_lock.h"

#include <thread>

#include <spdlog/spdlog.h>

#include "node/detached.h"
#include "node/process.h"

namespace moehub {
namespace {

// Longer than lock_folder() waits for another holder, so that a folder in use is still an error.
constexpr std::chrono::seconds kUntilTheDiskHangs{5};
constexpr std::chrono::seconds kRetryPeriod{1};

// A worker serves without its folder meanwhile. But erased rows may lie there, so it never gives up.
Result<Descriptor> lock_data_dir(const NodeConfig& node, bool is_usable) {
  for (; !is_usable && node.role == Role::kWorker; is_usable = make_private_folder(node.data_dir).has_value())
    std::this_thread::sleep_for(kRetryPeriod);
  return lock_folder(node.data_dir).and_then([&](Descriptor lock) {
    return check_no_restore_is_unfinished(node.data_dir).map([&] { return std::move(lock); });
  });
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
  const auto give_up_at = std::chrono::steady_clock::now() + kUntilTheDiskHangs;
  const auto usable = start_detached([node] { return make_private_folder(node.data_dir); });
  held.lock_ = start_detached([node, usable] { return lock_data_dir(node, usable.get().has_value()); });
  const auto has_answered = [&](const auto& future) {
    return future.wait_until(give_up_at) == std::future_status::ready;
  };
  if (node.role == Role::kWorker && has_answered(usable) && !usable.get()) {
    spdlog::warn("keeping no checkpoints for now: {}", usable.get().error().message);
  } else if (node.role == Role::kWorker && !has_answered(held.lock_)) {
    spdlog::warn("keeping no checkpoints until {} answers", node.data_dir);
  } else if (!held.lock_.get()) {
    return tl::unexpected(held.lock_.get().error());
  }
  return held;
}

}  // namespace moehub
