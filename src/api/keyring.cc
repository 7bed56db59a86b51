#include "api/keyring.h"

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
  return fmt::format("key={:?} role={} max_streams={} requests_per_minute={}", holder.name, holder.role(),
                     holder.max_streams, holder.requests_per_minute);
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
    keyring->admit(keys.entries, 0);
    keyring->revocations_.set_own(keys.revoked_hashes);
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
  if (found != by_hash_.end() && !found->second->revoked()) return found->second;
  if (stale_ && by_hash_.empty()) return refuse(503, "unavailable", kKeysUnusable);
  if (unlisted_.contains(hash)) return refuse(503, "unavailable", "this node's keys file is being changed");
  if (found != by_hash_.end()) {
    log_refused_key(found->second->holder().name, "revoked");
    return refuse(
        401, "invalid_api_key",
        "this key is in this node's keys file, but another coordinator's copy has revoked it; if that "
        "was undone, start that coordinator or restart this node");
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
  for (const auto& [hash, caller] : by_hash_) owners.push_back(caller->owner());
  return owners;
}

void Keyring::refresh() {
  if (keyless()) return;
  const std::lock_guard lock(mutex_);
  catch_up();
}

void Keyring::catch_up() {
  const Micros now = SystemClock().now();
  const bool loads = file_version(file_) != loaded_ || now >= read_again_at_;
  if (loads) load(now);
  const std::optional<ShortHashes> news = revocations_.take_news();
  if (news) revoked_elsewhere_ = *news;
  if (loads || news) apply_others_revocations();
}

bool Keyring::unusable() {
  refresh();
  const std::lock_guard lock(mutex_);
  return stale_ && by_hash_.empty();
}

void Keyring::load(Micros now) {
  loaded_ = file_version(file_);
  Result<KeysFile> keys = read_keys_file(file_);
  const std::string mistake = keys ? "" : keys.error().message;
  if (std::exchange(mistake_, mistake) != mistake && !keys)
    spdlog::error("only the keys that can still be read in the keys file work: {}", mistake);
  stale_ = !keys;
  if (stale_) {
    std::vector<KeyEntry> earlier;
    earlier.reserve(by_hash_.size() + unlisted_.size());
    for (const auto& [hash, caller] : by_hash_) earlier.push_back({caller->holder(), hash});
    for (const auto& [hash, unlisted] : unlisted_) earlier.push_back({unlisted.caller->holder(), hash});
    keys = KeysFile{salvage_keys(read_file(file_).value_or(""), earlier)};
  } else {
    revocations_.set_own(keys->revoked_hashes);
  }
  log_changes(keys->entries);
  admit(keys->entries, now);
  revoke_unlisted(now);
  read_again_at_ = stale_ ? now + kSecondLook : kNever;
  for (const auto& [hash, unlisted] : unlisted_) read_again_at_ = std::min(read_again_at_, unlisted.until);
}

void Keyring::admit(const std::vector<KeyEntry>& entries, Micros now) {
  for (auto& [hash, caller] : std::exchange(by_hash_, {}))
    unlisted_[hash] = {std::move(caller), now + kSecondLook};
  for (const auto& [holder, hash] : entries) {
    if (by_hash_.contains(hash)) continue;
    names_[holder.owner()] = holder.name;
    const auto known = unlisted_.extract(hash);
    if (known && known.mapped().caller->owner() == holder.owner()) {
      Caller& caller = *(by_hash_[hash] = known.mapped().caller);
      const std::lock_guard lock(caller.mutex_);
      caller.holder_ = holder;
      continue;
    }
    if (known) known.mapped().caller->revoked_ = true;
    by_hash_[hash] = std::make_shared<Caller>(holder, holder.owner());
  }
}

void Keyring::revoke_unlisted(Micros now) {
  const ShortHashes recorded = revocations_.own();
  std::erase_if(unlisted_, [&](const auto& entry) {
    const auto& [hash, unlisted] = entry;
    if (now < unlisted.until && !recorded.contains(short_hash(hash))) return false;
    unlisted.caller->revoked_ = true;
    revoked_names_[hash] = unlisted.caller->holder().name;
    return true;
  });
}

void Keyring::apply_others_revocations() {
  for (const auto& [hash, caller] : by_hash_) {
    const bool revoked = revoked_elsewhere_.contains(short_hash(hash));
    if (caller->revoked_.exchange(revoked) || !revoked) continue;
    spdlog::warn("key={:?} is in this node's keys file, but a coordinator has revoked it",
                 caller->holder().name);
  }
}

void Keyring::log_changes(const std::vector<KeyEntry>& entries) const {
  std::map<std::string, KeyEntry> gone;
  for (const auto& [hash, caller] : by_hash_) gone[caller->holder().name] = {caller->holder(), hash};
  for (const auto& [holder, hash] : entries) {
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
