#pragma once

#include <set>
#include <string>

#include "streams/erasure/bars.h"
#include "streams/erasure/copy_marks.h"
#include "streams/erasure/held_erasures.h"
#include "streams/erasure/pledges.h"
#include "streams/ledger/note_keeper.h"
#include "streams/records/attempt_marks.h"
#include "streams/records/held_records.h"
#include "streams/records/logged_cancels.h"
#include "streams/store/recovery.h"
#include "streams/upgrade/old_retention.h"

namespace moehub {

// All that one member knows of streams. It keeps its records and its erasures consistent: no copy that an
// erasure covers comes in or stays, and one that expires leaves an erasure.
class RecordTable final : public HeldRecords {
 public:
  RecordTable(ReplicaGroup& group, Store& store, const Clock& clock, Observer& observer,
              const ReplicaOptions& options);

  // The disk has been read and the group started.
  bool ready() const { return ready_; }
  // Why it cannot read or write, or empty.
  const std::string& error() const {
    if (!damage().empty()) return damage();
    return start_error_.empty() ? committer_.error() : start_error_;
  }
  Micros poll();

  // Merges a copy, unless it has expired or is erased.
  void absorb(RecordCopy copy);
  // Drops what the erasure covers, and keeps any copy of that out. Returns the commit that stores it.
  uint64_t erase(Erasure erasure);
  // These two let what a restore brought give way to a peer's copy.
  using HeldRecords::drop;
  void replace(const Erasure& erasure) {
    erasures_.forget(erasure);
    erasures_.add(erasure);
  }

  const HeldErasures& erasures() const { return erasures_; }
  Pledges& pledges() { return pledges_; }
  NoteKeeper& notes() { return notes_; }
  Bars& bars() { return bars_; }
  CopyMarks& copy_marks() { return copy_marks_; }
  AttemptMarks& attempt_marks() { return attempt_marks_; }
  // What is left of a record that has been erased or has expired.
  std::optional<Erasure> erasure_of(const StreamId& id) const;
  bool has_saved_erasure_of(const StreamId& id) const { return erasures_.is_on_disk({id}) && erasure_of(id); }
  // One of any cause that keeps out such a copy.
  std::optional<Erasure> erasure_over(const StreamId& id, OwnerId owner, Micros created_wall, bool ended,
                                      std::span<const StreamId> sources) const;
  // Whether others may have found that it expired, so that this member must not say that it is kept.
  bool may_have_expired(const StreamId& id, Micros created_wall, Micros expires_wall) const;

  // For repair.
  ChangeCursor head() const { return {changes_, ended_.head(), erasures_.stored().head()}; }
  HeldSums sums() const { return {ended_.sums().list(), erasures_.stored().sums().list()}; }
  RecordChanges changes_after(ChangeCursor cursor, const HeldSums& held);
  bool is_behind(const RecordSummary& summary);

  const std::optional<OldRetention>& old_retention() const { return old_retention_.own(); }
  // As in OldRetentionAgreement.
  bool reconcile(const OldRetention& theirs) { return old_retention_.reconcile(theirs); }

 private:
  void read_disk();
  void on_recovered(Recovered recovered);

  void apply_logged_cancels();
  std::optional<uint64_t> lasting_digest_of(const StreamId& id);
  bool make_way_for(const RecordCopy& copy);
  std::optional<Erasure> erasure_over(const StreamId& id, const EndedEntry& copy) const;
  Erasure erasure_from(const StreamId& id, const EndedEntry& entry, Erasure::Cause cause) const;
  uint64_t erase_record(Erasure erasure);
  std::vector<StreamId> held_under(const Erasure& erasure) const;
  void erase_if_covered(const StreamId& id);
  void erase_if_covered(const StreamId& id, const EndedEntry& held);
  void erase_attempt(const StreamId& id, const EndedEntry& entry, Micros cut_off_wall);

  // True if there is more to do.
  bool expire();
  bool expire_ended();
  void expire_unfinished();

  const ReplicaOptions options_;
  HeldErasures erasures_;
  Pledges pledges_;
  Bars bars_{ledger(), clock_};
  CopyMarks copy_marks_{ledger(), options_.max_clock_skew, options_.retention / 2};
  AttemptMarks attempt_marks_;
  LoggedCancels logged_cancels_{ledger()};
  NoteKeeper notes_{group_, *this, clock_, options_.erasure_margin()};
  OldRetentionAgreement old_retention_;
  std::set<std::pair<Micros, StreamId>> expired_elsewhere_;  // copies whose erasures will count from then
  bool ready_ = false;
  std::string start_error_;
  Micros read_disk_at_ = kNever;
  Micros expire_at_ = 0;
};

}  // namespace moehub
