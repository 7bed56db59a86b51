#pragma once

// The keys file: TOML, one table for each user, holding the SHA-256 of the user's key and never the key.
// Changes replace the file atomically and leave it readable only by its owner.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace moehub {

// Limits apply on each coordinator separately; 0 is no limit.
struct KeyHolder {
  std::string name;
  bool admin = false;
  uint32_t max_streams = 0;  // open at once
  uint32_t requests_per_minute = 0;
  bool monitor = false;  // may see what every key has used

  // Follows from the name, so that a user whose key is replaced keeps their streams. Never 0.
  OwnerId owner() const;
  bool sees_all_usage() const { return admin || monitor; }
  const char* role() const { return admin ? "admin" : monitor ? "monitor" : "user"; }
  bool operator==(const KeyHolder&) const = default;
};

struct KeyEntry {
  KeyHolder holder;
  std::string sha256;  // in hexadecimal
};

std::string hash_key(std::string_view key);

Result<std::vector<KeyEntry>> read_keys(const std::filesystem::path& file);

// Makes a key for a new name, creating the file if need be. The returned key cannot be had again.
Result<std::string> add_key(const std::filesystem::path& file, const KeyHolder& holder);

// Changes a user's role or limits, and leaves the key as it is.
Result<> change_key(const std::filesystem::path& file, std::string_view name,
                    const std::function<void(KeyHolder&)>& change);

Result<> revoke_key(const std::filesystem::path& file, std::string_view name);

}  // namespace moehub
