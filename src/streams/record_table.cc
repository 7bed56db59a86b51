#include "streams/record_table.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace moehub {
namespace {

constexpr Micros kExpiryPeriod = 250 * kMillisecond;
constexpr Micros kStartRetry = 500 * kMillisecond;
// Each of these keeps one turn of the lane well under a millisecond.
constexpr size_t kExpiriesPerTurn = 64;
constexpr size_t kEndedPerPage = 512;

}  // namespace

RecordTable::RecordTable(ReplicaGroup& group, Store& store, const Clock& clock, Observer& observer,
                         const ReplicaOptions& options)
    : group_(group),
      store_(store),
      clock_(clock),
      observer_(observer),
      retention_(options.retention),
      longest_deadline_(options.longest_deadline),
      max_clock_skew_(options.max_clock_skew),
      committer_(records_, group, store, clock, options.log_slots, options.save_period,
                 [this](Record& record, const DiskReport& report) {
                   observer_.on_record_durable(record, report);
                   if (record.ended() || record.dropped) release(record);
                 }),
      budget_(options.most_request_bytes) {
  read_disk();
}

void RecordTable::read_disk() {
  read_disk_at_ = kNever;
  recover(store_, [this](Result<Recovered> recovered) {
    if (recovered) damage_ = recovered->damage;
    if (!damage().empty()) return;
    // A full disk may get room.
    if (!recovered) read_disk_at_ = clock_.now() + kStartRetry;
    const Result<> started = recovered.and_then([this](const Recovered& found) {
      return group_.start(found.header ? std::optional(found.header->standing) : std::nullopt, found.salvaged,
                          store_.place());
    });
    if (started) return on_recovered(std::move(*recovered));
    if (start_error_.empty()) spdlog::error("cannot use the stream store: {}", started.error().message);
    start_error_ = started.error().message;
  });
}

void RecordTable::on_recovered(Recovered recovered) {
  ready_ = true;
  start_error_.clear();
  committer_.start(recovered.header ? recovered.header->log_position : 0, std::move(recovered.corrections));
  for (const auto& [id, entry] : recovered.ended) index(id, entry);
  for (auto& [id, stored] : recovered.unfinished) {
    const Rewrite rewrite = std::exchange(stored.rewrite, Rewrite::kNothing);
    Record& record = insert(std::move(stored));
    record.unshared = true;
    // The first commit folds in the whole log, so that any slot may be reused.
    touch(record, rewrite);
    observer_.on_record_changed(record);
  }
  for (const Erasure& erasure : recovered.erasures) {
    // A salvage can bring back what had been erased.
    if (records_.contains(erasure.id) || ended_.find(erasure.id) != nullptr) {
      erase(erasure);
    } else {
      erasures_.put(erasure, 0);
    }
  }
}

Micros RecordTable::poll() {
  if (!ready_) {
    if (clock_.now() >= read_disk_at_) read_disk();
    return read_disk_at_;
  }
  for (const StreamId& id : releasing_) {
    const Record* record = find(id);
    if (record != nullptr && (record->ended() || record->dropped) && record->watch == WatchState::kNone &&
        Committer::is_clean(*record)) {
      budget_.remove(record->origin.request);
      records_.erase(id);
    }
  }
  releasing_.clear();
  if (const Micros now = clock_.now(); now >= expire_at_ || majority_wall_ == 0) {
    majority_wall_ = group_.majority_wall();
    const bool more = expire_ended() || expire_erasures(kExpiriesPerTurn);
    if (!more && majority_wall_ != 0) expire_unfinished();
    expire_at_ = now + (more ? kMillisecond : kExpiryPeriod);
  }
  return std::min(expire_at_, committer_.poll());
}

Record* RecordTable::find(const StreamId& id) {
  const auto found = records_.find(id);
  return found == records_.end() ? nullptr : found->second.get();
}

