#pragma once

#include <set>

#include "streams/ledger/ladder.h"
#include "streams/ledger/usage_rows.h"

namespace moehub {

class RecordTable;
struct ReplicaOptions;

// Whether a list's choice was served, or was left until its time was up. A majority decides that, since a row
// whose save failed can still spread. Only the outcome is written as the charge's verdict.
class ListVerdicts {
 public:
  using SaveDone = LedgerExchange::SaveDone;

  ListVerdicts(const ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger,
               const ReplicaOptions& options);

  // As in Usage.
  void settle(const OwnedId& choice, ListVerdict verdict, SaveDone done);
  // Those that a reading must not leave out any longer, among the charges, the records and these.
  std::set<OwnedId> due(std::vector<Charge> running) const;
  // Begins to decide them, unless that is under way.
  void decide(const std::set<OwnedId>& choices);

 private:
  void serve(const OwnedId& choice, SaveDone done);
  void vote(const OwnedId& choice, bool wants_served, SaveDone done);
  bool is_uncontested(const OwnedId& choice) const;
  Rungs rungs_of(const OwnedId& choice) const;
  Charge verdict_on(const OwnedId& choice, ListVerdict verdict) const;

  const ReplicaGroup& group_;
  RecordTable& table_;
  LedgerExchange& ledger_;
  const Micros timeout_;
  const Micros margin_;
  std::set<OwnedId> deciding_;
};

}  // namespace moehub
