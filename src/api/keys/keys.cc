#include "api/keys/keys.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <functional>
#include <map>
#include <set>
#include <sstream>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/sha.h>
#include <xxhash.h>

#include "base/edit_lock.h"
#include "base/files.h"
#include "base/secrets.h"
#include "base/toml.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kKeysFileVersion = 1;
constexpr size_t kMaxNameBytes = 64;
constexpr size_t kHashDigits = 2 * SHA256_DIGEST_LENGTH;
constexpr size_t kShortHashDigits = 16;
constexpr const char* kHexDigits = "0123456789abcdef";

bool is_valid_name(std::string_view name) {
  if (name == kKeylessName) return true;
  return !name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, [](unsigned char c) {
    return std::isalnum(c) || c == '.' || c == '_' || c == '-' || c == '@';
  });
}

Result<> check_team(std::string_view team) {
  if (team.empty() || is_valid_name(team)) return {};
  return fail(fmt::format("a team's name is up to {} letters, digits or any of . _ - @", kMaxNameBytes));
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
    } else if (field == "flex_only" && value.is_boolean()) {
      entry.holder.flex_only = value.as_boolean()->get();
    } else if (field == "team" && value.is_string()) {
      entry.holder.team = value.as_string()->get();
      if (const Result<> valid = check_team(entry.holder.team); !valid)
        return mistake(value, valid.error().message);
    } else {
      return mistake(value, fmt::format("{} is unknown or has the wrong type", field.str()));
    }
  }
  if (entry.sha256.size() != kHashDigits || entry.sha256.find_first_not_of(kHexDigits) != std::string::npos) {
    return mistake(node, "sha256 must be 64 lower-case hexadecimal digits");
  }
  return entry;
}

std::string short_text(std::string_view sha256) { return std::string(sha256.substr(0, kShortHashDigits)); }

bool has_whole_hash(std::string_view text, std::string_view digits) {
  for (size_t at = text.find(digits); at != std::string::npos; at = text.find(digits, at + 1)) {
    if (text.substr(at).find_first_not_of(kHexDigits) >= kHashDigits) return true;
  }
  return false;
}

std::string name_of_seal(size_t term) { return fmt::format("{}_seal", kKeyTerms[term]); }

KeyHistory read_history(toml::node_view<const toml::node> table) {
  KeyHistory history{.new_user = table["new_user"].value_or(false)};
  for (size_t term = 0; term < kKeyTerms.size(); ++term) {
    history.set_at[term] = std::max<Micros>(table[kKeyTerms[term]].value_or(Micros{0}), 0);
    history.seals[term] = table[name_of_seal(term)].value_or(uint32_t{0});
  }
  return history;
}

toml::table history_table(const KeyHistory& history) {
  toml::table table;
  if (history.new_user) table.insert("new_user", true);
  for (size_t term = 0; term < kKeyTerms.size(); ++term) {
    if (history.set_at[term] != 0) table.insert(kKeyTerms[term], history.set_at[term]);
    if (history.seals[term] != 0) table.insert(name_of_seal(term), history.seals[term]);
  }
  return table;
}

void stamp_terms(KeyEntry& entry, const std::array<bool, kKeyTerms.size()>& named, Micros wall) {
  for (size_t term = 0; term < named.size(); ++term) {
    if (!named[term]) continue;
    entry.history.set_at[term] = wall;
    entry.history.seals[term] = entry.seal_for(term, entry.term_values()[term]);
  }
}

// A key counts as deleted only if neither its name nor its hash is left, which no single slip brings about.
void compare_with_issued(KeysFile& parsed, KeyEntry* named, const std::string& name,
                         const std::string& digits, std::string_view text) {
  const uint64_t hash = short_hash(digits);
  if (named != nullptr && short_hash(named->sha256) == hash) return;
  // A history is filed under the hash, and so bears it out.
  if (named != nullptr) named->is_mistyped |= named->history == KeyHistory();
  const bool is_set_aside =
      !parsed.revoked_hashes.contains(hash) && (named != nullptr || has_whole_hash(text, digits));
  if (parsed.revoked.insert(name).second && is_set_aside) parsed.names_set_aside.insert(name);
  parsed.revoked_hashes.insert(hash);
  if (is_set_aside) parsed.set_aside.insert(hash);
}

