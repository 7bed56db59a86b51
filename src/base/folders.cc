#include "base/folders.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>

#include "base/descriptor.h"
#include "base/files.h"

namespace moehub {

Result<> sync_folder(const std::filesystem::path& folder) {
  const Descriptor opened(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!opened || fsync(opened.get()) != 0) return fail_to("sync", folder);
  return {};
}

Result<> make_folders(const std::filesystem::path& folder) {
  std::filesystem::path parent = ".";
  for (const std::filesystem::path& name : folder) {
    const std::filesystem::path next = parent / name;
    if (mkdir(next.c_str(), 0777) == 0) {
      if (Result<> synced = sync_folder(parent); !synced) return synced;
    } else if (errno != EEXIST) {
      return fail_to("create", next.lexically_normal());
    }
    parent = next;
  }
  return {};
}

}  // namespace moehub
