#include "base/edit_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/files.h"

namespace moehub {

// Not the folder, which may be a running node's.
Result<Descriptor> lock_for_editing(const std::filesystem::path& file, IfMissing missing) {
  while (true) {
    Descriptor lock(
        open(file.c_str(), O_RDONLY | O_CLOEXEC | (missing == IfMissing::kCreate ? O_CREAT : 0), 0600));
    struct stat held{};
    struct stat named{};
    if (!lock || flock(lock.get(), LOCK_EX) != 0 || fstat(lock.get(), &held) != 0 ||
        stat(file.c_str(), &named) != 0)
      return fail_to("open", file);
    // Otherwise the last holder has replaced it.
    if (held.st_ino == named.st_ino) return lock;
  }
}

}  // namespace moehub
