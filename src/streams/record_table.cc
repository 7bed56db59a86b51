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

bool is_later_stream(Micros created_wall, const EndedEntry& than) {
  return moehub::is_later_stream(created_wall, than.created_wall, than.expires_wall);
}

}  // namespace

RecordTable::RecordTable(ReplicaGroup& group, Store& store, const Clock& clock, Observer& observer,
                         const ReplicaOptions& options)
    : group_(group),
      store_(store),
      clock_(clock),
      observer_(observer),
      retention_(options.retention),
      takeover_(options.takeover),
      distrusts_restarts_(options.distrusts_restarts),
      max_clock_skew_(options.max_clock_skew),
      erasure_margin_(options.max_clock_skew + options.longest_delay),
      promises_(2 * options.open_timeout),
      dates_ahead_(erasure_margin_),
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
  recover(store_, retention_, max_clock_skew_, [this](Result<Recovered> recovered) {
    if (recovered) damage_ = recovered->damage;
    if (!damage().empty()) return;
    if (distrusts_restarts_ && recovered && recovered->header) suspect(recovered->header->standing);
    // A full disk may get room.
    if (!recovered) read_disk_at_ = clock_.now() + kStartRetry;
    const Result<> started = recovered.and_then([this](const Recovered& found) {
      return group_.start(found.header ? std::optional(found.header->standing) : std::nullopt, found.salvaged,
                          store_.place(), takeover_);
    });
    if (started) return on_recovered(std::move(*recovered));
    if (start_error_.empty()) spdlog::error("cannot use the stream store: {}", started.error().message);
    start_error_ = started.error().message;
  });
}

void RecordTable::on_recovered(Recovered recovered) {
  ready_ = true;
  start_error_.clear();
  old_retention_ = recovered.old_retention;
  committer_.start(recovered.header ? recovered.header->log_position : 0, std::move(recovered.corrections));
  ledger_.load(std::move(recovered.rows));
  for (const auto& [id, entry] : recovered.ended) index(id, entry);
  for (auto& [id, stored] : recovered.unfinished) {
    const Rewrite rewrite = std::exchange(stored.rewrite, Rewrite::kNothing);
    Record& record = insert(std::move(stored));
    // The first commit folds in the whole log, so that any slot may be reused.
    touch(record, rewrite);
    observer_.on_record_changed(record);
  }
  for (const Erasure& erasure : recovered.erasures) {
    if (erasures_.find(erasure) == nullptr) index(erasure, 0);
  }
  // A salvage can bring back what had been erased.
  for (const auto& [id, entry] : recovered.ended) erase_if_covered(id);
  for (const auto& [id, stored] : recovered.unfinished) erase_if_covered(id);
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
      unindex(*record);
      records_.erase(id);
    }
  }
  releasing_.clear();
  if (old_retention_ && old_retention_->guessed && group_.may_keep_guessed_retention())
    store_old_retention({old_retention_->retention});
  if (old_retention_ && !old_retention_->agreed && group_.settled())
    store_old_retention({old_retention_->retention, true});
  const bool knew_time = std::exchange(majority_wall_, group_.time().confirmed_wall()) != 0;
  if (!knew_time && majority_wall_ != 0) latest_date_at_start_ = later_by(group_.wall(), max_clock_skew_);
  if (const Micros now = clock_.now(); now >= expire_at_ || !knew_time) {
    const bool more = expire_ended() || expire_erasures(kExpiriesPerTurn);
    if (!more && majority_wall_ != 0) expire_unfinished();
    if (majority_wall_ != 0) expire_misdated();
    expire_at_ = now + (more ? kMillisecond : kExpiryPeriod);
  }
  return std::min(expire_at_, committer_.poll());
}

Record* RecordTable::find(const StreamId& id) {
  const auto found = records_.find(id);
  return found == records_.end() ? nullptr : found->second.get();
}

const EndedEntry* RecordTable::find_ended(const StreamId& id) const {
  const EndedIndex::Item* item = ended_.find(id);
  return item == nullptr || has_passed(item->entry.expires_wall) ? nullptr : &item->entry;
}

bool RecordTable::is_expired(const Record& record) const {
  return record.dropped || has_passed(expiry_of(record.origin, record.progress));
}

bool RecordTable::holds(const StreamId& id) const {
  const auto found = records_.find(id);
  return found != records_.end() ? !is_expired(*found->second) : find_ended(id) != nullptr;
}

Record& RecordTable::insert(Record record) {
  record.written = record.length();
  record.active_at = clock_.now();
  index(record);
  note_created(record.origin.request.owner, record.origin.request.created_wall);
  const StreamId id = record.id;
  return *records_.emplace(id, std::make_unique<Record>(std::move(record))).first->second;
}

void RecordTable::index(const Record& record) {
  const Request& request = record.origin.request;
  budget_.add(request);
  keys_.add(record.id, record.origin.key);
  by_owner_.emplace(request.owner, record.id);
  follow_ups_.add(request.owner, record.id, request.sources);
}