const EndedEntry* RecordTable::find_ended(const StreamId& id) {
  const EndedIndex::Item* item = ended_.find(id);
  return item == nullptr || item->entry.tombstone || has_expired(item->entry.ended_wall) ? nullptr
                                                                                         : &item->entry;
}

bool RecordTable::is_expired(const Record& record) const {
  return record.dropped || has_expired(record.origin, record.progress);
}

bool RecordTable::has_expired(const RecordOrigin& origin, const RecordProgress& progress) const {
  return has_expired(progress.ending != Finish::kNone
                         ? progress.ended_wall
                         : set_back(origin.request.deadline_wall, origin.request));
}

Record& RecordTable::insert(Record record) {
  record.written = record.length();
  record.active_at = clock_.now();
  budget_.add(record.origin.request);
  const StreamId id = record.id;
  return *records_.emplace(id, std::make_unique<Record>(std::move(record))).first->second;
}

void RecordTable::touch(Record& record, Rewrite rewrite) {
  record.change = ++changes_;
  if (rewrite != Rewrite::kNothing) committer_.mark(record, rewrite);
}

void RecordTable::end(Record& record, RecordEnding ending) {
  record.end(ending, set_back(group_.wall(), record.origin.request));
  store_ending(record);
  touch(record, Rewrite::kProgress);
}

// The same key and request, sent again after the first stream expired, make a new record with the same id.
bool RecordTable::supersedes(const RecordCopy& copy, const EndedEntry& entry) const {
  return copy.origin.request.created_wall >= expiry_of(entry.ended_wall);
}

void RecordTable::absorb(RecordCopy copy) {
  const RecordProgress& progress = copy.progress;
  if (!is_well_formed(progress)) return;
  if (has_expired(copy.origin, progress) || is_erased(copy.id)) return;
  const StreamId id = copy.id;
  const EndedIndex::Item* ended = ended_.find(id);
  Record* record = find(id);
  Rewrite rewrite = Rewrite::kAll;
  if (record != nullptr) {
    if (is_expired(*record)) return;
    const auto before = std::pair(record->length(), record->progress.driver);
    rewrite = record->merge(std::move(copy));
    if (before != std::pair(record->length(), record->progress.driver)) record->active_at = clock_.now();
  } else {
    // What cannot be written would pile up in memory.
    if (!error().empty()) return;
    Finish overruled = Finish::kNone;
    if (ended != nullptr) {
      if (supersedes(copy, ended->entry)) {
        MOEHUB_PROBE("records.id_reused");
      } else if (!ended->entry.tombstone && progress.saved > ended->entry.length) {
        MOEHUB_PROBE("records.ending_overruled");
        // The index has no reason, but only an ending that cut the answer short can be passed.
        overruled = ended->entry.ended_wall < set_back(ended->entry.deadline_wall, copy.origin.request)
                        ? Finish::kCancelled
                        : Finish::kDeadline;
      } else {
        if (ended->entry.tombstone && progress.ending == Finish::kNone) list_tombstone_again(id);
        return;
      }
    }
    record = &insert(Record(std::move(copy)));
    record->call_again_for(overruled);
  }
  if (rewrite != Rewrite::kNothing) {
    if (ended != nullptr) unindex(id);
    if (record->ended()) store_ending(*record);
    touch(*record, rewrite);
  }
  observer_.on_record_changed(*record);
}

void RecordTable::index(const StreamId& id, const EndedEntry& entry) {
  ended_.put(id, entry, expiry_of(entry.tombstone ? entry.deadline_wall : entry.ended_wall));
}

void RecordTable::store_tombstone(const StreamId& id, EndedEntry entry) {
  entry.tombstone = true;
  index(id, entry);
  committer_.add(entry_of(key_of(KeyKind::kEnded, id), entry));
}

// A peer that read the tombstone first, and got an unfinished copy from another peer later, must see it
// again.
void RecordTable::list_tombstone_again(const StreamId& id) {
  MOEHUB_PROBE("records.tombstone_listed_again");
  EndedIndex::Item& item = *ended_.find(id);
  item.known_to = 0;
  index(id, EndedEntry(item.entry));
}

