#include "base/quick_read.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <atomic>
#include <cerrno>
#include <memory>
#include <thread>

#include "base/descriptor.h"

namespace moehub {
namespace {

struct CachedFile {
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
  ::posix_fadvise(file->descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
  return [file, start](uint64_t offset, std::span<uint8_t> out) {
    const iovec wanted{out.data(), out.size()};
    const auto from = static_cast<off_t>(start + offset);
    const ssize_t got = ::preadv2(file->descriptor.get(), &wanted, 1, from, file->flags);
    if (got == std::ssize(out)) return true;
    if (got > 0 || (got < 0 && errno == EAGAIN)) fetch(file, from, out.size());
    return false;
  };
}

}  // namespace moehub
