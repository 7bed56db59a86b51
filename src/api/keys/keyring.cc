#include "api/keys/keyring.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace moehub {
namespace {

// Beyond one for each slot, since a look at a finished stream notes its ending too.
constexpr size_t kSpareEndings = 32;
constexpr uint32_t kRefusalsLoggedASecond = 10;
// Enough of an unknown key's hash to tell one client from another, and to find it in a keys file.
constexpr size_t kLoggedHashDigits = 8;
// Longer than it takes to save a file in place.
constexpr Micros kSecondLook = 300 * kMillisecond;

std::string terms_of(const KeyHolder& holder) {
  return fmt::format("key={:?} role={} max_streams={} requests_per_minute={}{}{}", holder.name, holder.role(),
                     holder.max_streams, holder.requests_per_minute,
                     holder.flex_only ? " flex_only=true" : "",
                     holder.team.empty() ? "" : " team=" + holder.team);
}

}  // namespace

void log_refused_key(std::string_view who, std::string_view code) {
  static std::mutex mutex;
  static int64_t second = 0;
  static uint32_t logged = 0;
  static uint64_t left_out = 0;
  const std::lock_guard lock(mutex);
  const int64_t now = SystemClock().now() / kSecond;
  if (std::exchange(second, now) != now) logged = 0;
  if (++logged > kRefusalsLoggedASecond) {
    ++left_out;
    return;
  }
  if (left_out > 0) spdlog::warn("{} more refusals of keys were not logged", std::exchange(left_out, 0));
  spdlog::warn("refused key={:?} reason={}", who, code);
}

KeyHolder Caller::holder() const {
  const std::lock_guard lock(mutex_);
  return holder_;
}

void Caller::note_ended(const StreamId& stream) {
  const std::lock_guard lock(mutex_);
  if (holder_.max_streams == 0 || std::ranges::count(ended_, stream) > 0) return;
  if (ended_.size() >= holder_.max_streams + kSpareEndings) ended_.erase(ended_.begin());
  ended_.push_back(stream);
}

void Caller::note_begun(const StreamId& stream) {
  const std::lock_guard lock(mutex_);
  std::erase(ended_, stream);
}

std::vector<StreamId> Caller::lately_ended() const {
  const std::lock_guard lock(mutex_);
  return ended_;
}

Result<std::unique_ptr<Keyring>> Keyring::open(const std::filesystem::path& file) {
  auto keyring = std::make_unique<Keyring>();
  keyring->file_ = file;
  if (keyring->keyless()) {
    keyring->everyone_ = std::make_shared<Caller>(KeyHolder{.admin = true}, 0);
    keyring->names_[0] = "(no key)";
    return keyring;
  }
  keyring->loaded_ = file_version(file);
  return read_keys_file(file).map([&](const KeysFile& keys) {
    keyring->take_in(keys, /*is_unchanged=*/false, SystemClock().now());
    return std::move(keyring);
  });
}

// Looking up a hash, not the key, leaves nothing to learn from timing.
ApiResult<std::shared_ptr<Caller>> Keyring::identify(std::string_view key) {
  if (keyless()) return everyone_;
  const std::string hash = hash_key(key);
  const std::lock_guard lock(mutex_);
  catch_up();
  const auto found = by_hash_.find(hash);
  if (found != by_hash_.end() && !found->second.caller->revoked()) return found->second.caller;
  if (stale_ && by_hash_.empty()) return refuse(503, "unavailable", kKeysUnusable);
  if (unlisted_.contains(hash)) return refuse(503, "unavailable", "this node's keys file is being changed");
  if (found != by_hash_.end()) {
    const bool is_revoked = facts_.find(KeyTopic::kRevoked, short_hash(hash)).has_value();
    log_refused_key(found->second.entry.holder.name, is_revoked ? "revoked" : "former_name");
    return refuse(401, "invalid_api_key",
                  is_revoked
                      ? "this key is in this node's keys file, but it has been revoked at another coordinator"
                      : "this key's name has belonged to another key, whose streams it would read; ask for "
                        "a key with another name, or for one made with --same-user");
  }
  if (const auto revoked = revoked_names_.find(hash); revoked != revoked_names_.end()) {
    log_refused_key(revoked->second, "revoked");
  } else if (key.empty()) {
    log_refused_key("", "missing");
  } else {
    log_refused_key("sha256:" + hash.substr(0, kLoggedHashDigits), "unknown");
  }
  return refuse(401, "invalid_api_key", "send a valid API key as `Authorization: Bearer KEY`");
}

