#include "streams/ledger/ledger_exchange.h"

#include <algorithm>

#include "base/beat.h"
#include "base/probe.h"
#include "streams/replication/group.h"

namespace moehub {
namespace {

constexpr Micros kPullRowsPeriod = 250 * kMillisecond;
// Then a message is sent again, but a late answer still counts.
constexpr Micros kSendRowsAgain = 250 * kMillisecond;
constexpr Micros kWaitForLivePeers = 100 * kMillisecond;

}  // namespace

LedgerExchange::LedgerExchange(ReplicaGroup& group, LedgerCopy& ledger, const Clock& clock, Micros timeout)
    : group_(group), ledger_(ledger), clock_(clock), timeout_(timeout), sources_(group.size()) {}

void LedgerExchange::save(std::vector<LedgerRow> rows, SaveDone done) {
  savings_[++numbers_] = {.rows = std::move(rows),
                          .done = std::move(done),
                          .fail_at = clock_.now() + timeout_,
                          .saved_in = std::vector<uint64_t>(group_.size())};
  has_new_work_ = true;
}

void LedgerExchange::read(Readings& readings, ReadDone done) {
  readings.waiting.push_back({std::move(done), ++numbers_, clock_.now()});
  for (Source& source : sources_) source.hurried = numbers_;
  has_new_work_ = true;
}

uint64_t LedgerExchange::hurry(Seat peer) {
  const uint64_t hurried = sources_[peer].hurried = ++numbers_;
  pull_from(peer);
  return hurried;
}

// A row is like a keyed record: nothing shows that it is newer than this member's start.
bool LedgerExchange::is_trusted() const { return group_.trust_for({.keyed = true}) != Trust::kNone; }

Micros LedgerExchange::complete_as_of() const { return as_of(is_trusted(), &Completed::last_trusted); }

Micros LedgerExchange::heard_as_of() const { return as_of(ready_, &Completed::last); }

Micros LedgerExchange::as_of(bool counts_self, Pull Completed::* pull) const {
  std::array<Micros, kMaxMembers> times{};
  for (Seat member = 0; member < group_.size(); ++member)
    times[member] = (sources_[member].facts.*pull).sent_at;
  times[group_.self()] = counts_self ? clock_.now() : 0;
  std::ranges::sort(times, std::greater());
  return times[group_.majority() - 1];
}

void LedgerExchange::on_message(Seat from, const Envelope& envelope) {
  envelope.handle<PullRows>([&](const PullRows& pull) {
    RowChanges changes = ledger_.changes_after(pull.after, pull.held);
    ledger_.add_facts_after(pull.facts_after, changes);
    changes.number = pull.number;
    changes.trusted = is_trusted();
    group_.send(only(from), changes);
  });
  envelope.handle<RowChanges>([&](const RowChanges& changes) { on_changes(from, changes); });
  envelope.handle<SaveRows>([&](const SaveRows& save) { on_save(from, save); });
  envelope.handle<RowsSaved>([&](const RowsSaved& saved) {
    const auto found = savings_.find(saved.number);
    if (found != savings_.end()) found->second.saved_in[from] = group_.session(from);
  });
}

void LedgerExchange::on_changes(Seat from, const RowChanges& changes) {
  Source& source = sources_[from];
  if (source.session != group_.session(from) || changes.number != source.in_flight.number) return;
  for (const LedgerRow& row : changes.rows) {
    if (ledger_.merge(row)) MOEHUB_PROBE("ledger.row_pulled");
  }
  const Pull pull = std::exchange(source.in_flight, {});
  source.cursor = changes.through;
  source.facts_cursor = changes.facts_through;
  source.is_far_behind = changes.more;
  source.pull_at = changes.more ? 0 : next_beat(pull.sent_at, kPullRowsPeriod);
  const auto complete = [&](Completed& rows) { rows = {pull, changes.trusted ? pull : rows.last_trusted}; };
  if (!changes.more) complete(source.all);
  if (!changes.more || changes.has_all_facts) complete(source.facts);
}

void LedgerExchange::on_save(Seat from, const SaveRows& save) {
  const uint64_t session = group_.session(from);
  const auto is_the_same = [&](const OwedAnswer& owed) {
    return owed.session == session && owed.number == save.number;
  };
  if (std::ranges::none_of(owed_, is_the_same))
    owed_.push_back({from, session, save.number, ledger_.save(save.rows)});
}

Micros LedgerExchange::poll(bool ready) {
  ready_ = ready;
  has_new_work_ = false;
  answer_saves();
  Micros next = std::min({advance_savings(ready), advance_readings(of_facts_), advance_readings(of_all_)});
  for (Seat member = 0; member < group_.size(); ++member) next = std::min(next, pull_from(member));
  return has_new_work_ ? clock_.now() : next;
}

Micros LedgerExchange::pull_from(Seat peer) {
  if ((group_.live_peers() & only(peer)) == 0) return kNever;
  Source& source = sources_[peer];
  if (std::exchange(source.session, group_.session(peer)) != source.session) {
    source.cursor = source.facts_cursor = 0;
    source.is_far_behind = true;
    source.in_flight = {};
    source.pull_at = 0;
  }
  const Micros now = clock_.now();
  const bool idle = source.in_flight.number == 0;
  if (now < source.pull_at && !(idle && source.all.last.number < source.hurried)) return source.pull_at;
  if (idle) source.in_flight = {++numbers_, now};
  group_.send(only(peer), PullRows{source.in_flight.number, source.cursor,
                                   source.is_far_behind ? ledger_.sums().list() : std::vector<BucketSum>(),
                                   source.facts_cursor});
  return source.pull_at = now + kSendRowsAgain;
}

void LedgerExchange::answer_saves() {
  for (; !owed_.empty() && ledger_.is_committed(owed_.front().commit); owed_.pop_front()) {
    const OwedAnswer& owed = owed_.front();
    if (group_.session(owed.to) == owed.session) group_.send(only(owed.to), RowsSaved{owed.number});
  }
}

Micros LedgerExchange::advance_savings(bool ready) {
  const Micros now = clock_.now();
  Micros next = kNever;
  for (auto entry = savings_.begin(); entry != savings_.end();) {
    auto& [number, saving] = *entry;
    if (ready && saving.commit == 0) saving.commit = ledger_.save(saving.rows);
    const MemberSet saved = group_.select([&, &saving = saving](Seat member) {
      return member == group_.self() ? saving.commit != 0 && ledger_.is_committed(saving.commit)
                                     : saving.saved_in[member] == group_.session(member);
    });
    if (group_.is_majority(saved) || now >= saving.fail_at) {
      savings_.extract(entry++).mapped().done(group_.is_majority(saved));
      continue;
    }
    if (now >= saving.send_at) {
      saving.send_at = now + kSendRowsAgain;
      group_.send(group_.peers() & ~saved, SaveRows{number, saving.rows});
    }
    next = std::min({next, saving.send_at, saving.fail_at});
    ++entry;
  }
  return next;
}

Micros LedgerExchange::advance_readings(Readings& readings) {
  const Micros now = clock_.now();
  while (!readings.waiting.empty()) {
    const Reading& reading = readings.waiting.front();
    const MemberSet read = group_.select([&](Seat member) {
      return member == group_.self()
                 ? is_trusted()
                 : (sources_[member].*readings.rows).last_trusted.number > reading.hurried;
    });
    const MemberSet unheard = group_.live_peers() & group_.select([&](Seat peer) {
      return (sources_[peer].*readings.rows).last.number <= reading.hurried;
    });
    const bool enough = group_.is_majority(read);
    const Micros due_at = reading.began_at + (!enough ? timeout_ : unheard != 0 ? kWaitForLivePeers : 0);
    if (now < due_at) return due_at;
    const ReadDone done = std::move(readings.waiting.front().done);
    readings.waiting.pop_front();
    done(enough ? read : 0);
  }
  return kNever;
}

void LedgerExchange::fail_all() {
  for (const auto& [number, saving] : std::exchange(savings_, {})) saving.done(false);
  for (Readings* readings : {&of_facts_, &of_all_}) {
    for (const Reading& reading : std::exchange(readings->waiting, {})) reading.done(0);
  }
}

}  // namespace moehub
