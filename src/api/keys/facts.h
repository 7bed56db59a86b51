#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "api/keys/keys.h"
#include "protocol/key_facts.h"

namespace moehub {

// All that one process has learned of keys, from its keys file, its disk and other nodes. It only grows.
// Thread-safe, and never waits for a disk.
class KnownFacts {
 public:
  void merge(std::span<const KeyFact> facts);
  std::optional<KeyFact> find(KeyTopic topic, uint64_t subject) const;
  std::vector<KeyFact> all() const;
  // Differs after each change, and from an earlier process's.
  uint64_t version() const { return version_; }

  // Every fact that was confirmed before this Clock::now() is here; 0 if that has never been known.
  std::atomic<Micros> complete_at = kNever;
  // Whoever can be reached had had the time to answer by then.
  std::atomic<Micros> asked_around_at = 0;

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<KeyTopic, uint64_t>, KeyFact> facts_;
  std::atomic<uint64_t> version_ = static_cast<uint64_t>(SystemClock().wall());
};

// What the file adds to the cluster's facts: its revocations, its former names, and what commands have set.
// Facts are for good, so none comes of what may be a slip or damage.
std::vector<KeyFact> facts_of(const KeysFile& file);

// A file grants, and the cluster takes away: this is the entry's holder, less the roles that a command has
// since removed, and with the limits that one has since set.
KeyHolder terms_in_force(const KeyEntry& entry, const KnownFacts& known);

// Whether the entry was made for a new user, although another key has had its name.
bool takes_anothers_name(const KeyEntry& entry, const KnownFacts& known);

// Says that the entry's key is the first with its name, unless one was seen before `wall`.
KeyFact claim_of_name(const KeyEntry& entry, Micros wall);

// One of those that `moehub key set` changes.
bool is_a_term(KeyTopic topic);

}  // namespace moehub
