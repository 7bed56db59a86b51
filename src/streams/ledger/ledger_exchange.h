#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "streams/ledger/ledger.h"
#include "streams/replication/member_set.h"

namespace moehub {

class ReplicaGroup;

// Makes the members' ledgers agree. A row that was saved is on a majority's disks, so a member that has since
// pulled from a majority of *trusted* members has it. A member is not trusted while it catches up, nor while
// its disk may be empty or an old copy. Callbacks run in a later poll(), within the timeout.
class LedgerExchange {
 public:
  // Unless they are saved, any of the rows may or may not last.
  using SaveDone = std::function<void(bool saved)>;
  // Given the trusted members that were read, this one too, or 0 if they made no majority.
  using ReadDone = std::function<void(MemberSet read)>;

  LedgerExchange(ReplicaGroup& group, LedgerCopy& ledger, const Clock& clock, Micros timeout);

  // What this member has now, including rows that are not yet saved. Empty until its disk has been read.
  const LedgerCopy& rows() const { return ledger_; }
  void save(std::vector<LedgerRow> rows, SaveDone done);
  // Once `done` says so, rows() has all that was saved before this call. A live peer gets 100 ms to add what
  // it has not yet saved.
  void read(ReadDone done) { read(of_all_, std::move(done)); }
  // The same without the rows of usage, which an erasure of many streams can put seconds behind.
  void read_facts(ReadDone done) { read(of_facts_, std::move(done)); }
  // rows() has all the facts that were saved before this Clock::now(), or it is 0. Every peer is pulled from
  // four times a second, so it keeps up while a trusted majority is in reach.
  Micros complete_as_of() const;
  // The same for any majority, such as two new members of three. Then a member that is away may know more.
  Micros heard_as_of() const;

  // has_pulled() is true of the result once all that the peer holds now has come.
  uint64_t hurry(Seat peer);
  bool has_pulled(Seat peer, uint64_t hurried) const { return sources_[peer].all.last.number > hurried; }

  void on_message(Seat from, const Envelope& envelope);
  // Only once the disk has been read is it `ready`.
  Micros poll(bool ready);
  void fail_all();

 private:
  struct Pull {
    uint64_t number = 0;
    Micros sent_at = 0;  // for the first time
  };
  // The latest pulls that left no more.
  struct Completed {
    Pull last;
    Pull last_trusted;
  };
  struct Source {
    uint64_t session = 0;
    uint64_t cursor = 0;
    uint64_t facts_cursor = 0;
    bool is_far_behind = true;
    Pull in_flight;
    Micros pull_at = 0;
    uint64_t hurried = 0;
    Completed facts;
    Completed all;
  };
  struct Saving {
    std::vector<LedgerRow> rows;
    SaveDone done;
    Micros fail_at = 0;
    Micros send_at = 0;
    uint64_t commit = 0;
    std::vector<uint64_t> saved_in;  // by member, the session in which it answered
  };
  struct Reading {
    ReadDone done;
    uint64_t hurried = 0;
    Micros began_at = 0;
  };
  struct Readings {
    Completed Source::* rows = nullptr;
    std::deque<Reading> waiting;
  };
  struct OwedAnswer {
    Seat to = 0;
    uint64_t session = 0;
    uint64_t number = 0;
    uint64_t commit = 0;
  };

  bool is_trusted() const;
  void read(Readings& readings, ReadDone done);
  Micros as_of(bool counts_self, Pull Completed::* pull) const;
  void on_changes(Seat from, const RowChanges& changes);
  void on_save(Seat from, const SaveRows& save);
  Micros pull_from(Seat peer);
  void answer_saves();
  Micros advance_savings(bool ready);
  Micros advance_readings(Readings& readings);

  ReplicaGroup& group_;
  LedgerCopy& ledger_;
  const Clock& clock_;
  const Micros timeout_;
  std::vector<Source> sources_;
  std::map<uint64_t, Saving> savings_;
  Readings of_facts_{&Source::facts};
  Readings of_all_{&Source::all};
  std::deque<OwedAnswer> owed_;
  uint64_t numbers_ = 0;
  bool ready_ = false;
  bool has_new_work_ = false;
};

}  // namespace moehub
