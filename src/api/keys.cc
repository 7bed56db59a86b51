#include "api/keys.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>
#include <sstream>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>

#include "base/descriptor.h"
#include "base/files.h"
#include "base/secrets.h"
#include "base/toml.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kKeysFileVersion = 1;
constexpr size_t kMaxNameBytes = 64;
constexpr size_t kHashDigits = 2 * SHA256_DIGEST_LENGTH;

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '_' || c == '-' || c == '@';
  });
}

Result<KeyEntry> read_entry(const fs::path& file, std::string_view name, const toml::node& node) {
  const auto mistake = [&](const toml::node& where, std::string_view what) {
    return fail(fmt::format("{}:{}: keys.{}: {}", file.string(), where.source().begin.line, name, what));
  };
  if (!node.is_table()) return mistake(node, "must be a table");
  KeyEntry entry{.holder = {.name = std::string(name)}};
  for (const auto& [field, value] : *node.as_table()) {
    const auto count = value.is_integer() ? value.value<uint32_t>() : std::nullopt;
    if (field == "sha256" && value.is_string()) {
      entry.sha256 = value.as_string()->get();
    } else if (field == "admin" && value.is_boolean()) {
      entry.holder.admin = value.as_boolean()->get();
    } else if (field == "monitor" && value.is_boolean()) {
      entry.holder.monitor = value.as_boolean()->get();
    } else if (field == "max_streams" && count) {
      entry.holder.max_streams = *count;
    } else if (field == "requests_per_minute" && count) {
      entry.holder.requests_per_minute = *count;
    } else {
      return mistake(value, fmt::format("{} is unknown or has the wrong type", field.str()));
    }
  }
  if (entry.sha256.size() != kHashDigits ||
      entry.sha256.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return mistake(node, "sha256 must be 64 lower-case hexadecimal digits");
  }
  return entry;
}

std::string render(const std::vector<KeyEntry>& entries) {
  toml::table keys;
  for (const auto& [holder, sha256] : entries) {
    keys.insert(holder.name, toml::table{{"sha256", sha256},
                                         {"admin", holder.admin},
                                         {"max_streams", holder.max_streams},
                                         {"requests_per_minute", holder.requests_per_minute}});
    // Only where set, since 0.6.0 refuses a file with this field.
    if (holder.monitor) keys[holder.name].as_table()->insert("monitor", true);
  }
  std::ostringstream text;
  text << toml::table{{"version", kKeysFileVersion}, {"keys", keys}} << '\n';
  return text.str();
}

// When root edits the file, the service's user must still be able to read it.
Result<> replace_file(const fs::path& file, const std::string& text) {
  struct stat old{};
  const bool anothers = stat(file.c_str(), &old) == 0 && old.st_uid != geteuid();
  return write_file_atomically(file, text, 0600).and_then([&]() -> Result<> {
    if (anothers && chown(file.c_str(), old.st_uid, old.st_gid) != 0) return fail_to("hand back", file);
    return {};
  });
}

// The folder is locked throughout, so that two commands at once lose neither's change.
Result<> edit_keys(const fs::path& named, const std::function<Result<>(std::vector<KeyEntry>&)>& edit) {
  const fs::path file = fs::weakly_canonical(fs::absolute(named));
  const Descriptor folder(open(file.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || flock(folder.get(), LOCK_EX) != 0) return fail_to("open", file.parent_path());
  auto entries = fs::exists(file) ? read_keys(file) : std::vector<KeyEntry>{};
  if (!entries) return tl::unexpected(entries.error());
  return edit(*entries)
      .and_then([&] { return replace_file(file, render(*entries)); })
      .and_then([&]() -> Result<> {
        // Otherwise a power loss could bring back the old file, and with it a revoked key.
        if (fsync(folder.get()) != 0) return fail_to("sync", file.parent_path());
        return {};
      });
}

Result<> no_such_key(const fs::path& file, std::string_view name) {
  return fail(fmt::format("{} has no key named {}", file.string(), name));
}

std::array<uint8_t, SHA256_DIGEST_LENGTH> sha256_of(std::string_view text) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(text.data()), text.size(), digest.data());
  return digest;
}

}  // namespace

OwnerId KeyHolder::owner() const {
  OwnerId id = 0;
  std::memcpy(&id, sha256_of(name).data(), sizeof id);
  return id | 1;
}

std::string hash_key(std::string_view key) { return fmt::format("{:02x}", fmt::join(sha256_of(key), "")); }

Result<std::vector<KeyEntry>> read_keys(const fs::path& file) {
  const Result<std::string> text = read_file(file);
  if (!text) return tl::unexpected(text.error());
  toml::table root;
  try {
    root = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return fail(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
  if (root["version"].value<int64_t>() != kKeysFileVersion) {
    return fail(fmt::format("{}: a keys file must have version = {}", file.string(), kKeysFileVersion));
  }
  std::vector<KeyEntry> entries;
  if (const toml::table* keys = root["keys"].as_table()) {
    for (const auto& [name, node] : *keys) {
      auto entry = read_entry(file, name.str(), node);
      if (!entry) return tl::unexpected(entry.error());
      entries.push_back(std::move(*entry));
    }
  }
  return entries;
}

Result<std::string> add_key(const fs::path& file, const KeyHolder& holder) {
  if (!is_valid_name(holder.name)) {
    return fail(fmt::format("a key's name is 1 to {} letters, digits or any of . _ - @", kMaxNameBytes));
  }
  std::string key = "mh-" + secret_hex(24);
  return edit_keys(file,
                   [&](std::vector<KeyEntry>& entries) -> Result<> {
                     for (const KeyEntry& entry : entries) {
                       if (entry.holder.name != holder.name) continue;
                       return fail(fmt::format(
                           "{} already has a key; revoke it first, or change it with `moehub key set`",
                           holder.name));
                     }
                     entries.push_back({holder, hash_key(key)});
                     return {};
                   })
      .map([&] { return key; });
}

Result<> change_key(const fs::path& file, std::string_view name,
                    const std::function<void(KeyHolder&)>& change) {
  return edit_keys(file, [&](std::vector<KeyEntry>& entries) -> Result<> {
    const auto found =
        std::ranges::find(entries, name, [](const KeyEntry& entry) { return entry.holder.name; });
    if (found == entries.end()) return no_such_key(file, name);
    change(found->holder);
    return {};
  });
}

Result<> revoke_key(const fs::path& file, std::string_view name) {
  return edit_keys(file, [&](std::vector<KeyEntry>& entries) -> Result<> {
    if (std::erase_if(entries, [&](const KeyEntry& entry) { return entry.holder.name == name; }) > 0)
      return {};
    return no_such_key(file, name);
  });
}

}  // namespace moehub
