#include "streams/ledger/list_verdicts.h"

#include "base/probe.h"
#include "streams/records/record_table.h"

namespace moehub {
namespace {

// Serving has the even rungs.
constexpr Rungs kCallToServe{2, 0};

LedgerRow row_with(const Charge& charge, const Rungs& rungs) {
  LedgerRow row = row_of(charge);
  row.counts.resize(kFirstPlaceOfRungs);
  row.counts.insert(row.counts.end(), rungs.begin(), rungs.end());
  return row;
}

}  // namespace

ListVerdicts::ListVerdicts(const ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger,
                           const ReplicaOptions& options)
    : group_(group),
      table_(table),
      ledger_(ledger),
      timeout_(options.open_timeout),
      margin_(options.max_clock_skew + options.longest_delay) {}

// The node that refuses a list never calls for serving it, so that needs no vote.
void ListVerdicts::settle(const OwnedId& choice, ListVerdict verdict, SaveDone done) {
  if (!group_.time().is_known()) return done(false);
  if (verdict == ListVerdict::kServed) return serve(choice, std::move(done));
  ledger_.save({row_of(verdict_on(choice, verdict))}, std::move(done));
}

// Nobody calls for a refusal before the time is up. So a call that is saved sooner wins without a reading.
void ListVerdicts::serve(const OwnedId& choice, SaveDone done) {
  const Charge call = verdict_on(choice, ListVerdict::kNone);
  ledger_.save({row_with(call, kCallToServe)}, [this, choice, served = call, done](bool saved) mutable {
    if (!saved) return done(false);
    if (!is_uncontested(choice)) return vote(choice, /*wants_served=*/true, std::move(done));
    served.verdict = ListVerdict::kServed;
    table_.ledger().merge(row_of(served));
    done(true);
  });
}

bool ListVerdicts::is_uncontested(const OwnedId& choice) const {
  std::vector<Charge> charges = table_.tally().charges_of(choice);
  if (const Record* record = table_.find(choice.second))
    charges.push_back(terms_of(record->id, record->origin, record->progress));
  const std::vector<Charge> streams = streams_among(std::move(charges));
  return !streams.empty() && rungs_of(choice)[1] == 0 && group_.time().is_known() &&
         group_.wall() + timeout_ < streams.back().refusable_until;
}

void ListVerdicts::vote(const OwnedId& choice, bool wants_served, SaveDone done) {
  MOEHUB_PROBE("usage.list_voted_on");
  const Charge call = verdict_on(choice, ListVerdict::kNone);
  climb(ledger_,
        {std::bind_front(row_with, call), [this, choice] { return rungs_of(choice); }, &LedgerExchange::read},
        wants_served, [this, outcome = call, done = std::move(done)](std::optional<bool> is_served) mutable {
          if (!is_served) return done(false);
          outcome.verdict = *is_served ? ListVerdict::kServed : ListVerdict::kRefused;
          table_.ledger().merge(row_of(outcome));
          done(*is_served);
        });
}

std::set<OwnedId> ListVerdicts::due(std::vector<Charge> running) const {
  // One that costs nothing here may have been computed by a member that is away.
  for (const auto& [id, record] : table_.in_memory()) {
    if (record->origin.request.needs_verdict)
      running.push_back(terms_of(id, record->origin, record->progress));
  }
  std::set<OwnedId> choices;
  for (const Charge& choice : table_.tally().awaiting_verdict(running)) {
    const OwnedId id{choice.account.owner, choice.id};
    // A client may have its answer, though the member that told it so has gone.
    if (choice.refusable_until <= group_.time().confirmed_wall() || rungs_of(id)[0] != 0) choices.insert(id);
  }
  return choices;
}

void ListVerdicts::decide(const std::set<OwnedId>& choices) {
  if (!group_.time().is_known()) return;
  for (const OwnedId& choice : choices) {
    if (deciding_.insert(choice).second)
      vote(choice, rungs_of(choice)[0] != 0, [this, choice](bool) { deciding_.erase(choice); });
  }
}

Rungs ListVerdicts::rungs_of(const OwnedId& choice) const {
  Rungs rungs{};
  for (const LedgerRow& row : table_.tally().rows_of(choice)) {
    for (size_t side = 0; side < rungs.size(); ++side)
      rungs[side] = std::max(rungs[side], count_at(row, kFirstPlaceOfRungs + side));
  }
  return rungs;
}

// This member may lack the record, so the verdict is a row of its own, which outlasts the stream's.
Charge ListVerdicts::verdict_on(const OwnedId& choice, ListVerdict verdict) const {
  const Account account{choice.first, table_.tally().era(group_)};
  const Micros last_expiry = std::max(group_.last_expiry_wall(), table_.tally().folded_before(account));
  return {.account = account,
          .id = choice.second,
          .fold_wall = later_by(last_expiry, margin_),
          .verdict = verdict};
}

}  // namespace moehub
