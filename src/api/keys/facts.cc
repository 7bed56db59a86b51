#include "api/keys/facts.h"

#include <algorithm>

namespace moehub {
namespace {

// In the order of KeyHistory::set_at.
constexpr std::array<KeyTopic, kKeyTerms.size()> kTermTopics{
    KeyTopic::kAdmin,    KeyTopic::kMonitor, KeyTopic::kMaxStreams, KeyTopic::kRequestsPerMinute,
    KeyTopic::kFlexOnly, KeyTopic::kTeam};

bool is_a_role(size_t term) {
  return kTermTopics[term] == KeyTopic::kAdmin || kTermTopics[term] == KeyTopic::kMonitor;
}

// Whichever way a command set the role, it did not do so at that time.
bool has_damaged_stamp(const KeyEntry& entry, size_t role) {
  const uint32_t seal = entry.history.seals[role];
  return seal != 0 && seal != entry.seal_for(role, 0) && seal != entry.seal_for(role, 1);
}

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
  for (const std::string& name : file.revoked) {
    if (!file.names_set_aside.contains(name)) facts.push_back({KeyTopic::kFirstKey, KeyHolder{name}.owner()});
  }
  for (const KeyEntry& entry : file.entries) {
    const auto values = entry.term_values();
    for (size_t term = 0; term < values.size(); ++term) {
      const auto stamp = static_cast<uint64_t>(entry.history.set_at[term]);
      if (stamp == 0) continue;
      const bool is_lost_role = is_a_role(term) && values[term] != 0 && !has_damaged_stamp(entry, term);
      if (is_lost_role || entry.history.seals[term] == entry.seal_for(term, values[term]))
        facts.push_back({kTermTopics[term], short_hash(entry.sha256), stamp, values[term]});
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
    if (!fact || (fact->stamp < in_file && !(is_a_role(term) && has_damaged_stamp(entry, term)))) continue;
    if (fact->topic == KeyTopic::kAdmin) holder.admin &= fact->value == 0;
    if (fact->topic == KeyTopic::kMonitor) holder.monitor &= fact->value == 0;
    if (fact->stamp == in_file) continue;
    if (fact->topic == KeyTopic::kMaxStreams) holder.max_streams = fact->value;
    if (fact->topic == KeyTopic::kRequestsPerMinute) holder.requests_per_minute = fact->value;
    if (fact->topic == KeyTopic::kFlexOnly) holder.flex_only = fact->value != 0;
    if (fact->topic == KeyTopic::kTeam && fact->value != entry.term_values()[term]) holder.team.clear();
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