void RecordTable::unindex(const Record& record) {
  const Request& request = record.origin.request;
  budget_.remove(request);
  keys_.remove(record.id, record.origin.key);
  by_owner_.erase(by_owner_.find({request.owner, record.id}));
  follow_ups_.remove(request.owner, record.id, request.sources);
}

void RecordTable::note_created(OwnerId owner, Micros wall) {
  Micros& latest = latest_created_wall_[owner];
  latest = std::max(latest, wall);
}

void RecordTable::touch(Record& record, Rewrite rewrite) {
  record.change = ++changes_;
  if (rewrite == Rewrite::kAll) note_created(record.origin.request.owner, record.origin.request.created_wall);
  if (rewrite != Rewrite::kNothing) committer_.mark(record, rewrite);
}

void RecordTable::end(Record& record, RecordEnding ending) {
  record.end(ending, group_.wall());
  store_ending(record, /*may_be_misdated=*/!group_.time().is_known());
  touch(record, Rewrite::kProgress);
}

// False if the copy must stay out.
bool RecordTable::make_way_for(const RecordCopy& copy) {
  const EndedEntry theirs = ended_entry_of(copy.origin, copy.progress);
  const bool ended = theirs.reason != Finish::kNone;
  if (const std::optional<Erasure> erasure =
          erasure_over(copy.id, theirs.owner, theirs.created_wall, ended, theirs.sources)) {
    // It may be all that this member ever sees of the record, and outlast the erasure.
    if (erasure->cause == Erasure::Cause::kExpired) {
      erase(erasure_from(copy.id, theirs, erasure->cause));
    } else if (erasure->cause != Erasure::Cause::kOwnerErased || ended) {
      erase(erasure_from(copy.id, theirs, Erasure::Cause::kErased));
    } else if (may_have_been_shown(copy.progress)) {
      erase_attempt(copy.id, theirs, erasure->wall);
    }
    return false;
  }
  if (has_passed(theirs.expires_wall)) {
    if (ended) erase(erasure_from(copy.id, theirs, Erasure::Cause::kExpired));
    return false;
  }
  // A cut-off may have dated it ahead, but nobody sends a random id again.
  const Micros sent_wall = copy.origin.keyed ? theirs.created_wall : 0;
  if (is_untouched(copy.progress) && sent_wall < denied_before(copy.id, theirs.owner)) return false;
  const std::optional<EndedEntry> own = entry_held(copy.id);
  if (!own && is_untouched(copy.progress) &&
      follow_ups_.is_barred(theirs.owner, theirs.sources, clock_.now())) {
    MOEHUB_PROBE("records.follow_up_barred");
    return false;
  }
  if (own && is_later_stream(own->created_wall, theirs)) return false;
  if (const ErasureIndex::Item* known = erasures_.find({copy.id})) {
    if (known->erasure.is_about(theirs.created_wall)) {
      expired_elsewhere_.emplace(known->erasure.expired_wall, copy.id);
    } else {
      forget(known->erasure);
    }
  }
  if (!own || !is_later_stream(theirs.created_wall, *own)) return true;
  MOEHUB_PROBE("records.id_reused");
  drop_copy(copy.id);
  return true;
}

void RecordTable::absorb(RecordCopy copy) {
  const RecordProgress& progress = copy.progress;
  if (!is_well_formed(progress) || copy.origin.retention < 0) return;
  if (!make_way_for(copy)) return tally_.charge(copy.id, copy.origin, progress);
  const StreamId id = copy.id;
  const EndedIndex::Item* ended = ended_.find(id);
  Record* record = find(id);
  Rewrite rewrite = Rewrite::kAll;
  if (record != nullptr) {
    if (is_expired(*record) || record->origin.request.owner != copy.origin.request.owner) return;
    const auto before = std::pair(record->length(), record->progress.driver);
    unindex(*record);
    rewrite = record->merge(std::move(copy));
    index(*record);
    if (before != std::pair(record->length(), record->progress.driver)) record->active_at = clock_.now();
  } else {
    // What cannot be written would pile up in memory.
    if (!error().empty()) return;
    if (ended != nullptr && progress.saved <= ended->entry.length) return;
    record = &insert(Record(std::move(copy)));
    if (ended != nullptr) {
      MOEHUB_PROBE("records.ending_overruled");
      record->call_again_for(ended->entry.reason);
    }
  }
  if (rewrite != Rewrite::kNothing) {
    if (ended != nullptr) unindex(id);
    if (record->ended()) store_ending(*record);
    touch(*record, rewrite);
  }
  observer_.on_record_changed(*record);
}

void RecordTable::index(const StreamId& id, const EndedEntry& entry) {
  ended_.add(id, entry);
  keys_.add(id, entry.key);
  by_owner_.emplace(entry.owner, id);
  follow_ups_.add(entry.owner, id, entry.sources);
  note_created(entry.owner, entry.created_wall);
  // A start begins this again, since no disk says how long ago the ending was.
  if (entry.retention_to_time != 0)
    misdated_.emplace(later_by(group_.time().time_seen_to_pass(), entry.retention_to_time),
                      std::pair(id, entry));
}

