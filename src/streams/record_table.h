#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "streams/committer.h"
#include "streams/ended_index.h"
#include "streams/erasure_index.h"
#include "streams/follow_up_index.h"
#include "streams/key_index.h"
#include "streams/ledger.h"
#include "streams/recent_walls.h"
#include "streams/recovery.h"
#include "streams/replica.h"
#include "streams/request_budget.h"
#include "streams/usage_tally.h"

namespace moehub {

// All of one member's records. Unfinished ones are in memory; a finished one only while it is watched or
// being written, and otherwise just in the index.
class RecordTable {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // It came into memory, was merged into, or was dropped. Setting `watch` keeps it in memory.
    virtual void on_record_changed(Record& record) = 0;
    virtual void on_record_durable(Record& record, const DiskReport& report) = 0;
  };

  using CopiesDone = std::function<void(Result<std::vector<RecordCopy>>)>;

  RecordTable(ReplicaGroup& group, Store& store, const Clock& clock, Observer& observer,
              const ReplicaOptions& options);

  // The disk has been read and the group started.
  bool ready() const { return ready_; }
  // Why it cannot read or write, or empty.
  const std::string& error() const {
    if (!damage().empty()) return damage();
    return start_error_.empty() ? committer_.error() : start_error_;
  }
  // Empty, or how the store is damaged. It is then of no more use to this table.
  const std::string& damage() const { return damage_.empty() ? store_.damage() : damage_; }
  const Committer& committer() const { return committer_; }
  LedgerCopy& ledger() { return ledger_; }
  UsageTally& tally() { return tally_; }
  // Of every record that it has held since the start.
  auto owners() const { return std::views::keys(latest_created_wall_); }
  Micros poll();

  Record* find(const StreamId& id);
  // Call before working through a batch of items that each have an `id`.
  void prefetch_for(const auto& items) {
    prefetching_.clear();
    for (const auto& item : items) {
      if (Record* record = find(item.id)) prefetching_.push_back(record);
    }
    prefetch(prefetching_);
  }
  const Records& in_memory() const { return records_; }
  // Null if there is none, or it has expired.
  const EndedEntry* find_ended(const StreamId& id) const;
  // Of the records in memory.
  const RequestBudget& budget() const { return budget_; }
  size_t ended_count() const { return ended_.size(); }
  bool has_passed(Micros wall) const { return wall <= majority_wall_; }
  bool is_expired(const Record& record) const;
  // Whether others may have found that it expired, so that this member must not say that it is kept.
  bool may_have_expired(const StreamId& id, Micros created_wall, Micros expires_wall) const;
  // A copy that has expired or been dropped is still in memory, and no other can be merged until it has left.
  bool is_leaving(const StreamId& id) const { return records_.contains(id) && !holds(id); }
  // By the erasures that need no copy: of an id that was not found, or of all of an owner's.
  Erased how_far_erased_unseen(const StreamId& id, OwnerId owner, Micros created_wall) const;
  // Whether it has an unexpired copy.
  bool holds(const StreamId& id) const;
  std::optional<EndedEntry> entry_held(const StreamId& id) const;
  const KeyIndex& keys() const { return keys_; }
  // That of the owner's record, ending or erasure with this id, if there is one.
  std::optional<KeyMark> mark_of(const StreamId& id, OwnerId owner) const;

  // Call after changing a record in memory.
  void touch(Record& record, Rewrite rewrite);
  void end(Record& record, RecordEnding ending);
  // Merges a copy, unless it has expired or is erased.
  void absorb(RecordCopy copy);
  // Brings a finished record into memory, later.
  void load(const StreamId& id);
  // Lets a record leave memory if nothing needs it. Only poll() removes it.
  void release(const Record& record) { releasing_.push_back(record.id); }

  // `done` gets those that are held and unexpired, now or later.
  void read_copies(const std::vector<StreamId>& ids, CopiesDone done);
  ChangeCursor head() const { return {changes_, ended_.head(), erasures_.head()}; }
  RecordChanges changes_after(ChangeCursor cursor) const;
  bool is_behind(const RecordSummary& summary);

