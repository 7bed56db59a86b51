#pragma once

#include <map>

#include "streams/erasure/erasure_log.h"
#include "streams/ledger/ledger_exchange.h"
#include "streams/replica.h"

namespace moehub {

// Logs the usage that removed groups have handed over, so that a restore from an earlier backup gets it back.
class RemovedUsageLog final : public Actor {
 public:
  RemovedUsageLog(Replica& replica, const Clock& clock) : replica_(replica), clock_(clock) {}

  void on_message(const Envelope& /*envelope*/) override {}

  Micros poll() override {
    const LedgerCopy& ledger = replica_.ledger().rows();
    const uint64_t change = ledger.last_change(RowKind::kRemovedUsage);
    if (change == logged_change_) return kNever;
    if (clock_.now() < go_on_at_) return go_on_at_;
    size_t lines = 0;
    for (const LedgerRow& row : ledger.rows_of(RowKind::kRemovedUsage)) {
      if (const auto known = logged_.find(row.key); known != logged_.end() && known->second == row.counts)
        continue;
      if (++lines > kLinesAtOnce) return go_on_at_ = clock_.now() + kRest;
      logged_[row.key] = row.counts;
      log_ledger_row(row);
    }
    logged_change_ = change;
    return kNever;
  }

 private:
  // The log drops what does not fit into its queue.
  static constexpr size_t kLinesAtOnce = 1024;
  static constexpr Micros kRest = 100 * kMillisecond;

  Replica& replica_;
  const Clock& clock_;
  std::map<RowKey, std::vector<uint64_t>> logged_;
  uint64_t logged_change_ = 0;
  Micros go_on_at_ = 0;
};

}  // namespace moehub
