#include "streams/records/attempt_marks.h"

#include <algorithm>

#include "base/probe.h"
#include "streams/store/committer.h"

namespace moehub {
namespace {

using Attempt = AttemptMarks::Attempt;

// This row's version counts turns, and not time, so no clock can keep its parts for long.
constexpr const char* kRecent = "";
constexpr Micros kTurn = 4 * kSecond;
constexpr uint64_t kRecentTurns = 8;
// Of each lasting kind. Every keyed request that is refused leaves one, and so many take about 10 MB.
constexpr size_t kMostMarksOfAnOwner = 65'536;
constexpr Micros kLongestTimeStep = 900 * kSecond;
constexpr const char* kUnsaved = " unsaved";
constexpr const char* kJoined = " joined";
constexpr const char* kForgotten = " forgotten";

std::string name_of(OwnerId owner, const char* kind) { return std::to_string(owner) + kind; }

// A row's value. It is in the flat encoding, which cannot grow, so the key's hash is mixed into the row's id.
// That makes it 0 in the rows of 0.13.1.
struct StoredAttempt {
  StreamId id;
  OwnerId owner = 0;
  uint64_t digest = 0;
  uint32_t epoch = 0;
  uint64_t old_key = 0;
};

uint64_t folded(const StreamId& id) { return id.high ^ id.low; }

Attempt attempt_in(const LedgerRow& row) {
  StoredAttempt stored;
  if (!wire::decode(row.value, stored)) return {};
  return {stored.id,
          stored.owner,
          {.digest = stored.digest, .epoch = stored.epoch, .key_hash = row.key.id.high ^ folded(stored.id)}};
}

template <typename Key>
auto rows_with(const Key& key, const absl::btree_set<std::pair<Key, LedgerCopy::Slot>>& index,
               const LedgerCopy& ledger) {
  std::vector<LedgerRow> rows;
  for (auto next = index.lower_bound({key, 0}); next != index.end() && next->first == key; ++next)
    rows.push_back(ledger.packed().unpack(next->second));
  return rows;
}

}  // namespace

AttemptMarks::AttemptMarks(LedgerCopy& ledger, const Committer& committer, const Clock& clock,
                           Micros stream_life, DigestOf digest_of)
    : ledger_(ledger),
      committer_(committer),
      clock_(clock),
      time_step_(std::clamp(stream_life / 4, kSecond, kLongestTimeStep)),
      digest_of_(std::move(digest_of)) {}

void AttemptMarks::load() {
  for (const Slot slot : ledger_.slots()) {
    if (std::get<RowKind>(ledger_.packed().key(slot)) != RowKind::kAttempt) continue;
    const LedgerRow row = ledger_.packed().unpack(slot);
    on_change(nullptr, &row, slot);
  }
  commit_ = 0;
  ledger_.watch(RowKind::kAttempt, std::bind_front(&AttemptMarks::on_change, this));
}

void AttemptMarks::on_change(const LedgerRow* before, const LedgerRow* after, Slot slot) {
  const LedgerRow& row = after != nullptr ? *after : *before;
  if (row.key.serial == 0) {
    if (row.key.name == kRecent) next_turn_ = clock_.now() + kTurn;
    return;
  }
  const Attempt attempt = attempt_in(row);
  if (after != nullptr) {
    by_hash_.emplace(attempt.mark.digest, slot);
    if (attempt.mark.key_hash != 0) by_hash_.emplace(attempt.mark.key_hash, slot);
    by_id_.emplace(attempt.id, slot);
    counts_[row.key.name] += before == nullptr;
    commit_ = committer_.next_commit();
    return;
  }
  by_hash_.erase({attempt.mark.digest, slot});
  by_hash_.erase({attempt.mark.key_hash, slot});
  by_id_.erase({attempt.id, slot});
  if (--counts_.at(row.key.name) == 0) counts_.erase(row.key.name);
  retired_.push_back(row);
}

uint64_t AttemptMarks::version_of(const std::string& name) const {
  return ledger_.find({RowKind::kAttempt, name}).value_or(LedgerRow()).version;
}

uint64_t AttemptMarks::first_serial_of(const std::string& name) const {
  return (*ledger_.rows_from({RowKind::kAttempt, name, 1}).begin()).key.serial;
}

std::optional<uint64_t> AttemptMarks::keep(const Attempt& attempt, Micros until_wall) {
  const auto& [id, owner, mark] = attempt;
  for (const LedgerRow& row : rows_with(mark.digest, by_hash_, ledger_)) {
    if (attempt_in(row).mark.key_hash != mark.key_hash) continue;
    if (attempt_in(row).id == id && static_cast<Micros>(row.version) >= until_wall) return commit_;
  }
  if (const auto joined = counts_.find(name_of(owner, kJoined));
      joined != counts_.end() && joined->second >= kMostMarksOfAnOwner &&
      digest_of_(id).value_or(mark.digest) != mark.digest)
    return std::nullopt;
  // Rounded, so that members write the same row, and a request that waits need not renew it.
  LedgerRow row{{RowKind::kAttempt,
                 kRecent,
                 version_of(kRecent) + kRecentTurns,
                 {folded(id) ^ mark.key_hash, mark.digest}},
                static_cast<uint64_t>(later_by(until_wall / time_step_ * time_step_, 2 * time_step_))};
  wire::encode(StoredAttempt{id, owner, mark.digest, mark.epoch}, row.value);
  ledger_.merge(row);
  return commit_;
}

std::vector<StreamId> AttemptMarks::ids_with(uint64_t hash) const {
  std::vector<LedgerRow> rows = rows_with(hash, by_hash_, ledger_);
  std::ranges::sort(rows, std::greater(),
                    [](const LedgerRow& row) { return std::tie(row.version, row.key.id); });
  std::vector<StreamId> ids;
  ids.reserve(rows.size());
  for (const LedgerRow& row : rows) ids.push_back(attempt_in(row).id);
  return ids;
}

std::vector<Attempt> AttemptMarks::like(const StreamId& id, const KeyMark& mark) const {
  std::vector<Attempt> attempts;
  for (const std::vector<LedgerRow>& rows :
       {rows_with(id, by_id_, ledger_), rows_with(mark.digest, by_hash_, ledger_),
        rows_with(mark.key_hash, by_hash_, ledger_)})
    std::ranges::transform(rows, std::back_inserter(attempts), attempt_in);
  return attempts;
}

KeyMark AttemptMarks::mark_of(const StreamId& id, OwnerId owner) const {
  KeyMark mark;
  for (const LedgerRow& row : rows_with(id, by_id_, ledger_)) {
    if (const Attempt attempt = attempt_in(row); attempt.owner == owner) mark.complete_from(attempt.mark);
  }
  return mark;
}

bool AttemptMarks::may_lack_some_of(OwnerId owner, Micros wall) const {
  return static_cast<Micros>(version_of(name_of(owner, kForgotten))) > wall;
}

void AttemptMarks::succeed(LedgerRow row) {
  const auto [id, owner, mark] = attempt_in(row);
  const std::optional<uint64_t> saved = digest_of_(id);
  if (saved == mark.digest) return;
  if (!saved && row.key.name.ends_with(kUnsaved)) {
    ledger_.merge({{RowKind::kAttempt, name_of(owner, kForgotten)}, row.version});
    return;
  }
  row.key.name = name_of(owner, saved ? kJoined : kUnsaved);
  row.key.serial = std::max(row.version, version_of(row.key.name));
  ledger_.merge(row);
}

void AttemptMarks::retire_due(Micros wall) {
  next_turn_ = clock_.now() + kTurn;
  for (const auto& [name, count] : std::map(counts_)) {
    const uint64_t first = first_serial_of(name);
    if (name == kRecent) {
      ledger_.merge({{RowKind::kAttempt, name}, version_of(name) + 1});
    } else if (static_cast<Micros>(first) < wall - kLongestTimeStep ||
               (count > kMostMarksOfAnOwner && name.ends_with(kUnsaved))) {
      ledger_.merge({{RowKind::kAttempt, name}, first + 1});
    }
  }
}

// A lasting row is retired well after its time, so that no member with a slower clock still wants it.
void AttemptMarks::poll(Micros wall) {
  if (!counts_.empty() && clock_.now() >= next_turn_) retire_due(wall);
  for (LedgerRow& row : std::exchange(retired_, {})) {
    if (static_cast<Micros>(row.version) > wall && !row.key.name.ends_with(kJoined)) succeed(std::move(row));
  }
}

}  // namespace moehub