std::optional<std::string> Keyring::name_of(OwnerId owner) {
  const std::lock_guard lock(mutex_);
  const auto found = names_.find(owner);
  return found == names_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<OwnerId> Keyring::owners() {
  if (keyless()) return {everyone_->owner()};
  const std::lock_guard lock(mutex_);
  std::vector<OwnerId> owners;
  owners.reserve(by_hash_.size());
  for (const auto& [hash, listed] : by_hash_) owners.push_back(listed.caller->owner());
  return owners;
}

ShortHashes Keyring::working_keys_of(OwnerId owner) {
  refresh();
  const std::lock_guard lock(mutex_);
  ShortHashes working;
  for (const auto& [hash, listed] : by_hash_) {
    if (listed.caller->owner() == owner && !listed.caller->revoked()) working.insert(short_hash(hash));
  }
  return working;
}

void Keyring::refresh() {
  if (keyless()) return;
  const std::lock_guard lock(mutex_);
  catch_up();
}

void Keyring::catch_up() {
  const Micros now = SystemClock().now();
  if (file_version(file_) != loaded_ || now >= read_again_at_) load(now);
  const Micros complete_at = facts_.complete_at;
  if (has_unclaimed_names_ && complete_at != 0) claim_names();
  if (const uint64_t version = facts_.version(); std::exchange(facts_applied_, version) != version)
    apply_facts();
  applied_as_of_ = complete_at;
}

bool Keyring::unusable() {
  refresh();
  const std::lock_guard lock(mutex_);
  return stale_ && by_hash_.empty();
}

void Keyring::load(Micros now) {
  const FileVersion before = std::exchange(loaded_, file_version(file_));
  Result<KeysFile> keys = read_keys_file(file_);
  const bool is_unchanged = before == loaded_ && loaded_ == file_version(file_);
  const std::string mistake = keys ? "" : keys.error().message;
  if (std::exchange(mistake_, mistake) != mistake && !keys)
    spdlog::error("only the keys that can still be read in the keys file work: {}", mistake);
  stale_ = !keys;
  if (stale_) {
    std::vector<KeyEntry> earlier;
    earlier.reserve(by_hash_.size() + unlisted_.size());
    for (const auto& [hash, listed] : by_hash_) earlier.push_back(listed.entry);
    for (const auto& [hash, unlisted] : unlisted_) earlier.push_back(unlisted.entry);
    keys = KeysFile{salvage_keys(read_file(file_).value_or(""), earlier)};
  }
  log_changes(keys->entries);
  take_in(*keys, is_unchanged, now);
}

// Facts are for good, so they are taken only from a file that is whole and has stayed the same for a while.
void Keyring::take_in(const KeysFile& keys, bool is_unchanged, Micros now) {
  admit(keys.entries, now);
  revoke_unlisted(keys.revoked_hashes, now);
  for (const std::string& name : keys.revoked) names_[KeyHolder{name}.owner()] = name;
  if (!is_unchanged) settled_at_ = now + kSecondLook;
  const bool is_settled = !stale_ && now >= settled_at_;
  if (is_settled) facts_.merge(facts_of(keys));
  read_again_at_ = is_settled ? kNever : stale_ ? now + kSecondLook : settled_at_;
  for (const auto& [hash, unlisted] : unlisted_) read_again_at_ = std::min(read_again_at_, unlisted.until);
  has_unclaimed_names_ = true;
  facts_applied_ = 0;
}

void Keyring::admit(const std::vector<KeyEntry>& entries, Micros now) {
  for (auto& [hash, listed] : std::exchange(by_hash_, {}))
    unlisted_[hash] = {std::move(listed), now + kSecondLook};
  for (const KeyEntry& entry : entries) {
    if (by_hash_.contains(entry.sha256)) continue;
    const OwnerId owner = entry.holder.owner();
    names_[owner] = entry.holder.name;
    const auto known = unlisted_.extract(entry.sha256);
    const bool is_the_same = known && known.mapped().caller->owner() == owner;
    if (known && !is_the_same) known.mapped().caller->revoked_ = true;
    by_hash_[entry.sha256] = {
        entry, is_the_same ? known.mapped().caller : std::make_shared<Caller>(entry.holder, owner)};
  }
}

void Keyring::revoke_unlisted(const ShortHashes& recorded, Micros now) {
  std::erase_if(unlisted_, [&](const auto& entry) {
    const auto& [hash, unlisted] = entry;
    if (now < unlisted.until && !recorded.contains(short_hash(hash))) return false;
    unlisted.caller->revoked_ = true;
    revoked_names_[hash] = unlisted.entry.holder.name;
    return true;
  });
}

// Before any of these keys is let in, so that no stream has an owner whose name is free.
void Keyring::claim_names() {
  has_unclaimed_names_ = false;
  std::vector<KeyFact> claims;
  for (const auto& [hash, listed] : by_hash_) {
    if (!listed.entry.is_mistyped && !facts_.find(KeyTopic::kFirstKey, listed.caller->owner()))
      claims.push_back(claim_of_name(listed.entry, SystemClock().wall()));
  }
  facts_.merge(claims);
}

void Keyring::apply_facts() {
  for (const auto& [hash, listed] : by_hash_) {
    Caller& caller = *listed.caller;
    const bool revoked = facts_.find(KeyTopic::kRevoked, short_hash(hash)).has_value();
    const bool refused = revoked || takes_anothers_name(listed.entry, facts_);
    if (!caller.revoked_.exchange(refused) && refused) {
      spdlog::warn("key={:?} is in this node's keys file, but {}", listed.entry.holder.name,
                   revoked ? "a coordinator has revoked it" : "another key has had that name");
    }
    const KeyHolder terms = terms_in_force(listed.entry, facts_);
    const std::lock_guard lock(caller.mutex_);
    if (std::exchange(caller.holder_, terms) != terms && terms != listed.entry.holder)
      spdlog::warn("this node's keys file is overruled by `moehub key set`: {}", terms_of(terms));
  }
}

void Keyring::log_changes(const std::vector<KeyEntry>& entries) const {
  std::map<std::string, KeyEntry> gone;
  for (const auto& [hash, listed] : by_hash_) gone[listed.entry.holder.name] = listed.entry;
  for (const auto& [holder, hash, history, is_mistyped] : entries) {
    const auto before = gone.extract(holder.name);
    if (!before) {
      spdlog::info("added {}", terms_of(holder));
    } else if (before.mapped().sha256 != hash) {
      spdlog::info("replaced {}", terms_of(holder));
    } else if (before.mapped().holder != holder) {
      spdlog::info("changed {}", terms_of(holder));
    }
  }
  for (const auto& [name, entry] : gone) spdlog::info("revoked key={:?}", name);
}

}  // namespace moehub
