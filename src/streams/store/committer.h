#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "streams/records/record.h"
#include "streams/replication/group.h"
#include "streams/store/disk_format.h"
#include "streams/store/store.h"

namespace moehub {

// Flat, because each token looks here several times. Records stay in place, since a commit points at them.
using Records = boost::unordered_flat_map<StreamId, std::unique_ptr<Record>, std::hash<StreamId>>;

// Group commit: one write is in flight, and the next takes everything that changed meanwhile. New tokens of
// all streams go into one slot of a ring, and a record is rewritten before the ring comes round to its oldest
// slot.
class Committer {
 public:
  // Given the report of what is now on disk. The record may have changed again since.
  using OnDurable = std::function<void(Record&, const DiskReport&)>;

  Committer(Records& records, ReplicaGroup& group, Store& store, const Clock& clock, uint32_t log_slots,
            Micros save_period, OnDurable on_durable);

  // `corrections` must empty the log.
  void start(uint64_t log_position, Store::Entries corrections);
  // The record must then stay in memory until is_clean().
  void mark(Record& record, Rewrite rewrite);
  static bool is_clean(const Record& record) {
    return record.rewrite == Rewrite::kNothing && !record.writing;
  }
  // Goes before the records in the next commit.
  void add(Store::Entry entry) { batch_.push_back(std::move(entry)); }
  // Its tokens leave the log too, and all of it leaves the store's files.
  void erase_body(const StreamId& id);
  // It must not go missing unnoticed, even if the peers fail before they have saved this member's counter.
  void guard_next_commit() { guards_next_ = true; }
  Micros poll();

  // Records to be written in full by the next commit.
  size_t backlog() const { return backlog_; }
  // The next commit has enough requests, so further ones must wait or be fetched later.
  bool is_full() const;
  const std::string& error() const { return error_; }
  uint64_t commits() const { return commits_; }
  // What commits() is once all that has been added or marked is on disk.
  uint64_t next_commit() const { return commits_ + (busy_ ? 2 : 1); }
  Micros commit_time() const { return commit_time_; }

 private:
  bool has_news_of_its_own() const;
  void fold_old_slots();
  bool fold_first_logged();
  void clear_log();
  std::string key_of_slot(uint64_t position) const {
    return key_of(KeyKind::kLog, static_cast<uint32_t>(position % log_slots_));
  }
  void add_record(Record& record);
  void write(Store::Entries batch);
  void set_error(std::string error);
  void on_written();

  Records& records_;
  ReplicaGroup& group_;
  Store& store_;
  const Clock& clock_;
  const uint32_t log_slots_;
  const Micros save_period_;
  const OnDurable on_durable_;

  std::vector<Record*> marked_;
  bool can_wait_ = true;  // all that is marked
  size_t backlog_ = 0;
  size_t request_bytes_ = 0;  // of those
  bool guards_next_ = false;
  bool guarded_ = false;  // the last commit
  Store::Entries batch_;
  LogEntry log_;  // the next slot's
  std::deque<std::pair<uint64_t, StreamId>> logged_;
  std::set<StreamId> only_folded_;  // into the next commit. Their runs stay true, so it need not list them

  // Erased records may have tokens in the slots up to `clear_through_`. The store is purged once those are
  // gone.
  bool erased_ = false;     // since clearing last began
  bool purge_owed_ = true;  // a start empties the log, but the last purge may have been cut short
  Micros clear_at_ = 0;
  uint64_t clear_through_ = 0;
  uint64_t oldest_slot_ = 0;

  uint32_t format_ = 0;  // as last written
  bool busy_ = false;
  std::vector<Record*> committing_;
  std::vector<DiskReport> reports_;  // of each of those
  Store::Entries failed_batch_;
  Micros retry_at_ = kNever;
  std::string error_;
  Micros began_at_ = 0;
  uint64_t commits_ = 0;
  Micros commit_time_ = 0;
};

}  // namespace moehub
