#include "streams/records/held_records.h"

#include <algorithm>
#include <thread>

#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "streams/upgrade/old_retention.h"

namespace moehub {

HeldRecords::HeldRecords(ReplicaGroup& group, Store& store, const Clock& clock, Observer& observer,
                         const ReplicaOptions& options)
    : group_(group),
      store_(store),
      clock_(clock),
      time_(group.time()),
      committer_(records_, group, store, clock, options.log_slots, options.save_period,
                 [this](Record& record, const DiskReport& report) {
                   observer_.on_record_durable(record, report);
                   if (record.ended() || record.dropped) release(record);
                 }),
      observer_(observer),
      budget_(options.most_request_bytes) {}

Record* HeldRecords::find(const StreamId& id) {
  const auto found = records_.find(id);
  return found == records_.end() ? nullptr : found->second.get();
}

std::optional<EndedEntry> HeldRecords::find_ended(const StreamId& id) const {
  const std::optional<EndedIndex::Item> item = ended_.find(id);
  return !item || time_.has_passed(item->entry.expires_wall) ? std::nullopt : std::optional(item->entry);
}

std::optional<std::vector<uint64_t>> HeldRecords::kept_models() const {
  if (last_expiry_of_unknown_model_ != 0 && !time_.has_passed(last_expiry_of_unknown_model_))
    return std::nullopt;
  std::set<uint64_t> models;
  for (const auto& [model, expires_wall] : last_expiries_) {
    if (!time_.has_passed(expires_wall)) models.insert(model);
  }
  for (const auto& [id, record] : records_) {
    if (!is_expired(*record)) models.insert(record->origin.request.model_fingerprint);
  }
  return std::vector(models.begin(), models.end());
}

std::optional<EndedEntry> HeldRecords::entry_held(const StreamId& id) const {
  if (const std::optional<EndedIndex::Item> item = ended_.find(id)) return item->entry;
  const auto found = records_.find(id);
  if (found == records_.end() || found->second->dropped) return std::nullopt;
  return ended_entry_of(found->second->origin, found->second->progress);
}

bool HeldRecords::is_expired(const Record& record) const {
  return record.dropped || time_.has_passed(expiry_of(record.origin, record.progress));
}

bool HeldRecords::holds(const StreamId& id) const {
  const auto found = records_.find(id);
  return found != records_.end() ? !is_expired(*found->second) : find_ended(id).has_value();
}

std::vector<StreamId> HeldRecords::follow_ups_of(OwnerId owner, std::span<const StreamId> sources) const {
  const std::set wanted(sources.begin(), sources.end());
  std::vector<StreamId> ids = index_.follow_ups().candidates(owner, sources);
  std::erase_if(ids, [&](const StreamId& id) {
    if (!holds(id)) return true;
    const std::optional<EndedEntry> ended = find_ended(id);
    return std::ranges::none_of(ended ? ended->sources : records_.at(id)->origin.request.sources,
                                [&](const StreamId& source) { return wanted.contains(source); });
  });
  return ids;
}

Record& HeldRecords::insert(Record record) {
  record.written = record.length();
  record.active_at = clock_.now();
  budget_.add(record.origin.request);
  index_.add(record);
  const StreamId id = record.id;
  return *records_.emplace(id, std::make_unique<Record>(std::move(record))).first->second;
}

void HeldRecords::add_unfinished(Record stored) {
  const Rewrite rewrite = std::exchange(stored.rewrite, Rewrite::kNothing);
  Record& record = insert(std::move(stored));
  record.note_told(group_.everyone(), record.length());
  // The first commit folds in the whole log, so that any slot may be reused.
  touch(record, rewrite);
  observer_.on_record_changed(record);
}

void HeldRecords::touch(Record& record, Rewrite rewrite) {
  record.change = ++changes_;
  if (rewrite == Rewrite::kAll)
    index_.note_created(record.origin.request.owner, record.origin.request.created_wall);
  if (rewrite != Rewrite::kNothing) committer_.mark(record, rewrite);
}

void HeldRecords::end(Record& record, RecordEnding ending) {
  if (ending.length == 0 && record.length() > 0) tally_.charge_beginning(record);
  record.end(ending, group_.wall());
  store_ending(record, /*may_be_misdated=*/!group_.time().is_known());
  touch(record, Rewrite::kProgress);
}

void HeldRecords::merge(RecordCopy copy, bool takes_new) {
  const RecordProgress& progress = copy.progress;
  const StreamId id = copy.id;
  const std::optional<EndedIndex::Item> ended = ended_.find(id);
  Record* record = find(id);
  Rewrite rewrite = Rewrite::kAll;
  if (record != nullptr) {
    if (is_expired(*record) || record->origin.request.owner != copy.origin.request.owner) return;
    const auto before = std::pair(record->length(), record->progress.driver);
    if (progress.ending != Finish::kNone && progress.tokens.empty() && record->length() > 0)
      tally_.charge_beginning(*record);
    budget_.remove(record->origin.request);
    index_.remove(*record);
    rewrite = record->merge(std::move(copy));
    budget_.add(record->origin.request);
    index_.add(*record);
    if (before != std::pair(record->length(), record->progress.driver)) record->active_at = clock_.now();
  } else {
    if (!takes_new) return;
    if (ended && progress.saved <= ended->entry.length) return;
    record = &insert(Record(std::move(copy)));
    record->written = 0;
    if (ended) {
      MOEHUB_PROBE("records.ending_overruled");
      record->call_again_for(ended->entry.reason);
    }
  }
  if (rewrite != Rewrite::kNothing) {
    if (ended) erase_ending(id);
    if (record->ended()) store_ending(*record);
    touch(*record, rewrite);
  }
  observer_.on_record_changed(*record);
}

void HeldRecords::add_ending(const StreamId& id, const EndedEntry& entry) {
  ended_.add(id, entry);
  index_.add(id, entry);
  note_if_misdated(id, entry);
}

void HeldRecords::take(PackedRows rows, EndedIndex endings) {
  ended_ = std::move(endings);
  // The ledger and the endings share nothing.
  const std::jthread beside([this] {
    index_.add_all(ended_);
    ended_.for_each([this](const StreamId& id, const EndedEntry& entry) {
      note_if_misdated(id, entry);
      last_expiry_of_unknown_model_ = std::max(last_expiry_of_unknown_model_, entry.expires_wall);
    });
  });
  ledger_.load(std::move(rows));
  tally_.load();
}

void HeldRecords::note_if_misdated(const StreamId& id, const EndedEntry& entry) {
  // A start begins this again, since no disk says how long ago the ending was.
  if (entry.retention_to_time != 0)
    misdated_.emplace(later_by(group_.time().time_seen_to_pass(), entry.retention_to_time),
                      std::pair(id, entry));
}

void HeldRecords::store_ending(const Record& record, bool may_be_misdated) {
  EndedEntry entry = ended_entry_of(record.origin, record.progress);
  if (may_be_misdated) entry.retention_to_time = record.origin.retention;
  add_ending(record.id, entry);
  Micros& last_expiry = last_expiries_[record.origin.request.model_fingerprint];
  last_expiry = std::max(last_expiry, entry.expires_wall);
  tally_.charge(record.id, record.origin, record.progress);
  committer_.add(entry_of(key_of(KeyKind::kEnded, record.id), entry));
}

void HeldRecords::forget_ending(const StreamId& id) {
  index_.remove(id, ended_.find(id)->entry);
  ended_.erase(id);
}

void HeldRecords::erase_ending(const StreamId& id) {
  forget_ending(id);
  committer_.add({key_of(KeyKind::kEnded, id)});
  committer_.erase_body(id);
}

void HeldRecords::drop(const StreamId& id) {
  if (ended_.find(id)) erase_ending(id);
  Record* record = find(id);
  if (record == nullptr || record->dropped) return;
  record->dropped = true;
  tally_.charge_dropped(*record);
  committer_.mark(*record, Rewrite::kAll);
  observer_.on_record_changed(*record);
}

bool HeldRecords::show_or_charge(const Record& record) {
  if (!is_expired(record)) return true;
  if (!record.dropped) tally_.charge(record.id, record.origin, record.progress);
  return false;
}

void HeldRecords::let_released_go() {
  for (const StreamId& id : releasing_) {
    const Record* record = find(id);
    if (record != nullptr && (record->ended() || record->dropped) && record->watch == WatchState::kNone &&
        Committer::is_clean(*record)) {
      budget_.remove(record->origin.request);
      index_.remove(*record);
      records_.erase(id);
    }
  }
  releasing_.clear();
}

std::optional<std::pair<StreamId, EndedEntry>> HeldRecords::next_misdated() {
  while (!misdated_.empty() && misdated_.begin()->first <= group_.time().time_seen_to_pass()) {
    auto [id, entry] = misdated_.extract(misdated_.begin()).mapped();
    const std::optional<EndedEntry> held = find_ended(id);
    if (!held || held->expires_wall != entry.expires_wall || held->length != entry.length) continue;
    entry.expires_wall = time_.wall();
    return std::pair(id, std::move(entry));
  }
  return std::nullopt;
}

void HeldRecords::load(const StreamId& id) {
  // Asking a slow disk again would only make it slower.
  if (!loading_.insert(id).second) return;
  read_copies({id}, [this, id](Result<std::vector<RecordCopy>> copies) {
    loading_.erase(id);
    if (!copies) return;
    for (RecordCopy& copy : *copies) {
      const std::optional<EndedEntry> entry = find_ended(copy.id);
      if (records_.contains(copy.id) || !entry || entry->length != copy.progress.saved) continue;
      Record& record = insert(Record(std::move(copy)));
      observer_.on_record_changed(record);
      release(record);
    }
  });
}

void HeldRecords::read_copies(const std::vector<StreamId>& ids, CopiesDone done) {
  std::vector<std::string> keys;
  std::vector<uint64_t> changes;
  std::vector<RecordCopy> copies;
  for (const StreamId& id : ids) {
    if (const Record* record = find(id)) {
      if (show_or_charge(*record)) copies.push_back(record->copy());
    } else if (find_ended(id)) {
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
      const std::optional<EndedIndex::Item> item = ended_.find(copy.id);
      if (!item) continue;
      if (decode_entry((*found)[2 * i], copy.origin) && decode_entry((*found)[2 * i + 1], copy.progress)) {
        copy.progress.expires_wall = item->entry.expires_wall;
        if (old_streams_retention_ && is_of_old_format(copy.origin.key))
          copy.origin.retention = std::min(*old_streams_retention_, copy.origin.request.retention);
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

// All in one commit. The origins of finished records are corrected when they are read.
void HeldRecords::change_old_retention(Micros from, Micros to) {
  for (auto& [id, record] : records_) {
    if (!is_of_old_format(record->origin.key) || record->dropped) continue;
    record->origin.retention = std::min(to, record->origin.request.retention);
    committer_.add(entry_of(key_of(KeyKind::kOrigin, id), record->origin));
  }
  ended_.for_each([&](const StreamId& id, EndedEntry entry) {
    if (!is_of_old_format(entry.key)) return;
    move_by(to - from, entry.expires_wall);
    move_by(to - from, entry.last_expiry_wall);
    last_expiry_of_unknown_model_ = std::max(last_expiry_of_unknown_model_, entry.expires_wall);
    forget_ending(id);
    add_ending(id, entry);
    committer_.add(entry_of(key_of(KeyKind::kEnded, id), entry));
  });
}

}  // namespace moehub
