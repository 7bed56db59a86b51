#include "supply/files_in_use.h"

#include <fcntl.h>

#include <optional>

#include <xxhash.h>

namespace moehub {
namespace {

std::optional<short> lock_byte_of(const Descriptor& folder, std::string_view name, int command, short type) {
  const auto offset = static_cast<off_t>(XXH3_64bits(name.data(), name.size()) >> 2);
  struct flock byte{.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
  return fcntl(folder.get(), command, &byte) == 0 ? std::optional(byte.l_type) : std::nullopt;
}

}  // namespace

FilesInUse::FilesInUse(const std::filesystem::path& folder)
    : folder_(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}

void FilesInUse::claim(std::string_view name) const { lock_byte_of(folder_, name, F_OFD_SETLK, F_RDLCK); }

void FilesInUse::release(std::string_view name) const { lock_byte_of(folder_, name, F_OFD_SETLK, F_UNLCK); }

bool FilesInUse::is_claimed_by_another(std::string_view name) const {
  return lock_byte_of(folder_, name, F_OFD_GETLK, F_WRLCK) != F_UNLCK;
}

}  // namespace moehub
