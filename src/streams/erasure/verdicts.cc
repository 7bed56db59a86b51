#include "streams/erasure/verdicts.h"

#include "streams/erasure/bars.h"
#include "streams/ledger/ladder.h"

namespace moehub {

// Erasing has the even rungs.
void decide(LedgerExchange& ledger, const DeleteTicket& ticket, DeleteVerdict wanted, VerdictDone done) {
  const RowKey key = key_of_verdict(ticket);
  const auto row_of = [key](const Rungs& rungs) {
    return LedgerRow{.key = key, .counts = {rungs[0], rungs[1]}};
  };
  const auto rungs = [key, &ledger]() -> std::optional<Rungs> {
    const std::optional<LedgerRow> row = ledger.rows().find(key);
    if (!row) return std::nullopt;
    return Rungs{row->counts.at(0), row->counts.at(1)};
  };
  climb(ledger, {row_of, rungs, &LedgerExchange::read_facts}, wanted == DeleteVerdict::kErase,
        [done = std::move(done)](std::optional<bool> erases) {
          if (!erases) return done(std::nullopt);
          done(*erases ? DeleteVerdict::kErase : DeleteVerdict::kSpare);
        });
}

}  // namespace moehub
