#pragma once

// A coordinator notes in its folder which keys file it reads, since a cluster file may be only a copy.

#include <filesystem>

#include "base/files.h"

namespace moehub {

constexpr const char* kKeysFileNote = "keys-file-path";

inline bool reads_keys_file(const std::filesystem::path& data_dir, const std::filesystem::path& keys_file) {
  std::error_code missing;
  return std::filesystem::equivalent(read_file(data_dir / kKeysFileNote).value_or(""), keys_file, missing);
}

inline Result<> note_keys_file(const std::filesystem::path& data_dir,
                               const std::filesystem::path& keys_file) {
  if (keys_file.empty() || reads_keys_file(data_dir, keys_file)) return {};
  return write_file_atomically(data_dir / kKeysFileNote, std::filesystem::absolute(keys_file).string(), 0600);
}

}  // namespace moehub
