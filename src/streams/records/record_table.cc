#include "streams/records/record_table.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "base/beat.h"
#include "base/probe.h"

namespace moehub {
namespace {

using Cause = Erasure::Cause;

constexpr Micros kExpiryPeriod = 250 * kMillisecond;
constexpr Micros kStartRetry = 500 * kMillisecond;
// Each of these keeps one turn of the lane well under a millisecond.
constexpr size_t kExpiriesPerTurn = 64;
constexpr size_t kEndedPerPage = 512;

bool is_later_stream(Micros created_wall, const EndedEntry& than) {
  return moehub::is_later_stream(created_wall, than.created_wall, than.expires_wall);
}

bool is_proved_by(const HostPage& page, const Standing& stored) {
  return stored.provenance && stored.provenance->proved && page.names(own_write_counter(stored));
}

}  // namespace

RecordTable::RecordTable(ReplicaGroup& group, Store& store, const Clock& clock, Observer& observer,
                         const ReplicaOptions& options)
    : HeldRecords(group, store, clock, observer, options),
      options_(options),
      erasures_(committer_, index_, time_, options),
      pledges_(group, committer_, erasures_, index_, time_, clock, options),
      attempt_marks_(ledger(), committer_, clock, later_by(options.longest_deadline, options.retention),
                     std::bind_front(&RecordTable::lasting_digest_of, this)),
      old_retention_(group, committer_, [this](std::optional<Micros> from, Micros to) {
        old_streams_retention_ = to;
        if (!from) return;
        change_old_retention(*from, to);
        erasures_.change_old_retention(*from, to);
      }) {
  read_disk();
}

void RecordTable::read_disk() {
  read_disk_at_ = kNever;
  const UpgradeOptions upgrade{options_.retention, options_.newest_format};
  recover(store_, upgrade, [this](Result<Recovered> recovered) {
    if (recovered) damage_ = recovered->damage;
    // A full disk may get room, and read errors may pass.
    if (!recovered) read_disk_at_ = clock_.now() + kStartRetry;
    if (!damage().empty()) return;
    const Result<> started = recovered.and_then([this](const Recovered& found) {
      return group_.start(found.header ? std::optional(found.header->standing) : std::nullopt,
                          {found.salvaged, store_.place(), store_.host_page(), options_.takeover,
                           options_.distrusts_restarts},
                          {found.format, options_.newest_format});
    });
    if (started) return on_recovered(std::move(*recovered));
    if (start_error_.empty()) spdlog::error("cannot use the stream store: {}", started.error().message);
    start_error_ = started.error().message;
  });
}

void RecordTable::on_recovered(Recovered recovered) {
  ready_ = true;
  start_error_.clear();
  old_retention_.load(recovered.old_retention);
  if (recovered.old_retention) old_streams_retention_ = recovered.old_retention->retention;
  committer_.start(recovered.header ? recovered.header->log_position : 0, std::move(recovered.corrections));
  take(std::move(recovered.rows), std::move(recovered.ended));
  notes_.load(recovered.header && is_proved_by(store_.host_page(), recovered.header->standing));
  bars_.load();
  logged_cancels_.load();
  copy_marks_.load();
  attempt_marks_.load();
  for (auto& [id, stored] : recovered.unfinished) add_unfinished(std::move(stored));
  for (const Erasure& erasure : recovered.erasures) erasures_.load(erasure);
  for (const SavedPledge& pledge : recovered.pledges) pledges_.load(pledge);
  // A salvage can bring back what had been erased.
  for (const Erasure& erasure : recovered.erasures) {
    for (const StreamId& id : held_under(erasure)) {
      if (ended_.find(id)) erase_if_covered(id);
    }
  }
  for (const auto& [id, stored] : recovered.unfinished) erase_if_covered(id);
}

Micros RecordTable::poll() {
  if (!ready_) {
    if (clock_.now() >= read_disk_at_) read_disk();
    return read_disk_at_;
  }
  let_released_go();
  old_retention_.poll();
  apply_logged_cancels();
  const bool knew_time = time_.wall() != 0;
  time_.update();
  if (!knew_time && time_.wall() != 0) pledges_.on_time_known();
  if (const Micros now = clock_.now(); now >= expire_at_ || !knew_time)
    expire_at_ = expire() ? now + kMillisecond : next_beat(now, kExpiryPeriod);
  attempt_marks_.poll(time_.wall());
  const Micros notes_at = notes_.poll();
  return std::min({expire_at_, notes_at, committer_.poll()});
}

void RecordTable::apply_logged_cancels() {
  for (const StreamId& id : logged_cancels_.take_news()) {
    Record* record = find(id);
    if (record == nullptr || record->ended() || record->dropped ||
        !logged_cancels_.apply_to(id, record->origin))
      continue;
    touch(*record, Rewrite::kAll);
    observer_.on_record_changed(*record);
  }
}

std::optional<uint64_t> RecordTable::lasting_digest_of(const StreamId& id) {
  if (const std::optional<Erasure> erasure = erasure_of(id)) return erasure->key.digest;
  if (const Record* record = find(id); record != nullptr && record->may_be_stray()) return std::nullopt;
  const std::optional<EndedEntry> held = entry_held(id);
  return held ? std::optional(held->key.digest) : std::nullopt;
}

void RecordTable::absorb(RecordCopy copy) {
  if (!is_well_formed(copy.progress) || copy.origin.retention < 0) return;
  if (!make_way_for(copy)) return tally().charge(copy.id, copy.origin, copy.progress);
  pledges_.seal_if_pledged(copy);
  if (copy.progress.ending == Finish::kNone) logged_cancels_.apply_to(copy.id, copy.origin);
  // What cannot be written would pile up in memory.
  merge(std::move(copy), /*takes_new=*/error().empty());
}

// False if the copy must stay out.
bool RecordTable::make_way_for(const RecordCopy& copy) {
  const EndedEntry theirs = ended_entry_of(copy.origin, copy.progress);
  const bool ended = theirs.reason != Finish::kNone;
  if (const std::optional<Erasure> erasure = erasure_over(copy.id, theirs)) {
    // It may be all that this member ever sees of the record, and outlast the erasure.
    if (erasure->cause == Cause::kExpired) {
      erase(erasure_from(copy.id, theirs, erasure->cause));
    } else if (erasure->cause != Cause::kOwnerErased || ended) {
      erase(erasure_from(copy.id, theirs, Cause::kErased));
    } else if (may_have_been_shown(copy.progress)) {
      erase_attempt(copy.id, theirs, erasure->before_wall);
    }
    return false;
  }
  if (time_.has_passed(theirs.expires_wall)) {
    if (ended) erase(erasure_from(copy.id, theirs, Cause::kExpired));
    return false;
  }
  if (is_denied(copy.origin, copy.progress, pledges_.denied_before(copy.id, theirs.owner))) return false;
  const std::optional<EndedEntry> own = entry_held(copy.id);
  if (!own && observer_.keeps_out(copy)) return false;
  if (own && is_later_stream(own->created_wall, theirs)) return false;
  if (const Erasure* known = erasures_.find_stored({copy.id})) {
    if (known->is_about(theirs.created_wall)) {
      expired_elsewhere_.emplace(known->expired_wall, copy.id);
    } else {
      erasures_.forget(*known);
    }
  }
  if (!own || !is_later_stream(theirs.created_wall, *own)) return true;
  MOEHUB_PROBE("records.id_reused");
  drop(copy.id);
  return true;
}

Erasure RecordTable::erasure_from(const StreamId& id, const EndedEntry& entry, Cause cause) const {
  return moehub::erasure_from(id, entry, cause, options_.erasure_margin());
}

std::optional<Erasure> RecordTable::erasure_of(const StreamId& id) const {
  if (const Erasure* erasure = erasures_.find({id});
      erasure != nullptr && time_.is_due(erasure->expired_wall))
    return *erasure;
  // Many may expire at once, and then wait their turn.
  const auto found = records_.find(id);
  if (found != records_.end() && (!is_expired(*found->second) || found->second->may_be_stray()))
    return std::nullopt;
  const std::optional<EndedEntry> held = entry_held(id);
  if (!held || !time_.has_passed(held->expires_wall)) return std::nullopt;
  const Erasure due = erasure_from(id, *held, Cause::kExpired);
  return time_.has_passed(due.lapses_wall) ? std::nullopt : std::optional(due);
}

std::optional<Erasure> RecordTable::erasure_over(const StreamId& id, OwnerId owner, Micros created_wall,
                                                 bool ended, std::span<const StreamId> sources) const {
  if (std::optional<Erasure> own = erasure_of(id); own && own->is_about(created_wall)) return own;
  const Erasure* erasure = erasures_.find_over(id, owner, created_wall, ended, sources);
  return erasure == nullptr ? std::nullopt : std::optional(*erasure);
}

std::optional<Erasure> RecordTable::erasure_over(const StreamId& id, const EndedEntry& copy) const {
  return erasure_over(id, copy.owner, copy.created_wall, copy.reason != Finish::kNone, copy.sources);
}

bool RecordTable::may_have_expired(const StreamId& id, Micros created_wall, Micros expires_wall) const {
  const Erasure* erasure = erasures_.find({id});
  if (erasure != nullptr && erasure->is_about(created_wall))
    expires_wall = std::min(expires_wall, erasure->expired_wall);
  return group_.time().may_have_passed(expires_wall);
}

uint64_t RecordTable::erase(Erasure erasure) {
  if (erasure.is_of_a_record()) return erase_record(erasure);
  const uint64_t commit = erasures_.add(erasure);
  for (const StreamId& id : held_under(erasure)) erase_if_covered(id);
  return commit;
}

uint64_t RecordTable::erase_record(Erasure erasure) {
  const StreamId& id = erasure.id;
  const std::optional<EndedEntry> held = entry_held(id);
  if (!held) return erasures_.add(erasure);
  if (!erasure.is_about(held->created_wall)) return 0;
  // The copy here may be of a later attempt, which would outlast it.
  Erasure own = erasure_from(id, *held, erasure.cause);
  if (erasure.cause == Cause::kErased) own.before_wall = erasure.before_wall;
  merge_into(erasure, own);
  erasure.owner = held->owner;
  const uint64_t commit = erasures_.add(erasure);
  if (!erasures_.covers(erasure, held->created_wall, held->reason != Finish::kNone)) {
    MOEHUB_PROBE("records.expired_elsewhere_first");
    expired_elsewhere_.emplace(erasure.expired_wall, id);
    return commit;
  }
  drop(id);
  return committer_.next_commit();
}

// The ids that it may cover.
std::vector<StreamId> RecordTable::held_under(const Erasure& erasure) const {
  std::vector<StreamId> ids;
  if (erasure.cause == Cause::kOwnerErased) {
    for (auto id = index_.first_of(erasure.owner, {}); id; id = index_.first_of(erasure.owner, *id))
      ids.push_back(*id);
  } else if (erasure.cause != Cause::kCutOff) {
    if (erasure.with_follow_ups) ids = follow_ups_of(erasure.owner, {&erasure.id, 1});
    ids.insert(ids.begin(), erasure.id);
  }
  return ids;
}

void RecordTable::erase_if_covered(const StreamId& id) {
  const std::optional<EndedEntry> held = entry_held(id);
  if (held) erase_if_covered(id, *held);
}

void RecordTable::erase_if_covered(const StreamId& id, const EndedEntry& held) {
  // Taking it in again drops the copy, now or in time.
  if (const Erasure* known = erasures_.find_stored({id});
      known != nullptr && known->is_about(held.created_wall)) {
    erase(*known);
    if (!entry_held(id)) return;
  }
  const std::optional<Erasure> erasure = erasure_over(id, held);
  Record* record = find(id);
  if (!erasure) {
    const Erasure* denial = erasures_.find({id, held.owner, 0, Cause::kDenied});
    if (denial == nullptr || record == nullptr ||
        !is_denied(record->origin, record->progress, denial->before_wall))
      return;
    MOEHUB_PROBE("records.denied_copy_found");
    return drop(id);
  }
  MOEHUB_PROBE("records.erased_unseen");
  if (record != nullptr && record->may_be_stray() && erasure->cause == Cause::kOwnerErased)
    return may_have_been_shown(record->progress) ? erase_attempt(id, held, erasure->before_wall) : drop(id);
  erase(erasure_from(id, held, erasure->cause == Cause::kExpired ? Cause::kExpired : Cause::kErased));
}

// Its key is refused, but a retry that has begun since the cut-off goes on.
void RecordTable::erase_attempt(const StreamId& id, const EndedEntry& entry, Micros cut_off_wall) {
  Erasure own = erasure_from(id, entry, Cause::kErased);
  own.before_wall = cut_off_wall;
  erase(own);
}

bool RecordTable::expire() {
  // What a backup's copy left would cover a retry that only the peers hold.
  if (group_.is_restored()) return false;
  const bool more = expire_ended() || erasures_.forget_lapsed(kExpiriesPerTurn);
  if (time_.wall() == 0) return more;
  if (!more) expire_unfinished();
  pledges_.forget_lapsed();
  logged_cancels_.forget_before(time_.wall());
  bars_.forget_lapsed(group_.time().witnessed_wall());
  copy_marks_.forget_before(group_.time().witnessed_wall() - (group_.last_expiry_wall() - group_.wall()));
  while (const auto misdated = next_misdated())
    erase(erasure_from(misdated->first, misdated->second, Cause::kExpired));
  return more;
}

bool RecordTable::expire_ended() {
  for (size_t count = 0; count < kExpiriesPerTurn; ++count) {
    if (!expired_elsewhere_.empty() && time_.is_due(expired_elsewhere_.begin()->first)) {
      erase_if_covered(expired_elsewhere_.extract(expired_elsewhere_.begin()).value().second);
      continue;
    }
    const auto id = ended_.first_expired(time_.wall());
    if (!id) return false;
    MOEHUB_PROBE("records.expired");
    erase(erasure_from(*id, ended_.find(*id)->entry, Erasure::Cause::kExpired));
    drop(*id);
  }
  return true;
}

void RecordTable::expire_unfinished() {
  for (auto& [id, record] : records_) {
    if (record->ended() || record->dropped || !is_expired(*record)) continue;
    MOEHUB_PROBE("records.unfinished_expired");
    if (!record->may_be_stray())
      erase(erasure_from(id, ended_entry_of(record->origin, record->progress), Cause::kExpired));
    drop(id);
  }
}

RecordChanges RecordTable::changes_after(ChangeCursor cursor, const HeldSums& held) {
  RecordChanges changes;
  for (const auto& [id, record] : records_) {
    if (record->change > cursor.unfinished && !record->ended() && show_or_charge(*record)) {
      changes.summaries.push_back(record->summary());
    }
  }
  changes.through = {changes_, ended_.list(cursor.finished, kEndedPerPage, held.finished, changes.summaries),
                     erasures_.stored().list(cursor.erased, kEndedPerPage, held.erased, changes.erasures)};
  changes.more = changes.through.finished != ended_.head() || changes.through.erased < head().erased;
  return changes;
}

bool RecordTable::is_behind(const RecordSummary& summary) {
  // A member that catches up must learn how long even an erased stream has become.
  if (const std::optional<Erasure> erasure = erasure_of(summary.id))
    return !erasure->is_about(summary.created_wall) || (!summary.ended && !group_.current());
  if (const std::optional<EndedIndex::Item> item = ended_.find(summary.id))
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
