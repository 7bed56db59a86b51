#pragma once

#include <functional>
#include <vector>

#include "streams/ledger/ledger_exchange.h"
#include "streams/records/record_table.h"

namespace moehub {

// Has a majority save what a voted ending costs, before any member acts on that ending. Other copies may hold
// tokens that it cuts, and the stream may be erased before their members learn of it.
class EndingCharger {
 public:
  using OnCharged = std::function<void(Record&)>;

  EndingCharger(const ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger, OnCharged on_charged)
      : group_(group), table_(table), ledger_(ledger), on_charged_(std::move(on_charged)) {}

  // If not, it begins to save the charge. A save that fails is tried again at the next call.
  bool may_end(Record& record, RecordEnding chosen);
  // Call it before the ledger's poll().
  void flush();
  bool needs_flush() const { return !rows_.empty(); }

 private:
  using Endings = std::vector<std::pair<StreamId, RecordEnding>>;

  void on_saved(const Endings& endings, bool saved);

  const ReplicaGroup& group_;
  RecordTable& table_;
  LedgerExchange& ledger_;
  OnCharged on_charged_;
  std::vector<LedgerRow> rows_;
  Endings endings_;  // of those rows
};

}  // namespace moehub
