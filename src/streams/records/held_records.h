#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "streams/ledger/ledger.h"
#include "streams/ledger/usage_tally.h"
#include "streams/records/ended_index.h"
#include "streams/records/request_budget.h"
#include "streams/records/stream_index.h"
#include "streams/replica.h"
#include "streams/store/committer.h"
#include "streams/time/expiry_time.h"

namespace moehub {

// Where a member's copies are. Unfinished ones are in memory; a finished one only while it is watched or
// being written, and otherwise just as an EndedEntry. RecordTable adds the rules on which may come in and
// must go.
class HeldRecords {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // It came into memory, was merged into, or was dropped. Setting `watch` keeps it in memory.
    virtual void on_record_changed(Record& record) = 0;
    virtual void on_record_durable(Record& record, const DiskReport& report) = 0;
    // Asked of a copy of a record that this member does not hold.
    virtual bool keeps_out(const RecordCopy& /*copy*/) { return false; }
  };

  using CopiesDone = std::function<void(Result<std::vector<RecordCopy>>)>;

  // Empty, or how the store is damaged. It is then of no more use here.
  const std::string& damage() const { return damage_.empty() ? store_.damage() : damage_; }
  const Committer& committer() const { return committer_; }
  const ExpiryTime& time() const { return time_; }
  const StreamIndex& index() const { return index_; }
  // Of the records in memory.
  const RequestBudget& budget() const { return budget_; }
  LedgerCopy& ledger() { return ledger_; }
  UsageTally& tally() { return tally_; }
  auto owners() const { return index_.owners(); }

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
  // Empty if there is none, or it has expired.
  std::optional<EndedEntry> find_ended(const StreamId& id) const;
  size_t ended_count() const { return ended_.size(); }
  // Of the unexpired records, and perhaps of erased ones. Unknown while any may have ended before this start.
  std::optional<std::vector<uint64_t>> kept_models() const;
  // Even if it has expired. An unfinished record is described as if it had an entry too.
  std::optional<EndedEntry> entry_held(const StreamId& id) const;
  bool is_expired(const Record& record) const;
  // Whether there is an unexpired copy.
  bool holds(const StreamId& id) const;
  // A copy that has expired or been dropped is still in memory, and no other can be merged until it has left.
  bool is_leaving(const StreamId& id) const { return records_.contains(id) && !holds(id); }
  // The owner's unexpired records that hold a copy of one of these, in order.
  std::vector<StreamId> follow_ups_of(OwnerId owner, std::span<const StreamId> sources) const;

  // Call after changing a record in memory.
  void touch(Record& record, Rewrite rewrite);
  void end(Record& record, RecordEnding ending);
  // Brings a finished record into memory, later.
  void load(const StreamId& id);
  // Lets a record leave memory, in a later poll, if nothing needs it.
  void release(const Record& record) { releasing_.push_back(record.id); }
  // `done` gets those that are held and unexpired, now or later.
  void read_copies(const std::vector<StreamId>& ids, CopiesDone done);

 protected:
  HeldRecords(ReplicaGroup& group, Store& store, const Clock& clock, Observer& observer,
              const ReplicaOptions& options);

  // These two take what a start has read.
  void take(PackedRows rows, EndedIndex endings);
  void add_unfinished(Record stored);
  // `takes_new` is false while nothing can be written.
  void merge(RecordCopy copy, bool takes_new);
  // From memory and from the disk.
  void drop(const StreamId& id);
  // Whether peers may be shown it. If it has only just expired, they get its charge instead.
  bool show_or_charge(const Record& record);
  void let_released_go();
  // Endings that were dated while the time was unknown, once the monotonic clock shows that they have had
  // their retention. Each comes with the present time as its expiry.
  std::optional<std::pair<StreamId, EndedEntry>> next_misdated();
  void change_old_retention(Micros from, Micros to);

  ReplicaGroup& group_;
  Store& store_;
  const Clock& clock_;
  ExpiryTime time_;
  Records records_;
  EndedIndex ended_;
  StreamIndex index_;
  Committer committer_;
  uint64_t changes_ = 0;
  std::string damage_;
  std::optional<Micros> old_streams_retention_;  // which their stored origins may not have
  Observer& observer_;

 private:
  Record& insert(Record record);
  void add_ending(const StreamId& id, const EndedEntry& entry);
  void note_if_misdated(const StreamId& id, const EndedEntry& entry);
  void store_ending(const Record& record, bool may_be_misdated = false);
  void forget_ending(const StreamId& id);
  void erase_ending(const StreamId& id);

  LedgerCopy ledger_{committer_};
  UsageTally tally_{ledger_, group_};
  RequestBudget budget_;
  // By the time_seen_to_pass() that ends their retention.
  std::multimap<Micros, std::pair<StreamId, EndedEntry>> misdated_;
  std::map<uint64_t, Micros> last_expiries_;  // of endings, by model
  Micros last_expiry_of_unknown_model_ = 0;   // since an EndedEntry names none
  std::vector<StreamId> releasing_;
  std::vector<Record*> prefetching_;
  std::set<StreamId> loading_;
};

}  // namespace moehub
