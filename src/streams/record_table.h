#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "streams/committer.h"
#include "streams/ended_index.h"
#include "streams/erasure_index.h"
#include "streams/recovery.h"
#include "streams/replica.h"
#include "streams/request_budget.h"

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
  bool is_unsynced(const StreamId& id) const;
  const Records& in_memory() const { return records_; }
  // Null if there is none, or it has expired.
  const EndedEntry* find_ended(const StreamId& id);
  // Of the records in memory.
  const RequestBudget& budget() const { return budget_; }
  size_t ended_count() const { return ended_.size(); }
  bool is_expired(const Record& record) const;

  // Call after changing a record in memory.
  void touch(Record& record, Rewrite rewrite);
  void end(Record& record, RecordEnding ending);
  // Merges a copy, unless it has expired.
  void absorb(RecordCopy copy);
  // Brings a finished record into memory, later.
  void load(const StreamId& id);
  // Lets a record leave memory if nothing needs it. Only poll() removes it.
  void release(const Record& record) { releasing_.push_back(record.id); }

  // `done` gets those that are held and unexpired, now or later.
  void read_copies(const std::vector<StreamId>& ids, CopiesDone done);
  ChangeCursor head() const { return {changes_, ended_.head(), erasures_.head()}; }
  RecordChanges changes_after(ChangeCursor cursor) const;
  // Learns what it can from a peer's summary alone.
  void note_summary(Seat from, const RecordSummary& summary);
  void note_ending_known(Seat to, const StreamId& id);
  // For a listed record that the peer then had no copy of, or that is no longer worth fetching.
  void note_vanished(const RecordSummary& summary);
  bool is_behind(const RecordSummary& summary);
  // For when every peer is current and has listed all that it holds.
  void drop_forgotten_records();

  // Drops the record and keeps any copy of it out. Returns the commit that stores the erasure.
  uint64_t erase(const Erasure& erasure);
  bool is_erased(const StreamId& id) const;
  // What erases or would erase a record; empty if it is unknown here.
  std::optional<Erasure> erasure_for(const StreamId& id);
  // The same for the owner's first records after that id.
  std::vector<Erasure> erasures_for(OwnerId owner, const StreamId& after, size_t limit);

 private:
  void read_disk();
  void on_recovered(Recovered recovered);
  bool has_expired(Micros wall) const { return wall <= majority_wall_ - retention_; }
  Micros expiry_of(Micros wall) const { return std::min(wall, kNever - retention_) + retention_; }
  // The time from which the cluster's retention runs out when the request's own does, counted from `wall`.
  Micros set_back(Micros wall, const Request& request) const {
    return wall - (retention_ - std::min(retention_, request.retention));
  }
  bool has_expired(const RecordOrigin& origin, const RecordProgress& progress) const;
  bool supersedes(const RecordCopy& copy, const EndedEntry& entry) const;
  Record& insert(Record record);
  void index(const StreamId& id, const EndedEntry& entry);
  void store_tombstone(const StreamId& id, EndedEntry entry);
  void list_tombstone_again(const StreamId& id);
  void store_ending(const Record& record);
  void unindex(const StreamId& id);
  void drop(Record& record);
  void expire_unfinished();
  bool expire_ended();
  bool expire_erasures(size_t limit);

  ReplicaGroup& group_;
  Store& store_;
  const Clock& clock_;
  Observer& observer_;
  const Micros retention_;
  const Micros longest_deadline_;
  const Micros max_clock_skew_;

  Records records_;
  EndedIndex ended_;
  ErasureIndex erasures_;
  Committer committer_;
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