void RecordTable::store_ending(const Record& record, bool may_be_misdated) {
  EndedEntry entry = ended_entry_of(record.origin, record.progress);
  if (may_be_misdated) entry.retention_to_time = record.origin.retention;
  index(record.id, entry);
  tally_.charge(record.id, record.origin, record.progress);
  committer_.add(entry_of(key_of(KeyKind::kEnded, record.id), entry));
}

void RecordTable::forget_ending(const StreamId& id) {
  const EndedEntry& entry = ended_.find(id)->entry;
  keys_.remove(id, entry.key);
  by_owner_.erase(by_owner_.find({entry.owner, id}));
  follow_ups_.remove(entry.owner, id, entry.sources);
  ended_.erase(id);
}

void RecordTable::unindex(const StreamId& id) {
  forget_ending(id);
  committer_.add({key_of(KeyKind::kEnded, id)});
  committer_.erase_body(id);
}

void RecordTable::drop_copy(const StreamId& id) {
  if (ended_.find(id) != nullptr) unindex(id);
  if (Record* record = find(id); record != nullptr && !record->dropped) drop(*record);
}

void RecordTable::drop(Record& record) {
  record.dropped = true;
  tally_.charge(record.id, record.origin, record.progress);
  committer_.mark(record, Rewrite::kAll);
  observer_.on_record_changed(record);
}

void RecordTable::expire_unfinished() {
  for (auto& [id, record] : records_) {
    if (record->ended() || record->dropped || !is_expired(*record)) continue;
    MOEHUB_PROBE("records.unfinished_expired");
    if (record->may_be_stray()) {
      drop(*record);
    } else {
      erase(erasure_from(id, ended_entry_of(record->origin, record->progress), Erasure::Cause::kExpired));
    }
  }
}

bool RecordTable::expire_ended() {
  for (size_t count = 0; count < kExpiriesPerTurn; ++count) {
    if (!expired_elsewhere_.empty() && is_due(expired_elsewhere_.begin()->first)) {
      erase_if_covered(expired_elsewhere_.extract(expired_elsewhere_.begin()).value().second);
      continue;
    }
    const auto id = ended_.first_expired(majority_wall_);
    if (!id) return false;
    MOEHUB_PROBE("records.expired");
    erase(erasure_from(*id, ended_.find(*id)->entry, Erasure::Cause::kExpired));
    drop_copy(*id);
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
      if (item == nullptr) continue;
      if (decode_entry((*found)[2 * i], copy.origin) && decode_entry((*found)[2 * i + 1], copy.progress)) {
        copy.progress.expires_wall = item->entry.expires_wall;
        if (old_retention_ && is_of_old_format(copy.origin.key))
          copy.origin.retention = std::min(old_retention_->retention, copy.origin.request.retention);
        copies.push_back(std::move(copy));
      } else if (item->change == changes[i]) {
        // Only a record that expired or changed meanwhile may be missing.
        damage_ = fmt::format("the stream store has lost stream {}", copy.id.to_string());
        return done(fail(damage_));
      }
    }
    done(std::move(copies));
  });
}

RecordChanges RecordTable::changes_after(ChangeCursor cursor) const {
  RecordChanges changes;
  for (const auto& [id, record] : records_) {
    if (record->change > cursor.unfinished && !record->ended() && !is_expired(*record)) {
      changes.summaries.push_back(record->summary());
    }
  }
  changes.through = {changes_, ended_.list(cursor.finished, kEndedPerPage, changes.summaries),
                     erasures_.list(cursor.erased, kEndedPerPage, changes.erasures)};
  changes.more = changes.through.finished < ended_.head() || changes.through.erased < erasures_.head();
  return changes;
}

bool RecordTable::is_behind(const RecordSummary& summary) {
  if (const std::optional<Erasure> erasure = erasure_of(summary.id))
    return !erasure->is_about(summary.created_wall);
  if (const EndedIndex::Item* item = ended_.find(summary.id))
    return summary.saved > item->entry.length || is_later_stream(summary.created_wall, item->entry);
  if (is_leaving(summary.id)) return true;
  const Record* record = find(summary.id);
  if (record == nullptr || summary.ended || summary.created_wall > record->origin.request.created_wall)
    return true;
  if (summary.cancelled_at > record->origin.cancelled_at || summary.restore > record->origin.restore)
    return true;
  const RecordProgress& progress = record->progress;
  if (is_only_a_candidate(progress) && !summary.stand) return true;
  const Stand stand = summary.stand.value_or(Stand{});
  return summary.length > record->length() || summary.driver > progress.driver ||
         stand.promised > progress.stand.promised || stand.accepted > progress.stand.accepted;
}

}  // namespace moehub
