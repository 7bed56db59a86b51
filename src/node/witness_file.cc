#include "node/witness_file.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "node/detached.h"

namespace moehub {
namespace {

constexpr std::chrono::seconds kUntilTheDiskHangs{5};
constexpr size_t kMostBytes = 1 << 20;

bool is_ready(const auto& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace

WitnessFile::WitnessFile(const std::filesystem::path& data_dir, DataDirLock lock)
    : file_(data_dir / "coordinators"),
      lock_(std::move(lock)),
      give_up_at_(std::chrono::steady_clock::now() + kUntilTheDiskHangs),
      found_(start_detached([file = file_] { return read_file(file, kMostBytes).value_or(""); })) {}

std::optional<Bytes> WitnessFile::read() {
  if (is_ready(found_)) return Bytes(found_.get().begin(), found_.get().end());
  return std::chrono::steady_clock::now() < give_up_at_ ? std::nullopt : std::optional(Bytes());
}

bool WitnessFile::write(const Bytes& contents) {
  if (writing_.valid()) {
    if (!is_ready(writing_)) return false;
    if (!writing_.get() && !std::exchange(has_warned_, true))
      spdlog::warn("the coordinators' write counters are not kept: {}", writing_.get().error().message);
  }
  writing_ =
      start_detached([file = file_, lock = lock_, text = std::string(contents.begin(), contents.end())] {
        return lock.is_held() ? write_file_atomically(file, text, 0600) : Result<>();
      });
  return true;
}

}  // namespace moehub
