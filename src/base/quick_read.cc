#include "base/quick_read.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <atomic>
#include <cerrno>
#include <memory>
#include <thread>

#include <spdlog/spdlog.h>

#include "base/descriptor.h"

namespace moehub {
namespace {

struct CachedFile {
  ssize_t read(off_t offset, std::span<uint8_t> out) const {
    const iovec wanted{out.data(), out.size()};
    return ::preadv2(descriptor.get(), &wanted, 1, offset, flags);
  }

  Descriptor descriptor;
  int flags = RWF_NOWAIT;
  std::atomic<bool> is_fetching = false;
};

// On a thread of its own, which a hung disk may keep for ever.
void fetch(const std::shared_ptr<CachedFile>& file, off_t offset, size_t bytes) {
  if (file->is_fetching.exchange(true)) return;
  std::thread([=] {
    ::posix_fadvise(file->descriptor.get(), offset, static_cast<off_t>(bytes), POSIX_FADV_WILLNEED);
    file->is_fetching = false;
  }).detach();
}

}  // namespace

QuickRead quick_read_of(const std::filesystem::path& path, uint64_t start) {
  const auto file = std::make_shared<CachedFile>();
  file->descriptor = Descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct statfs system{};
  if (!file->descriptor || ::fstatfs(file->descriptor.get(), &system) != 0) return {};
  // It refuses the flag, but has no disk to wait for.
  if (system.f_type == TMPFS_MAGIC) file->flags = 0;
  uint8_t first = 0;
  if (file->read(0, {&first, 1}) < 0 && errno == EOPNOTSUPP) {
    spdlog::warn("{} is on a file system that cannot be read without waiting, so answers will be slower",
                 path.string());
    return {};
  }
  ::posix_fadvise(file->descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
  return [file, start](uint64_t offset, std::span<uint8_t> out) {
    const auto from = static_cast<off_t>(start + offset);
    const ssize_t got = file->read(from, out);
    if (got == std::ssize(out)) return true;
    if (got > 0 || (got < 0 && errno == EAGAIN)) fetch(file, from, out.size());
    return false;
  };
}

}  // namespace moehub
