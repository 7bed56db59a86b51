#pragma once

// The keys file: TOML, one table for each user, holding the SHA-256 of the user's key and never the key.
// It also lists the names and keys that have been revoked, and those that it has issued, so that deleting a
// table by hand revokes its key too. Changes replace it atomically, and keep its owner and group.

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/result.h"

namespace moehub {

// The key of this name owns the streams that were begun while the cluster had no keys.
constexpr std::string_view kKeylessName = "(keyless)";

// Limits hold for the whole cluster; 0 is no limit.
struct KeyHolder {
  std::string name;
  bool admin = false;
  uint32_t max_streams = 0;  // open at once
  uint32_t requests_per_minute = 0;
  bool monitor = false;    // may see what every key has used
  bool flex_only = false;  // all its requests are flex, whatever they say
  std::string team;        // as in Request

  // Follows from the name, so that a user whose key is replaced keeps their streams.
  OwnerId owner() const;
  bool sees_all_usage() const { return admin || monitor; }
  const char* role() const { return admin ? "admin" : monitor ? "monitor" : "user"; }
  bool operator==(const KeyHolder&) const = default;
};

// The fields of a key's table that `moehub key set` changes.
constexpr std::array kKeyTerms{"admin", "monitor", "max_streams", "requests_per_minute", "flex_only", "team"};

struct KeyChange {
  std::optional<bool> admin;
  std::optional<bool> monitor;
  std::optional<uint32_t> max_streams;
  std::optional<uint32_t> requests_per_minute;
  std::optional<bool> flex_only;
  std::optional<std::string> team;

  KeyHolder applied_to(KeyHolder holder) const;
};

// What commands have done to a key, by which the cluster tells a copy of the file that is out of date. Keys
// of releases up to 0.9.0 have none.
struct KeyHistory {
  bool new_user = false;                          // it was made for a name that no key has had
  std::array<Micros, kKeyTerms.size()> set_at{};  // 0 for a term that no command has set
  // Checksums of each stamp and the value that was set with it; 0 from releases up to 0.12.0.
  std::array<uint32_t, kKeyTerms.size()> seals{};

  bool operator==(const KeyHistory&) const = default;
};

struct KeyEntry {
  KeyHolder holder;
  std::string sha256;  // in hexadecimal
  KeyHistory history;
  bool is_mistyped = false;  // its name was issued with another hash

  // As facts hold them, in the order of kKeyTerms. A role's is 1 if the key lacks it.
  std::array<uint64_t, kKeyTerms.size()> term_values() const;
  // What the term's seal is if a command gave it that value.
  uint32_t seal_for(size_t term, uint64_t value) const;
};

// A revoked key is known by the first 64 bits of its hash.
using ShortHashes = std::set<uint64_t>;

struct KeysFile {
  std::vector<KeyEntry> entries;
  std::set<std::string> revoked;  // names
  ShortHashes revoked_hashes;     // never of an entry
  // Of those, the keys and names whose table is not wholly gone, but commented out or mistyped.
  ShortHashes set_aside;
  std::set<std::string> names_set_aside;
  bool unused = false;  // it was made with no cluster running, and no command has reached one since

  KeyEntry* find(std::string_view name);
};

std::string hash_key(std::string_view key);
uint64_t short_hash(std::string_view sha256);
// The `param` of a refusal that the following key would not have got.
constexpr const char* kSecretIsNeeded = "cluster_secret";
// What commands show to coordinators in place of an admin's key. It opens only the routes for outages.
std::string operators_key_of(const std::string& cluster_secret);

Result<KeysFile> read_keys_file(const std::filesystem::path& file);
Result<std::vector<KeyEntry>> read_keys(const std::filesystem::path& file);

// What a file with a mistake still says: each table that is right by itself, and those of `earlier` whose
// hash is in a table that is not. So a key that has been taken out is never among them.
std::vector<KeyEntry> salvage_keys(std::string_view text, const std::vector<KeyEntry>& earlier);

// Makes a key for a name that has none, creating the file if need be. The returned key cannot be had again. A
// revoked name is refused unless it is for the `same_user`, since the key gets that name's streams.
Result<std::string> add_key(const std::filesystem::path& file, const KeyHolder& holder,
                            bool same_user = false);

Result<> refuse_former_name(std::string_view name);

// Leaves the key as it is. Returns the change's stamp, which is `wall` unless the file has a later one.
Result<Micros> change_key(const std::filesystem::path& file, std::string_view name, const KeyChange& change,
                          Micros wall);

// Does nothing to a name that is revoked already.
Result<> revoke_key(const std::filesystem::path& file, std::string_view name);

Result<> note_in_use(const std::filesystem::path& file);

}  // namespace moehub
