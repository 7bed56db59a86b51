#include "api/keyring.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace moehub {

KeyHolder Caller::holder() const {
  const std::lock_guard lock(mutex_);
  return holder_;
}

ApiResult<> Caller::count_request(Micros now) {
  constexpr Micros kMinute = 60 * kSecond;
  const std::lock_guard lock(mutex_);
  if (holder_.requests_per_minute == 0) return {};
  const Micros paid_until = std::max(paid_until_, now) + kMinute / holder_.requests_per_minute;
  if (const Micros wait = paid_until - now - kMinute; wait > 0) {
    auto refusal = refuse(429, "rate_limit_exceeded",
                          fmt::format("this key may send {} prompts a minute", holder_.requests_per_minute));
    refusal.value().retry_after_s = wait / kSecond + 1;
    return refusal;
  }
  paid_until_ = paid_until;
  return {};
}

ApiResult<Caller::Slot> Caller::take_slot(const StreamId& stream) {
  const std::lock_guard lock(mutex_);
  if (holder_.max_streams == 0) return nullptr;
  if (slots_by_stream_.size() >= holder_.max_streams && !slots_by_stream_.contains(stream)) {
    return refuse(429, "too_many_streams",
                  fmt::format("this key may have {} streams open at once", holder_.max_streams));
  }
  ++slots_by_stream_[stream];
  return Slot(this, [self = shared_from_this(), stream](void*) {
    const std::lock_guard release(self->mutex_);
    if (--self->slots_by_stream_[stream] == 0) self->slots_by_stream_.erase(stream);
  });
}

Result<std::unique_ptr<Keyring>> Keyring::open(const std::filesystem::path& file) {
  auto keyring = std::make_unique<Keyring>();
  keyring->file_ = file;
  if (keyring->keyless()) {
    keyring->everyone_ = std::make_shared<Caller>(KeyHolder{.admin = true}, 0);
    return keyring;
  }
  return keyring->load().map([&] { return std::move(keyring); });
}

// Looking up a hash, not the key, leaves nothing to learn from timing.
std::shared_ptr<Caller> Keyring::find(std::string_view key) {
  if (keyless()) return everyone_;
  refresh();
  const std::string hash = hash_key(key);
  const std::lock_guard lock(mutex_);
  const auto found = by_hash_.find(hash);
  return found == by_hash_.end() ? nullptr : found->second;
}

void Keyring::refresh() {
  if (keyless()) return;
  const std::lock_guard lock(mutex_);
  if (file_version(file_) == loaded_) return;
  const Result<> loaded = load();
  stale_ = !loaded;
  if (!loaded) spdlog::error("keeping the earlier API keys: {}", loaded.error().message);
}

Result<> Keyring::load() {
  loaded_ = file_version(file_);
  return read_keys(file_).map([this](const std::vector<KeyEntry>& entries) {
    auto earlier = std::exchange(by_hash_, {});
    for (const auto& [holder, hash] : entries) {
      const auto kept = earlier.find(hash);
      if (kept == earlier.end() || kept->second->owner() != holder.owner()) {
        by_hash_[hash] = std::make_shared<Caller>(holder, holder.owner());
        continue;
      }
      const std::shared_ptr<Caller>& caller = by_hash_[hash] = kept->second;
      earlier.erase(kept);
      const std::lock_guard lock(caller->mutex_);
      caller->holder_ = holder;
    }
    for (const auto& [hash, caller] : earlier) caller->revoked_ = true;
  });
}

}  // namespace moehub