// Under another name, a key would have that name's streams.
void drop_misnamed(std::vector<KeyEntry>& entries, const toml::table& issued) {
  std::set<std::string> hashes;
  for (const auto& [name, hash] : issued) hashes.insert(hash.value_or(std::string()));
  std::erase_if(entries, [&](const KeyEntry& entry) {
    const std::string hash = short_text(entry.sha256);
    return hashes.contains(hash) && issued[entry.holder.name].value<std::string>() != hash;
  });
}

Result<KeysFile> parse_keys(const fs::path& file, std::string_view text) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail(fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
  if (root["version"].value<int64_t>() != kKeysFileVersion) {
    return fail(fmt::format("{}: a keys file must have version = {}", file.string(), kKeysFileVersion));
  }
  if (root.contains("key") || (root.contains("keys") && !root["keys"].is_table()))
    return fail(fmt::format("{}: each key must be a table, [keys.NAME]", file.string()));
  KeysFile parsed{.unused = root["unused"].value_or(false)};
  if (const toml::table* keys = root["keys"].as_table()) {
    for (const auto& [name, node] : *keys) {
      auto entry = read_entry(file, name.str(), node);
      if (!entry) return tl::unexpected(entry.error());
      entry->history = read_history(std::as_const(root)["history"][short_text(entry->sha256)]);
      parsed.entries.push_back(std::move(*entry));
    }
  }
  if (const toml::array* revoked = root["revoked"].as_array()) {
    for (const toml::node& name : *revoked) parsed.revoked.insert(name.value_or(std::string()));
  }
  if (const toml::array* hashes = root["revoked_hashes"].as_array()) {
    for (const toml::node& hash : *hashes)
      parsed.revoked_hashes.insert(short_hash(hash.value_or(std::string())));
  }
  if (const toml::table* issued = root["issued"].as_table()) {
    drop_misnamed(parsed.entries, *issued);
    std::map<std::string_view, KeyEntry*> by_name;
    for (KeyEntry& entry : parsed.entries) by_name[entry.holder.name] = &entry;
    for (const auto& [name, hash] : *issued) {
      if (!hash.is_string()) {
        return fail(fmt::format("{}:{}: {} belongs in a key's table, not in [issued]", file.string(),
                                hash.source().begin.line, name.str()));
      }
      compare_with_issued(parsed, by_name[name.str()], std::string(name.str()), hash.as_string()->get(),
                          text);
    }
  }
  for (const KeyEntry& entry : parsed.entries) {
    parsed.revoked.erase(entry.holder.name);
    parsed.revoked_hashes.erase(short_hash(entry.sha256));
  }
  return parsed;
}

// Cut before each line that opens a table, and without comments.
std::vector<std::string> tables_of(std::string_view text) {
  std::vector<std::string> tables(1);
  std::istringstream lines{std::string(text)};
  for (std::string line; std::getline(lines >> std::ws, line);) {
    if (line.starts_with('[')) tables.emplace_back();
    tables.back() += line.substr(0, line.find('#')) + '\n';
  }
  return tables;
}

std::string render(const KeysFile& file) {
  toml::table keys;
  toml::table issued;
  // Apart from the keys' own tables, in which earlier releases refuse a field that they do not know.
  toml::table histories;
  for (const auto& [holder, sha256, history, is_mistyped] : file.entries) {
    issued.insert(holder.name, short_text(sha256));
    if (history != KeyHistory()) histories.insert(short_text(sha256), history_table(history));
    keys.insert(holder.name, toml::table{{"sha256", sha256},
                                         {"admin", holder.admin},
                                         {"max_streams", holder.max_streams},
                                         {"requests_per_minute", holder.requests_per_minute}});
    // Only where set, since earlier releases refuse a file with these fields.
    if (holder.monitor) keys[holder.name].as_table()->insert("monitor", true);
    if (holder.flex_only) keys[holder.name].as_table()->insert("flex_only", true);
    if (!holder.team.empty()) keys[holder.name].as_table()->insert("team", holder.team);
  }
  toml::table root{{"version", kKeysFileVersion}, {"keys", keys}};
  if (file.unused) root.insert("unused", true);
  if (!histories.empty()) root.insert("history", std::move(histories));
  toml::array revoked;
  revoked.insert(revoked.end(), file.revoked.begin(), file.revoked.end());
  if (!revoked.empty()) root.insert("revoked", std::move(revoked));
  toml::array hashes;
  for (const uint64_t hash : file.revoked_hashes)
    hashes.push_back(fmt::format("{:0{}x}", hash, kShortHashDigits));
  if (!hashes.empty()) root.insert("revoked_hashes", std::move(hashes));
  std::ostringstream text;
  text << root << '\n';
  // Last, so that a file which is cut short revokes nothing.
  if (!issued.empty()) {
    text << "\n# A key that is listed here and has no table above counts as revoked.\n"
         << toml::table{{"issued", issued}} << '\n';
  }
  return text.str();
}

