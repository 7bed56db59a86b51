#include "base/files.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <functional>
#include <memory>

#include <fmt/core.h>

#include "base/descriptor.h"

namespace moehub {
namespace {

using File = std::unique_ptr<FILE, decltype([](FILE* file) { std::fclose(file); })>;

Result<> replace_file(const std::filesystem::path& path, std::string_view contents, int mode,
                      const std::function<bool(int draft)>& set_access) {
  const std::string draft = fmt::format("{}.{}.part", path.string(), gettid());
  const int descriptor = open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, mode);
  if (descriptor < 0) return fail_to("write", path);
  const File file(fdopen(descriptor, "w"));
  const bool accessible = set_access(descriptor);
  if (!accessible || !file ||
      (!contents.empty() && std::fwrite(contents.data(), contents.size(), 1, file.get()) != 1) ||
      std::fflush(file.get()) != 0 || fsync(descriptor) != 0 ||
      std::rename(draft.c_str(), path.c_str()) != 0) {
    const auto failure = fail_to(accessible ? "write" : "keep the owner and permissions of", path);
    unlink(draft.c_str());
    return failure;
  }
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  const Descriptor folder(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || fsync(folder.get()) != 0) return fail_to("sync", parent);
  return {};
}

}  // namespace

tl::unexpected<Error> fail_to(std::string_view verb, const std::filesystem::path& path) {
  return fail(fmt::format("cannot {} {}: {}", verb, path.string(), std::generic_category().message(errno)));
}

bool is_absent(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::symlink_status(path, error).type() == std::filesystem::file_type::not_found;
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes) {
  const File file(std::fopen(path.c_str(), "re"));
  if (!file) return fail_to("read", path);
  std::string contents;
  char block[1 << 16];
  while (!std::feof(file.get())) {
    contents.append(block, std::fread(block, 1, sizeof block, file.get()));
    if (std::ferror(file.get())) return fail_to("read", path);
    if (contents.size() > max_bytes)
      return fail(fmt::format("{} is larger than {} bytes", path.string(), max_bytes));
  }
  return contents;
}

Result<> read_file_range(const std::filesystem::path& path, uint64_t offset, std::span<uint8_t> out) {
  const File file(std::fopen(path.c_str(), "re"));
  if (!file || fseeko(file.get(), offset, SEEK_SET) != 0) return fail_to("read", path);
  if (out.empty() || std::fread(out.data(), out.size(), 1, file.get()) == 1) return {};
  if (std::ferror(file.get())) return fail_to("read", path);
  return fail(fmt::format("{} is cut short: it ends before byte {}", path.string(), offset + out.size()));
}

Result<> write_file_atomically(const std::filesystem::path& path, std::string_view contents, int mode) {
  return replace_file(path, contents, mode, [](int /*draft*/) { return true; });
}

Result<> rewrite_file(const std::filesystem::path& path, std::string_view contents, int mode) {
  struct stat old{};
  if (stat(path.c_str(), &old) != 0) return write_file_atomically(path, contents, mode);
  constexpr const char* kAccessList = "system.posix_acl_access";
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t list_size = getxattr(path.c_str(), kAccessList, list.data(), list.size());
  return replace_file(std::filesystem::canonical(path), contents, S_IRUSR | S_IWUSR, [&](int draft) {
    return fchown(draft, old.st_uid, old.st_gid) == 0 &&
           (list_size <= 0 || fsetxattr(draft, kAccessList, list.data(), list_size, 0) == 0) &&
           fchmod(draft, old.st_mode & ACCESSPERMS) == 0;
  });
}

FileVersion file_version(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return {};
  return {static_cast<int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace moehub
