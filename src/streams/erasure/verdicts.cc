// The two verdicts race up a ladder, sparing on the odd rungs and erasing on the even ones. A caller saves
// its rung and then reads the other side's. If that has not reached the rung below, the caller has won:
// whoever saves that one later will read this one, and change sides.

#include "streams/erasure/verdicts.h"

#include "base/probe.h"
#include "streams/erasure/bars.h"
#include "streams/ledger/ledger_exchange.h"

namespace moehub {
namespace {

// Two callers in step could go on for ever.
constexpr int kMostRungsPerCall = 8;

void climb(LedgerExchange& ledger, const RowKey& key, uint64_t rung, int rungs_left, VerdictDone done) {
  if (rungs_left == 0) return done(std::nullopt);
  LedgerRow row{.key = key, .counts = {0, 0}};
  row.counts[rung % 2] = rung;
  const auto judge = [&ledger, key, rung, rungs_left, done = std::move(done)](MemberSet read) {
    if (read == 0) return done(std::nullopt);
    const std::optional<LedgerRow> found = ledger.rows().find(key);
    if (!found) return done(DeleteVerdict::kSpare);
    const uint64_t other = found->counts.at(1 - rung % 2);
    if (other + 1 < rung) return done(rung % 2 == 0 ? DeleteVerdict::kErase : DeleteVerdict::kSpare);
    if (other != 0) MOEHUB_PROBE("records.verdict_contested");
    climb(ledger, key, other > rung ? other : rung + 2, rungs_left - 1, done);
  };
  ledger.save({row}, [&ledger, judge](bool saved) { saved ? ledger.read_facts(judge) : judge(0); });
}

}  // namespace

void decide(LedgerExchange& ledger, const DeleteTicket& ticket, DeleteVerdict wanted, VerdictDone done) {
  climb(ledger, key_of_verdict(ticket), wanted == DeleteVerdict::kErase ? 2 : 1, kMostRungsPerCall,
        std::move(done));
}

}  // namespace moehub
