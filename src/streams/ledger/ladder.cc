#include "streams/ledger/ladder.h"

#include "base/probe.h"

namespace moehub {
namespace {

// Two callers in step could go on for ever.
constexpr int kMostRungsPerCall = 8;

void step(LedgerExchange& ledger, const Ladder& ladder, uint64_t rung, int rungs_left, ClimbDone done) {
  if (rungs_left == 0) return done(std::nullopt);
  Rungs own{};
  own[rung % 2] = rung;
  const auto judge = [&ledger, ladder, rung, rungs_left, done = std::move(done)](MemberSet read) {
    if (read == 0) return done(std::nullopt);
    const std::optional<Rungs> rungs = ladder.rungs();
    if (!rungs) return done(false);
    const uint64_t other = (*rungs)[1 - rung % 2];
    if (other + 1 < rung) return done(rung % 2 == 0);
    if (other != 0) MOEHUB_PROBE("records.verdict_contested");
    step(ledger, ladder, other > rung ? other : rung + 2, rungs_left - 1, done);
  };
  ledger.save({ladder.row_of(own)},
              [&ledger, read = ladder.read, judge](bool saved) { saved ? (ledger.*read)(judge) : judge(0); });
}

}  // namespace

void climb(LedgerExchange& ledger, const Ladder& ladder, bool wants_even, ClimbDone done) {
  step(ledger, ladder, wants_even ? 2 : 1, kMostRungsPerCall, std::move(done));
}

}  // namespace moehub