void RecordTable::store_ending(const Record& record) {
  const EndedEntry entry{record.progress.ended_wall, record.origin.request.deadline_wall, record.length(),
                         false, record.origin.request.owner};
  index(record.id, entry);
  committer_.add(entry_of(key_of(KeyKind::kEnded, record.id), entry));
}

void RecordTable::unindex(const StreamId& id) {
  ended_.erase(id);
  committer_.add({key_of(KeyKind::kEnded, id)});
  committer_.erase_body(id);
}

void RecordTable::drop(Record& record) {
  record.dropped = true;
  committer_.mark(record, Rewrite::kAll);
  observer_.on_record_changed(record);
}

void RecordTable::expire_unfinished() {
  for (auto& [id, record] : records_) {
    if (record->ended() || record->dropped || !is_expired(*record)) continue;
    MOEHUB_PROBE("records.unfinished_expired");
    drop(*record);
  }
}

bool RecordTable::expire_ended() {
  for (size_t count = 0; count < kExpiriesPerTurn; ++count) {
    const auto id = ended_.first_due(majority_wall_);
    if (!id) return false;
    const EndedIndex::Item& item = *ended_.find(*id);
    if (records_.contains(*id)) {
      ended_.postpone(*id, majority_wall_ + 1);
    } else if (item.known_to == group_.peers() || has_expired(item.entry.deadline_wall)) {
      MOEHUB_PROBE("records.expired");
      unindex(*id);
    } else {
      MOEHUB_PROBE("records.tombstone_kept");
      store_tombstone(*id, item.entry);
      committer_.erase_body(*id);
    }
  }
  return true;
}

void RecordTable::load(const StreamId& id) {
  // Asking a slow disk again would only make it slower.
  if (!loading_.insert(id).second) return;
  read_copies({id}, [this, id](Result<std::vector<RecordCopy>> copies) {
    loading_.erase(id);
    if (!copies) return;
    for (RecordCopy& copy : *copies) {
      const EndedEntry* entry = find_ended(copy.id);
      if (records_.contains(copy.id) || entry == nullptr || entry->length != copy.progress.saved) continue;
      Record& record = insert(Record(std::move(copy)));
      observer_.on_record_changed(record);
      release(record);
    }
  });
}

void RecordTable::read_copies(const std::vector<StreamId>& ids, CopiesDone done) {
  std::vector<std::string> keys;
  std::vector<uint64_t> changes;
  std::vector<RecordCopy> copies;
  for (const StreamId& id : ids) {
    if (const Record* record = find(id)) {
      if (!is_expired(*record)) copies.push_back(record->copy());
    } else if (find_ended(id) != nullptr) {
      keys.push_back(key_of(KeyKind::kOrigin, id));
      keys.push_back(key_of(KeyKind::kFinished, id));
      changes.push_back(ended_.find(id)->change);
    }
  }
  if (keys.empty()) return done(std::move(copies));
  store_.read(std::move(keys), [this, changes, copies = std::move(copies),
                                done = std::move(done)](Result<Store::Entries> found) mutable {
    if (!found) {
      spdlog::error("cannot read the stream store: {}", found.error().message);
      return done(tl::unexpected(found.error()));
    }
    for (size_t i = 0; i < changes.size(); ++i) {
      RecordCopy copy{*id_in((*found)[2 * i].key)};
      const EndedIndex::Item* item = ended_.find(copy.id);
      if (decode_entry((*found)[2 * i], copy.origin) && decode_entry((*found)[2 * i + 1], copy.progress)) {
        copies.push_back(std::move(copy));
      } else if (item != nullptr && item->change == changes[i]) {
        // Only a record that expired or changed meanwhile may be missing.
        damage_ = fmt::format("the stream store has lost stream {}", copy.id.to_string());
        return done(fail(damage_));
      }
    }
    done(std::move(copies));
  });
}

