#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "streams/ledger/ledger_exchange.h"
#include "streams/records/record_table.h"
#include "streams/replication/group.h"
#include "streams/replication/homecoming.h"

namespace moehub {

// Pulls each peer's changes and fetches the records in which it is ahead, a few at a time. Catching up after
// a start is the first pass of the same work, and this class says when it is over.
class Repair {
 public:
  Repair(ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger, const Clock& clock, GroupId home);

  // Fetches this record before any that are merely listed.
  void want(Seat from, const StreamId& id);
  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  bool catching_up() const;
  // It has all that a majority had a few seconds ago. A current member that was cut off or frozen may not.
  bool is_in_step() const;
  // Empty unless this member is restored, and needs a peer that is absent.
  std::string why_restore_waits() const;

 private:
  // What is being taken from one peer, in one of its sessions.
  struct Source {
    uint64_t session = 0;
    ChangeCursor cursor;
    uint64_t pull = 0;  // the number of the one in flight, which its repeats keep
    Micros pull_at = 0;
    Micros pulled_at = 0;     // when the latest was first sent
    Micros merged_as_of = 0;  // the same for the last that ended a pass
    uint64_t idle_check = 0;  // the pull of the ledger that stands in for one
    MemberSet greeted_at_pull = 0;
    bool intact_at_pull = false;

    // The latest page.
    std::deque<RecordSummary> listed;
    Micros listed_due = 0;
    bool page_open = false;
    bool more = false;
    uint64_t ledger_hurried = 0;

    std::set<StreamId> wanted;
    uint64_t fetch = 0;
    Micros fetch_at = 0;
    size_t fitting_a_reply = 0;  // records like the last ones
    std::vector<StreamId> fetching;
    std::vector<RecordSummary> fetching_listed;
    std::map<uint64_t, std::vector<RecordSummary>> overdue;  // what of this page each such fetch asked for

    MemberSet merged_with_greeted = 0;  // who had been greeted before the last whole pass began
    bool merged_intact = false;         // its disk was intact by then
  };

  Source& source_of(Seat member);
  void on_pull(Seat from, const PullChanges& pull);
  void on_changes(Seat from, const RecordChanges& changes);
  void on_fetch(Seat from, const FetchRecords& fetch);
  void look_at_copies(Seat from, RecordCopies& copies);
  void take_copies(Seat from, RecordCopies& copies);
  void note_answer(Source& source, const RecordCopies& copies, size_t bytes);
  void take_late_answer(Source& source, const RecordCopies& copies);
  Micros pull_from(Seat member, Micros now);
  Micros confirm_idle(Seat member, Micros now);
  bool awaits_ledger(Seat member);
  size_t fetch_size(const Source& source) const;
  Micros fetch_from(Seat member, Micros now);
  void choose_listed(Source& source);
  bool is_worth_fetching(const RecordSummary& summary);
  bool is_about_to_leave(const StreamId& id) const;
  bool is_being_fetched(const StreamId& id) const;
  MemberSet merged() const;
  bool needs_merge(Seat member) const;
  MemberSet intact_among(MemberSet read) const;
  bool may_do_without_the_lost(MemberSet read) const;
  bool may_rest_on_proof(MemberSet read) const;
  bool has_fitted_restore(MemberSet read);
  void end_restore();
  void advance_standing();
  MemberSet awaited() const;

  ReplicaGroup& group_;
  RecordTable& table_;
  LedgerExchange& ledger_;
  const Clock& clock_;
  const GroupId home_;
  Homecoming homecoming_{group_, table_};
  std::vector<Source> sources_;
  uint64_t numbers_ = 0;
  uint64_t last_look_ = 0;         // the last of those that it used while it was restored
  Micros waiting_since_ = kNever;  // for the rest, with a majority merged
};

}  // namespace moehub
