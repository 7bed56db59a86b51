#include "node/host_page_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <xxhash.h>

#include <cstdlib>

#include <fmt/core.h>

#include "base/descriptor.h"
#include "base/files.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

fs::path folder_of_pages() {
  const char* given = std::getenv("MOEHUB_RUNTIME_DIR");
  return given != nullptr && *given != 0 ? given : fmt::format("/dev/shm/moehub-{}", geteuid());
}

// Clusters on one host share names, but no data_dir.
std::string page_name_of(const NodeConfig& coordinator) {
  std::error_code ignored;
  const std::string path = fs::absolute(coordinator.data_dir, ignored).lexically_normal() / "";
  return fmt::format("{}-{:016x}", coordinator.name, XXH3_64bits(path.data(), path.size()));
}

Result<Descriptor> open_own_folder(const fs::path& path) {
  Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat found{};
  struct statfs system{};
  if (!folder || fstat(folder.get(), &found) != 0 || fstatfs(folder.get(), &system) != 0)
    return fail_to("use", path);
  if (found.st_uid != geteuid() || (found.st_mode & (S_IWGRP | S_IWOTH)) != 0)
    return fail(fmt::format("another user can write to {}", path.string()));
  if (system.f_type != TMPFS_MAGIC && system.f_type != RAMFS_MAGIC)
    return fail(fmt::format("{} is not on a tmpfs, so a snapshot could hold it", path.string()));
  return folder;
}

Result<std::shared_ptr<HostPage>> map_file(const Descriptor& folder, const fs::path& path) {
  const Descriptor file(
      openat(folder.get(), path.filename().c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  // The mapping keeps the lock.
  if (!file || flock(file.get(), LOCK_EX | LOCK_NB) != 0) return fail_to("use", path);
  // Without the room, a full tmpfs would kill the process at its first commit.
  errno = posix_fallocate(file.get(), 0, sizeof(HostPage));
  if (errno != 0) return fail_to("use", path);
  void* page = mmap(nullptr, sizeof(HostPage), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (page == MAP_FAILED) return fail_to("map", path);
  return std::shared_ptr<HostPage>(static_cast<HostPage*>(page),
                                   [](HostPage* mapped) { munmap(mapped, sizeof(HostPage)); });
}

}  // namespace

Result<std::shared_ptr<HostPage>> map_host_page(const NodeConfig& coordinator) {
  const fs::path path = folder_of_pages();
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return fail_to("make", path);
  return open_own_folder(path)
      .and_then([&](const Descriptor& folder) { return map_file(folder, path / page_name_of(coordinator)); })
      .or_else([&](const Error& /*error*/) { remove_host_page(coordinator); });
}

void remove_host_page(const NodeConfig& coordinator) {
  if (const Result<Descriptor> folder = open_own_folder(folder_of_pages()))
    unlinkat(folder->get(), page_name_of(coordinator).c_str(), 0);
}

}  // namespace moehub