RecordChanges RecordTable::changes_after(ChangeCursor cursor) const {
  RecordChanges changes{.current = group_.current()};
  for (const auto& [id, record] : records_) {
    if (record->change > cursor.unfinished && !record->ended() && !is_expired(*record)) {
      changes.summaries.push_back(record->summary());
    }
  }
  changes.through = {changes_, ended_.list(cursor.finished, kEndedPerPage, changes.summaries),
                     erasures_.list(cursor.erased, kEndedPerPage, changes.erasures)};
  changes.more = changes.through.finished < ended_.head() || changes.through.erased < erasures_.head();
  for (RecordSummary& summary : changes.summaries)
    summary.unsynced = summary.ended_wall && is_unsynced(summary.id);
  return changes;
}

bool RecordTable::is_unsynced(const StreamId& id) const {
  const auto found = records_.find(id);
  return found != records_.end() && !Committer::is_clean(*found->second);
}

void RecordTable::note_summary(Seat from, const RecordSummary& summary) {
  if (Record* record = find(summary.id)) record->unshared = false;
  if (!summary.ended_wall) return;
  if (has_expired(*summary.ended_wall)) note_vanished(summary);
  if (!summary.unsynced) note_ending_known(from, summary.id);
}

void RecordTable::note_vanished(const RecordSummary& summary) {
  // The peer's clock may be ahead, but far from its expiry a copy can only be missing from a damaged disk.
  if (!summary.ended_wall || !has_expired(*summary.ended_wall - max_clock_skew_)) return;
  if (is_erased(summary.id)) return;
  const EndedIndex::Item* known = ended_.find(summary.id);
  // A key that was sent again after its first stream expired has a second ending.
  if (known != nullptr &&
      !(known->entry.tombstone && expiry_of(known->entry.ended_wall) <= *summary.ended_wall))
    return;
  Record* record = find(summary.id);
  if (record != nullptr && !record->dropped) {
    if (record->ended() || record->origin.request.created_wall >= expiry_of(*summary.ended_wall)) return;
    MOEHUB_PROBE("records.dropped_by_tombstone");
    drop(*record);
  }
  // This disk may have been part of the majority that held the ending. Without it, this member and one that
  // missed the ending could run the stream again.
  if (group_.current()) return;
  MOEHUB_PROBE("records.tombstone_inherited");
  if (known != nullptr) ended_.erase(summary.id);
  store_tombstone(summary.id, {*summary.ended_wall, *summary.ended_wall + longest_deadline_, summary.length});
}

void RecordTable::note_ending_known(Seat to, const StreamId& id) {
  EndedIndex::Item* item = ended_.find(id);
  if (item == nullptr) return;
  item->known_to |= only(to);
  if (item->entry.tombstone && item->known_to == group_.peers()) unindex(id);
}

bool RecordTable::is_behind(const RecordSummary& summary) {
  if ((summary.ended_wall && has_expired(*summary.ended_wall)) || is_erased(summary.id)) return false;
  if (const EndedIndex::Item* item = ended_.find(summary.id)) {
    return find_ended(summary.id) == nullptr || summary.saved > item->entry.length;
  }
  const Record* record = find(summary.id);
  if (record == nullptr || summary.ended_wall) return true;
  const RecordProgress& progress = record->progress;
  const Stand stand = summary.stand.value_or(Stand{});
  return summary.length > record->length() || summary.driver > progress.driver ||
         stand.promised > progress.stand.promised || stand.accepted > progress.stand.accepted;
}

// An old disk can hold an unfinished copy of a stream that has since ended and expired everywhere.
void RecordTable::drop_forgotten_records() {
  majority_wall_ = group_.majority_wall();
  for (auto& [id, record] : records_) {
    if (!record->unshared || record->ended() || record->dropped) continue;
    if (!has_expired(set_back(record->origin.request.created_wall, record->origin.request))) continue;
    MOEHUB_PROBE("records.forgotten_record_dropped");
    drop(*record);
  }
}

}  // namespace moehub