  // Drops what the erasure covers, and keeps any copy of that out. Returns the commit that stores it.
  uint64_t erase(Erasure erasure);
  // What is left of a record that has been erased or has expired.
  std::optional<Erasure> erasure_of(const StreamId& id) const;
  bool has_saved_erasure_of(const StreamId& id) const;
  // Whether an erasure keeps out any new record of the owner with this id.
  bool is_gone(const StreamId& id, OwnerId owner) const;
  // One of any cause that keeps out such a copy.
  std::optional<Erasure> erasure_over(const StreamId& id, OwnerId owner, Micros created_wall, bool ended,
                                      std::span<const StreamId> sources) const;
  // The owner's unexpired records that hold a copy of one of these, in order.
  std::vector<StreamId> follow_ups_of(OwnerId owner, std::span<const StreamId> sources) const;
  // Takes no such record for that long, unless it has been acted on.
  void bar_follow_ups(OwnerId owner, std::span<const StreamId> sources, Micros time);
  // What erases or would erase a record; empty if it is unknown here.
  std::optional<Erasure> erasure_for(const StreamId& id);
  // The same for the owner's first records after that id, of those that were created before that time.
  std::vector<Erasure> erasures_for(OwnerId owner, Micros before_wall, const StreamId& after, size_t limit);
  // For a record that nobody within reach holds. Empty if the owner has too many of these.
  std::optional<Erasure> erasure_for_unseen(const StreamId& id, OwnerId owner, Erasure::Cause cause,
                                            Micros last_expiry_wall) const;
  Erasure erasure_for_follow_ups(const StreamId& source, OwnerId owner, Micros last_expiry_wall) const;
  // A peer is about to save a request, which a cut-off or a denial may have dated ahead of the group's time.
  void note_date(const StreamId& id, Micros created_wall);
  Micros latest_date_of(const StreamId& id) const;
  // Keeps out untouched copies for long enough to store a denial, and returns the time before which it does.
  Micros promise_denial(const StreamId& id, OwnerId owner, Micros latest_date_wall);
  Micros denied_before(const StreamId& id, OwnerId owner) const;
  // The owner's records here were created before this, as was any that a member out of reach made before it
  // left.
  Micros cut_off_now(OwnerId owner) const;
  // A majority must have saved this before the cut-off is used.
  Erasure notice_of_cut_off(OwnerId owner, Micros wall) const;
  Micros last_cut_off(OwnerId owner) const;
  // A new record of the owner with this id must be dated no earlier, or it would be kept out.
  Micros earliest_date_for(const StreamId& id, OwnerId owner, Micros sent_wall) const;

  const std::optional<OldRetention>& old_retention() const { return old_retention_; }
  // Takes a peer's in place of its own if that comes first. False if the peer must do so, and until then be
  // ignored.
  bool reconcile(const OldRetention& theirs);

 private:
  void read_disk();
  void on_recovered(Recovered recovered);
  Record& insert(Record record);
  void index(const Record& record);
  void unindex(const Record& record);
  void note_created(OwnerId owner, Micros wall);
  void index(const StreamId& id, const EndedEntry& entry);
  void store_ending(const Record& record, bool may_be_misdated = false);
  void unindex(const StreamId& id);
  void forget_ending(const StreamId& id);
  void drop(Record& record);
  void expire_unfinished();
  bool expire_ended();
  void expire_misdated();
  bool make_way_for(const RecordCopy& copy);

  // In record_table_erasing.cc.
  const Erasure* find_erasure(const Erasure& like) const;
  Erasure erasure_from(const StreamId& id, const EndedEntry& entry, Erasure::Cause cause) const;
  Micros outlasting_every_copy(Micros last_expiry_wall) const;
  bool is_due(Micros expired_wall) const;
  bool covers(const Erasure& erasure, Micros created_wall, bool ended) const;
  uint64_t store(const Erasure& erasure);
  void drop_copy(const StreamId& id);
  void index(const Erasure& erasure, uint64_t commit);
  void unindex(const Erasure& like);
  void forget(Erasure erasure);
  void erase_if_covered(const StreamId& id);
  void erase_attempt(const StreamId& id, const EndedEntry& entry, Micros cut_off_wall);
  bool expire_erasures(size_t limit);

  // In record_table_upgrade.cc.
  void store_old_retention(OldRetention old);
  void change_old_retention(Micros from, Micros to);

  ReplicaGroup& group_;
  Store& store_;
  const Clock& clock_;
  Observer& observer_;
  const Micros retention_;
  const uint64_t takeover_;
  const bool distrusts_restarts_;
  const Micros max_clock_skew_;
  // An erasure outlasts the copies by this, for clocks that step back and for attempts that come late.
  const Micros erasure_margin_;
  std::optional<OldRetention> old_retention_;

  Records records_;
  EndedIndex ended_;
  ErasureIndex erasures_;
  std::set<std::pair<Micros, StreamId>> expired_elsewhere_;  // copies whose erasures will count from then
  // Endings that were dated while the time was unknown, by the time_seen_to_pass() that ends their retention.
  std::multimap<Micros, std::pair<StreamId, EndedEntry>> misdated_;
  RecentWalls promises_;
  RecentWalls dates_ahead_;
  Micros latest_date_at_start_ = 0;
  KeyIndex keys_;
  FollowUpIndex follow_ups_;
  // Once for a record in memory, an ending, and an erasure that a user asked for.
  std::multiset<std::pair<OwnerId, StreamId>> by_owner_;
  std::map<OwnerId, Micros> latest_created_wall_;
  Committer committer_;
  LedgerCopy ledger_{committer_};
  UsageTally tally_{ledger_};
  RequestBudget budget_;
  std::vector<StreamId> releasing_;
  std::vector<Record*> prefetching_;
  std::set<StreamId> loading_;
  uint64_t changes_ = 0;
  bool ready_ = false;
  std::string start_error_;
  Micros read_disk_at_ = kNever;
  std::string damage_;
  Micros majority_wall_ = 0;
  Micros expire_at_ = 0;
};

}  // namespace moehub
