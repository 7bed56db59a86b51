#include "api/keys/facts.h"

#include <algorithm>

#include <xxhash.h>

namespace moehub {
namespace {

// In the order of KeyHistory::set_at.
constexpr std::array<KeyTopic, kKeyTerms.size()> kTermTopics{
    KeyTopic::kAdmin,    KeyTopic::kMonitor, KeyTopic::kMaxStreams, KeyTopic::kRequestsPerMinute,
    KeyTopic::kFlexOnly, KeyTopic::kTeam};

uint64_t hash_of(const std::string& team) { return XXH3_64bits(team.data(), team.size()); }

}  // namespace

bool is_a_term(KeyTopic topic) { return std::ranges::count(kTermTopics, topic) > 0; }

void KnownFacts::merge(std::span<const KeyFact> facts) {
  const std::lock_guard lock(mutex_);
  bool changed = false;
  for (const KeyFact& fact : facts) {
    const auto [known, added] = facts_.try_emplace({fact.topic, fact.subject}, fact);
    changed |= added || known->second < fact;
    known->second = std::max(known->second, fact);
  }
  version_ += changed;
}

std::optional<KeyFact> KnownFacts::find(KeyTopic topic, uint64_t subject) const {
  const std::lock_guard lock(mutex_);
  const auto found = facts_.find({topic, subject});
  return found == facts_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<KeyFact> KnownFacts::all() const {
  const std::lock_guard lock(mutex_);
  std::vector<KeyFact> facts;
  facts.reserve(facts_.size());
  for (const auto& [about, fact] : facts_) facts.push_back(fact);
  return facts;
}

std::vector<KeyFact> facts_of(const KeysFile& file) {
  std::vector<KeyFact> facts;
  facts.reserve(file.revoked_hashes.size() + file.revoked.size());
  for (const uint64_t hash : file.revoked_hashes) {
    if (!file.set_aside.contains(hash)) facts.push_back({KeyTopic::kRevoked, hash});
  }
  for (const std::string& name : file.revoked)
    facts.push_back({KeyTopic::kFirstKey, KeyHolder{name}.owner()});
  for (const auto& [holder, sha256, history] : file.entries) {
    const std::array<uint64_t, kKeyTerms.size()> values{!holder.admin,      !holder.monitor,
                                                        holder.max_streams, holder.requests_per_minute,
                                                        holder.flex_only,   hash_of(holder.team)};
    for (size_t term = 0; term < values.size(); ++term) {
      if (const auto stamp = static_cast<uint64_t>(history.set_at[term]); stamp != 0)
        facts.push_back({kTermTopics[term], short_hash(sha256), stamp, values[term]});
    }
  }
  return facts;
}

// An edit by hand leaves the stamp as it was. It can then change a limit or remove a role, but not give one
// back.
KeyHolder terms_in_force(const KeyEntry& entry, const KnownFacts& known) {
  KeyHolder holder = entry.holder;
  for (size_t term = 0; term < kTermTopics.size(); ++term) {
    const std::optional<KeyFact> fact = known.find(kTermTopics[term], short_hash(entry.sha256));
    const auto in_file = static_cast<uint64_t>(entry.history.set_at[term]);
    if (!fact || fact->stamp < in_file) continue;
    if (fact->topic == KeyTopic::kAdmin) holder.admin &= fact->value == 0;
    if (fact->topic == KeyTopic::kMonitor) holder.monitor &= fact->value == 0;
    if (fact->stamp == in_file) continue;
    if (fact->topic == KeyTopic::kMaxStreams) holder.max_streams = fact->value;
    if (fact->topic == KeyTopic::kRequestsPerMinute) holder.requests_per_minute = fact->value;
    if (fact->topic == KeyTopic::kFlexOnly) holder.flex_only = fact->value != 0;
    if (fact->topic == KeyTopic::kTeam && fact->value != hash_of(holder.team)) holder.team.clear();
  }
  return holder;
}

bool takes_anothers_name(const KeyEntry& entry, const KnownFacts& known) {
  const std::optional<KeyFact> first = known.find(KeyTopic::kFirstKey, entry.holder.owner());
  return entry.history.new_user && first && first->value != short_hash(entry.sha256);
}

KeyFact claim_of_name(const KeyEntry& entry, Micros wall) {
  return {KeyTopic::kFirstKey, entry.holder.owner(), static_cast<uint64_t>(kNever - wall),
          short_hash(entry.sha256)};
}

}  // namespace moehub
