#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "streams/ledger/ledger_exchange.h"
#include "streams/ledger/list_verdicts.h"
#include "streams/ledger/running_charges.h"
#include "streams/ledger/usage_tally.h"

namespace moehub {

class RecordTable;
struct ReplicaOptions;

// One coordinator's counts, as releases up to 0.9.0 kept them.
struct OldUsage {
  std::string coordinator;
  bool from_backup = false;  // so the coordinator may have had another name since
  UsageReading counts;
};

// The group's usage, which follows from its records; journal/ledger.md explains how. Callbacks run in
// a later poll() of the replica.
class Usage {
 public:
  // Empty if no majority of current members answered in time, or if it could not tell that every delivered
  // token is saved.
  using ReadDone = std::function<void(std::optional<UsageReading>)>;
  using SaveDone = LedgerExchange::SaveDone;

  Usage(ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger, const Clock& clock,
        const ReplicaOptions& options);

  void read(ReadDone done);
  // Some of its prompt has been computed, so it counts even if it never gets a token.
  void note_begun(const StreamId& id);
  // Ends the wait of a stream whose request is `refusable_for` some time. It does nothing to any other.
  // `done` is also told false if it is too late to serve it.
  void settle(OwnerId owner, const StreamId& id, ListVerdict verdict, SaveDone done);
  void name(OwnerId owner, const std::string& name);
  // However often and wherever this is done, they count once.
  void import(OldUsage old, SaveDone done);
  // All that have had a stream, as far as this member knows.
  std::set<OwnerId> owners() const;

  void on_message(Seat from, const Envelope& envelope);
  Micros poll();
  void fail_all();

 private:
  struct Reading {
    ReadDone done;
    Micros fail_at = 0;
    std::optional<UsageSums> owed;             // no more had been delivered when it began
    std::optional<std::set<OwnedId>> choices;  // whose verdicts were due then, and still are
  };

  void ask(Reading reading);
  bool try_to_show(Reading& reading, const RunningAnswers& answers, MemberSet trusted);
  void answer(Seat asker, uint64_t number);
  std::vector<RunningCharge> running() const;
  bool awaits_verdicts(Reading& reading, const std::vector<Charge>& running);
  UsageSums sums(const std::vector<Charge>& running, MemberSet awaited = 0) const;
  void show(const UsageSums& sums, const ReadDone& done);
  LedgerRow since_row() const;
  std::string name_of(OwnerId owner) const;
  std::string name_in_ledger(const OldUsage& old) const;
  Micros fold();
  void note_members_heard();
  void begin_folding();

  ReplicaGroup& group_;
  RecordTable& table_;
  LedgerExchange& ledger_;
  const Clock& clock_;
  ListVerdicts verdicts_;
  const Micros timeout_;
  const Micros margin_;                // for clocks that differ, and for messages that come late
  std::map<RowKey, LedgerRow> saved_;  // on a majority, by this member's readings
  std::map<uint64_t, RunningAnswers> answers_;
  std::multimap<Micros, Reading> awaiting_saves_;
  uint64_t numbers_ = 0;
  Micros fold_at_ = 0;
  FoldingTimes folding_;
  MemberSet unheard_ = 0;  // since folding last began; none before that
  std::array<Micros, kMaxMembers>
      last_expiries_{};  // by member, of the records that this one can have let it make
};

}  // namespace moehub
