#pragma once

// Blocking file access. Every error names the path and the cause.

#include <array>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace moehub {

// "cannot VERB PATH: " and what errno says.
tl::unexpected<Error> fail_to(std::string_view verb, const std::filesystem::path& path);

// Known not to be there. A broken link, or a name that cannot be looked up, is not.
bool is_absent(const std::filesystem::path& path);

Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes = size_t{64} << 20);

// Whether read_file() gave this, so that the same file may do better at the next try.
inline bool is_failure_to_read(const Error& error) { return error.message.starts_with("cannot read "); }

// Fills `out` from `offset`, or fails.
Result<> read_file_range(const std::filesystem::path& path, uint64_t offset, std::span<uint8_t> out);

// Readers, and a restart after a power loss, see the old contents or the new, never a mixture. Once it
// has returned, they see the new.
Result<> write_file_atomically(const std::filesystem::path& path, std::string_view contents, int mode = 0644);

// The same for a file that operators edit and the service reads. If it exists, it keeps its owner, group and
// permissions. A link is followed.
Result<> rewrite_file(const std::filesystem::path& path, std::string_view contents, int mode = 0644);

// Without the byte order mark that some editors put first.
inline std::string_view without_bom(std::string_view text) {
  return text.starts_with("\xEF\xBB\xBF") ? text.substr(3) : text;
}

// Differs whenever the file has been edited or replaced. All zeros if there is no file.
using FileVersion = std::array<int64_t, 4>;
FileVersion file_version(const std::filesystem::path& path);

// To the hard limit.
void raise_descriptor_limit();

}  // namespace moehub