// Writing the file without such a table would revoke its key for good.
Result<> check_none_is_misnamed(const fs::path& file, KeysFile& keys) {
  const toml::table root = toml::parse(read_file(file).value_or(""));
  if (const toml::table* tables = root["keys"].as_table()) {
    for (const auto& [name, table] : *tables) {
      if (keys.find(name.str()) != nullptr) continue;
      return fail(
          fmt::format("{}: [issued] has the key of {} under another name; make the two names the same",
                      file.string(), name.str()));
    }
  }
  return {};
}

Result<> edit_keys(const fs::path& file, IfMissing missing, const std::function<Result<>(KeysFile&)>& edit) {
  const Result<Descriptor> lock = lock_for_editing(file, missing);
  if (!lock) return tl::unexpected(lock.error());
  Result<KeysFile> keys = fs::is_empty(file) ? KeysFile{.unused = true} : read_keys_file(file);
  if (!keys) return tl::unexpected(keys.error());
  return check_none_is_misnamed(file, *keys).and_then([&] { return edit(*keys); }).and_then([&] {
    return rewrite_file(file, render(*keys), 0600);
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
  if (name == kKeylessName) return 0;
  OwnerId id = 0;
  std::memcpy(&id, sha256_of(name).data(), sizeof id);
  return id | 1;
}

KeyHolder KeyChange::applied_to(KeyHolder holder) const {
  holder.admin = admin.value_or(holder.admin);
  holder.monitor = monitor.value_or(holder.monitor);
  holder.max_streams = max_streams.value_or(holder.max_streams);
  holder.requests_per_minute = requests_per_minute.value_or(holder.requests_per_minute);
  holder.flex_only = flex_only.value_or(holder.flex_only);
  holder.team = team.value_or(holder.team);
  return holder;
}

std::array<uint64_t, kKeyTerms.size()> KeyEntry::term_values() const {
  return {!holder.admin,      !holder.monitor,
          holder.max_streams, holder.requests_per_minute,
          holder.flex_only,   XXH3_64bits(holder.team.data(), holder.team.size())};
}

uint32_t KeyEntry::seal_for(size_t term, uint64_t value) const {
  const std::string sealed =
      fmt::format("{} {} {} {}", short_text(sha256), kKeyTerms[term], history.set_at[term], value);
  return static_cast<uint32_t>(XXH3_64bits(sealed.data(), sealed.size())) | 1;
}

KeyEntry* KeysFile::find(std::string_view name) {
  const auto found =
      std::ranges::find(entries, name, [](const KeyEntry& entry) { return entry.holder.name; });
  return found == entries.end() ? nullptr : &*found;
}

std::string operators_key_of(const std::string& cluster_secret) {
  return hash_key("moehub key commands\n" + cluster_secret);
}

std::string hash_key(std::string_view key) { return fmt::format("{:02x}", fmt::join(sha256_of(key), "")); }

uint64_t short_hash(std::string_view sha256) {
  uint64_t hash = 0;
  const std::string digits = short_text(sha256);
  std::from_chars(digits.data(), digits.data() + digits.size(), hash, 16);
  return hash;
}

Result<KeysFile> read_keys_file(const fs::path& file) {
  return read_file(file).and_then([&](const std::string& text) { return parse_keys(file, text); });
}

Result<std::vector<KeyEntry>> read_keys(const fs::path& file) {
  return read_keys_file(file).map([](KeysFile keys) { return std::move(keys.entries); });
}

std::vector<KeyEntry> salvage_keys(std::string_view text, const std::vector<KeyEntry>& earlier) {
  std::vector<KeyEntry> entries;
  const std::vector<std::string> tables = tables_of(text);
  const auto parse = [](const std::string& part) {
    return parse_keys({}, fmt::format("version = {}\n{}", kKeysFileVersion, part));
  };
  for (const std::string& table : tables) {
    Result<KeysFile> whole = parse(table);
    if (whole && !whole->entries.empty()) {
      const std::string header = fmt::format("[history.{}]", short_text(whole->entries.front().sha256));
      const auto history =
          std::ranges::find_if(tables, [&](const auto& one) { return one.starts_with(header); });
      if (history != tables.end()) whole = parse(table + *history).value_or(*whole);
      std::ranges::copy(whole->entries, std::back_inserter(entries));
    } else {
      std::ranges::copy_if(earlier, std::back_inserter(entries), [&](const KeyEntry& entry) {
        return table.find(entry.sha256) != std::string::npos;
      });
    }
  }
  for (const std::string& table : tables) {
    if (table.starts_with("[issued]") && parse(table))
      drop_misnamed(entries, *toml::parse(table)["issued"].as_table());
  }
  return entries;
}

Result<> refuse_former_name(std::string_view name) {
  return fail(
      fmt::format("{} had a key before, and a new one would read that key's streams. Choose another "
                  "name, or add --same-user",
                  name));
}

Result<std::string> add_key(const fs::path& file, const KeyHolder& holder, bool same_user) {
  if (!is_valid_name(holder.name)) {
    return fail(fmt::format("a key's name is 1 to {} letters, digits or any of . _ - @", kMaxNameBytes));
  }
  if (const Result<> valid = check_team(holder.team); !valid) return tl::unexpected(valid.error());
  std::string key = "mh-" + secret_hex(24);
  const auto add = [&](KeysFile& keys) -> Result<> {
    if (keys.find(holder.name) != nullptr) {
      return fail(fmt::format("{} already has a key; revoke it first, or change it with `moehub key set`",
                              holder.name));
    }
    if (keys.revoked.erase(holder.name) > 0 && !same_user) return refuse_former_name(holder.name);
    // The roles are stamped so that removing one by hand counts everywhere.
    keys.entries.push_back({holder, hash_key(key), {.new_user = !same_user}});
    stamp_terms(keys.entries.back(), {holder.admin, holder.monitor}, SystemClock().wall());
    keys.unused &= !same_user;
    return {};
  };
  return edit_keys(file, IfMissing::kCreate, add).map([&] { return key; });
}

Result<Micros> change_key(const fs::path& file, std::string_view name, const KeyChange& change, Micros wall) {
  const auto edit = [&](KeysFile& keys) -> Result<> {
    KeyEntry* entry = keys.find(name);
    if (entry == nullptr) return no_such_key(file, name);
    entry->holder = change.applied_to(entry->holder);
    if (Result<> valid = check_team(entry->holder.team); !valid) return valid;
    wall = std::max(wall, std::ranges::max(entry->history.set_at) + 1);
    const std::array<bool, kKeyTerms.size()> named{
        change.admin.has_value(),       change.monitor.has_value(),
        change.max_streams.has_value(), change.requests_per_minute.has_value(),
        change.flex_only.has_value(),   change.team.has_value()};
    stamp_terms(*entry, named, wall);
    return {};
  };
  return edit_keys(file, IfMissing::kFail, edit).map([&] { return wall; });
}

Result<> revoke_key(const fs::path& file, std::string_view name) {
  return edit_keys(file, IfMissing::kFail, [&](KeysFile& keys) -> Result<> {
    const KeyEntry* entry = keys.find(name);
    if (entry == nullptr)
      return keys.revoked.contains(std::string(name)) ? Result<>() : no_such_key(file, name);
    keys.revoked_hashes.insert(short_hash(entry->sha256));
    keys.revoked.emplace(name);
    std::erase_if(keys.entries, [&](const KeyEntry& one) { return one.holder.name == name; });
    return {};
  });
}

Result<> note_in_use(const fs::path& file) {
  if (!read_keys_file(file).value_or(KeysFile()).unused) return {};
  return edit_keys(file, IfMissing::kFail, [](KeysFile& keys) {
    keys.unused = false;
    return Result<>();
  });
}

}  // namespace moehub
