#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "api/http/error.h"
#include "api/keys/facts.h"
#include "api/keys/keys.h"
#include "base/clock.h"
#include "base/files.h"
#include "base/sleep_meter.h"

namespace moehub {

// Logs that a key was refused, but only so often that other lines survive a flood. `who` holds no secret.
void log_refused_key(std::string_view who, std::string_view code);

// The holder of one key. Thread-safe.
class Caller {
 public:
  Caller(const KeyHolder& holder, OwnerId owner) : owner_(owner), holder_(holder) {}

  OwnerId owner() const { return owner_; }
  KeyHolder holder() const;
  bool revoked() const { return revoked_; }

  // An ended stream counts against the key's limit no longer, although other lanes may still have slots for
  // it.
  void note_ended(const StreamId& stream);
  void note_begun(const StreamId& stream);
  std::vector<StreamId> lately_ended() const;

 private:
  friend class Keyring;

  const OwnerId owner_;
  std::atomic<bool> revoked_ = false;
  mutable std::mutex mutex_;
  KeyHolder holder_;
  std::vector<StreamId> ended_;  // oldest first
};

constexpr const char* kKeysUnusable = "this node cannot read its keys file";
constexpr const char* kKeysUnknown =
    "no majority of coordinators with intact disks says which keys have been revoked";

// The keys file as it is now, less what the cluster has taken away. It logs each change, and each key that it
// refuses. Thread-safe.
class Keyring {
 public:
  // With an empty path everyone is one admin, owner 0.
  static Result<std::unique_ptr<Keyring>> open(const std::filesystem::path& file);

  bool keyless() const { return file_.empty(); }
  // 401 for a key that is not in the file or that the cluster refuses, but 503 if the file may be at
  // fault.
  ApiResult<std::shared_ptr<Caller>> identify(std::string_view key);
  // The same, but null.
  std::shared_ptr<Caller> find(std::string_view key) { return identify(key).value_or(nullptr); }
  KnownFacts& facts() { return facts_; }
  // Whether every Caller shows all changes that a command can have confirmed by `now`.
  bool is_vouched_for(Micros now, const SleepMeter& sleep) {
    const auto is_fresh = [&] { return sleep.aged(applied_as_of_) >= now - kKeyLease; };
    if (!is_fresh() && applied_as_of_ != facts_.complete_at) refresh();
    return is_fresh() || keyless();
  }
  // Also of a key that has been revoked.
  std::optional<std::string> name_of(OwnerId owner);
  std::vector<OwnerId> owners();
  // The short hashes of that owner's keys which this node lets in.
  ShortHashes working_keys_of(OwnerId owner);
  // One stat() unless the file has changed. A file with a mistake counts for the keys that it still lists,
  // and one that cannot be read for none.
  void refresh();
  // The file has a mistake, or cannot be read.
  bool stale() const { return stale_; }
  // So badly that no key is left. Clients should then try another node.
  bool unusable();

 private:
  struct Listed {
    KeyEntry entry;
    std::shared_ptr<Caller> caller;
  };
  struct Unlisted : Listed {
    Micros until = 0;
  };

  void catch_up();
  void load(Micros now);
  void take_in(const KeysFile& keys, bool is_unchanged, Micros now);
  void admit(const std::vector<KeyEntry>& entries, Micros now);
  void revoke_unlisted(const ShortHashes& recorded, Micros now);
  void claim_names();
  void apply_facts();
  void log_changes(const std::vector<KeyEntry>& entries) const;

  std::filesystem::path file_;
  std::shared_ptr<Caller> everyone_;
  std::mutex mutex_;
  FileVersion loaded_{};
  std::atomic<bool> stale_ = false;
  std::map<std::string, Listed> by_hash_;
  // Refused, but their readers stay for a moment, in case the file is only half written.
  std::map<std::string, Unlisted> unlisted_;
  KnownFacts facts_;
  uint64_t facts_applied_ = 0;             // their version
  std::atomic<Micros> applied_as_of_ = 0;  // their `complete_at`
  bool has_unclaimed_names_ = false;
  Micros settled_at_ = 0;
  Micros read_again_at_ = kNever;
  std::string mistake_;
  std::map<OwnerId, std::string> names_;
  std::map<std::string, std::string> revoked_names_;  // by hash
};

}  // namespace moehub
