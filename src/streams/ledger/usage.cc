#include "streams/ledger/usage.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/answer_layout.h"
#include "streams/records/record_table.h"

namespace moehub {
namespace {

constexpr Micros kFoldPeriod = 10 * kSecond;
// A peer drops in one turn all that was folded since its last pull. This still folds 6,400 streams a second.
constexpr Micros kFoldingGap = 10 * kMillisecond;
// About 2 MB.
constexpr size_t kRunningChargesPerPage = 16384;
// The first wait, which is about one commit. Later ones grow with the time that has passed.
constexpr Micros kTimeForSaves = 10 * kMillisecond;
// For a live peer to hear of an erasure, and say what it held.
constexpr Micros kTimeForNotes = kSecond;

// It has the time before which that member has charged all the streams that it held, and its last_expiries_.
RowKey key_of_mark(NodeId member) { return {RowKind::kUsageMark, std::to_string(member)}; }

FoldingTimes folding_times(Micros wall, std::span<const LedgerRow> marks, MemberSet read) {
  FoldingTimes times{.before = wall};
  for (Seat member = 0; member < marks.size(); ++member) {
    if ((read & only(member)) == 0) continue;
    times.before = std::min<Micros>(times.before, count_at(marks[member], 0));
    for (Seat other = 0; other < marks.size(); ++other) {
      if ((read & only(other)) == 0)
        times.unread_until = std::max<Micros>(times.unread_until, count_at(marks[member], 1 + other));
    }
  }
  return times;
}

LedgerRow row_of_name(OwnerId owner, const std::string& name) {
  return {.key = key_of(RowKind::kOwnerName, owner), .value = {name.begin(), name.end()}};
}

}  // namespace

Usage::Usage(ReplicaGroup& group, RecordTable& table, LedgerExchange& ledger, const Clock& clock,
             const ReplicaOptions& options)
    : group_(group),
      table_(table),
      ledger_(ledger),
      clock_(clock),
      verdicts_(group, table, ledger, options),
      timeout_(options.open_timeout),
      margin_(options.max_clock_skew + options.longest_delay) {}

void Usage::read(ReadDone done) { ask({std::move(done), clock_.now() + timeout_}); }

// The question goes first, so that a stream which is no longer running is among the rows.
void Usage::ask(Reading reading) {
  const uint64_t number = ++numbers_;
  answers_[number];
  group_.send(group_.peers(), AskRunningCharges{number});
  ledger_.read([this, number, reading = std::move(reading)](MemberSet read) mutable {
    RunningAnswers answers = std::move(answers_.extract(number).mapped());
    if (read == 0) return reading.done({});
    answers.add(group_.self(), {.charges = running(), .may_lack_some = !group_.current()});
    if (try_to_show(reading, answers, read & answers.whole())) return;
    const Micros left = reading.fail_at - clock_.now();
    if (left <= 0) return reading.done({});
    awaiting_saves_.emplace(clock_.now() + kTimeForSaves + (timeout_ - left) / 4, std::move(reading));
  });
}

// A longer copy may have been saved together with a member that is away. Repair soon puts it on the rest.
bool Usage::try_to_show(Reading& reading, const RunningAnswers& answers, MemberSet trusted) {
  if (!group_.is_majority(trusted)) return false;
  const std::vector<Charge> least = answers.least(trusted, group_);
  if (awaits_verdicts(reading, least)) return false;
  const bool is_patient = clock_.now() < reading.fail_at - timeout_ + kTimeForNotes;
  UsageSums most = sums(answers.most(trusted, group_));
  UsageSums saved = sums(least, is_patient ? group_.alive() : 0);
  if (!reading.owed) reading.owed = most;
  for (auto& [owner, owed] : *reading.owed) {
    std::ranges::transform(owed, most[owner], owed.begin(), std::ranges::min);
    if (!std::ranges::equal(owed, saved[owner], std::less_equal())) return false;
  }
  show(saved, reading.done);
  return true;
}

// Later ones do not hold it up, since a busy group always has some.
bool Usage::awaits_verdicts(Reading& reading, const std::vector<Charge>& running) {
  const std::set<OwnedId> due = verdicts_.due(running);
  if (!reading.choices) reading.choices = due;
  std::erase_if(*reading.choices, [&](const OwnedId& choice) { return !due.contains(choice); });
  verdicts_.decide(*reading.choices);
  return !reading.choices->empty();
}

void Usage::on_message(Seat from, const Envelope& envelope) {
  unheard_ &= ~only(from);
  envelope.handle<AskRunningCharges>(
      [&](const AskRunningCharges& question) { answer(from, question.number); });
  envelope.handle<RunningCharges>([&](RunningCharges& page) {
    const auto answers = answers_.find(page.number);
    if (answers != answers_.end()) answers->second.add(from, std::move(page));
  });
}

void Usage::answer(Seat asker, uint64_t number) {
  const std::vector<RunningCharge> charges = running();
  const auto last_page = static_cast<uint32_t>(charges.size() / kRunningChargesPerPage);
  for (uint32_t page = 0; page <= last_page; ++page) {
    const auto rest = std::span(charges).subspan(page * kRunningChargesPerPage);
    const auto part = rest.first(std::min(rest.size(), kRunningChargesPerPage));
    group_.send(only(asker),
                RunningCharges{number, {part.begin(), part.end()}, page, last_page, !group_.current()});
  }
}

std::vector<RunningCharge> Usage::running() const {
  std::vector<RunningCharge> charges;
  for (const auto& [id, record] : table_.in_memory()) {
    auto charge = charge_for(id, record->origin, record->progress, record->length());
    if (!charge || record->ended() || record->dropped) continue;
    const uint64_t held = std::exchange(charge->counts[kCompletionTokens], charge->saved.count);
    const bool counts = !record->writing && !record->sealed() && !record->diverged;
    const AnswerLayout layout(record->origin.request.generation);
    charges.push_back({*charge, counts ? layout.shown_tokens_in(record->written) : 0, held});
  }
  return charges;
}

void Usage::note_begun(const StreamId& id) {
  if (const Record* record = table_.find(id); record != nullptr && record->length() == 0)
    table_.tally().charge_beginning(*record);
}

UsageSums Usage::sums(const std::vector<Charge>& running, MemberSet awaited) const {
  UsageSums sums =
      table_.tally().sums_at(group_.time().confirmed_wall(), running, {mark_of_members(group_), awaited});
  for (const LedgerRow& row : ledger_.rows().rows_of(RowKind::kEarlierUsage))
    add(sums[owner_in(row.key)], counts_in(row.counts));
  // An earlier reading may have heard a member that is now away.
  for (const LedgerRow& row : ledger_.rows().rows_of(RowKind::kUsageShown))
    raise(sums[owner_in(row.key)], counts_in(row.counts));
  return sums;
}

// A majority saves it first, so that no later reading is lower.
void Usage::show(const UsageSums& sums, const ReadDone& done) {
  std::vector<LedgerRow> rows{since_row()};
  UsageReading reading{start_in(rows.front())};
  for (const auto& [owner, counts] : sums) {
    reading.owners.push_back({owner, name_of(owner), counts});
    rows.push_back(row_of(key_of(RowKind::kUsageShown, owner), counts));
  }
  std::erase_if(rows, [this](const LedgerRow& row) { return saved_[row.key] == row; });
  if (rows.empty()) return done(std::move(reading));
  ledger_.save(rows, [this, rows, reading = std::move(reading), done](bool saved) {
    if (!saved) return done({});
    for (const LedgerRow& row : rows) saved_[row.key] = row;
    done(reading);
  });
}

LedgerRow Usage::since_row() const {
  Micros wall = std::min(group_.wall(), table_.tally().first_created_wall());
  for (const auto& [id, record] : table_.in_memory())
    wall = std::min(wall, record->origin.request.created_wall);
  LedgerRow row = row_of_start(std::max<Micros>(0, wall), table_.tally().group());
  if (const std::optional<LedgerRow> known = ledger_.rows().find(row.key)) merge_into(row, *known);
  return row;
}

std::string Usage::name_of(OwnerId owner) const {
  const std::optional<LedgerRow> row = ledger_.rows().find(key_of(RowKind::kOwnerName, owner));
  return !row ? "" : std::string(row->value.begin(), row->value.end());
}

void Usage::settle(OwnerId owner, const StreamId& id, ListVerdict verdict, SaveDone done) {
  verdicts_.settle({owner, id}, verdict, std::move(done));
}

void Usage::name(OwnerId owner, const std::string& name) {
  if (table_.ready()) table_.ledger().merge(row_of_name(owner, name));
}

void Usage::import(OldUsage old, SaveDone done) {
  ledger_.read([this, old = std::move(old), done = std::move(done)](MemberSet read) {
    if (read == 0) return done(false);
    std::vector<LedgerRow> rows{row_of_start(old.counts.since_wall)};
    const std::string file = name_in_ledger(old);
    for (const auto& [owner, name, counts] : old.counts.owners) {
      rows.push_back(row_of(key_of(RowKind::kEarlierUsage, owner, file), counts));
      if (!name.empty()) rows.push_back(row_of_name(owner, name));
    }
    ledger_.save(std::move(rows), done);
  });
}

// A backup has an earlier state of some file, which is known by the moment at which it was begun.
std::string Usage::name_in_ledger(const OldUsage& old) const {
  const std::string begun = fmt::format("{} ", old.counts.since_wall);
  std::string own = begun + old.coordinator;
  std::string name = own;
  for (const LedgerRow& row : ledger_.rows().rows_of(RowKind::kEarlierUsage)) {
    const std::string known = row.key.name.substr(sizeof(OwnerId));
    if (known == own) return own;
    if (old.from_backup && known.starts_with(begun)) name = known;
  }
  return name;
}

std::set<OwnerId> Usage::owners() const {
  std::set<OwnerId> owners(table_.owners().begin(), table_.owners().end());
  for (const auto& [owner, counts] : table_.tally().sums_at(kNever, {})) owners.insert(owner);
  for (const LedgerRow& row : ledger_.rows().rows_of(RowKind::kEarlierUsage))
    owners.insert(owner_in(row.key));
  return owners;
}

Micros Usage::poll() {
  const auto next_reading = [this] {
    return awaiting_saves_.empty() ? kNever : awaiting_saves_.begin()->first;
  };
  while (next_reading() <= clock_.now())
    ask(std::move(awaiting_saves_.extract(awaiting_saves_.begin()).mapped()));
  return std::min(next_reading(), fold());
}

void Usage::fail_all() {
  for (const auto& [due, reading] : std::exchange(awaiting_saves_, {})) reading.done({});
}

Micros Usage::fold() {
  if (!table_.ready() || !group_.current()) return kNever;
  if (clock_.now() < fold_at_) return fold_at_;
  if (folding_.before == 0) {
    verdicts_.decide(verdicts_.due({}));
    note_members_heard();
    begin_folding();
  } else if (table_.tally().fold_some(folding_)) {
    return fold_at_ = clock_.now() + kFoldingGap;
  } else {
    folding_ = {};
  }
  return fold_at_ = clock_.now() + kFoldPeriod;
}

// A member makes a keyed record only after asking a majority.
void Usage::note_members_heard() {
  const MemberSet unheard = std::exchange(unheard_, group_.peers());
  for (Seat member = 0; member < group_.size(); ++member) {
    if ((unheard & only(member)) == 0)
      last_expiries_[member] = std::max(last_expiries_[member], later_by(group_.last_expiry_wall(), margin_));
  }
}

// Every saved stream was on a majority. So once a trusted majority has charged all that it held before some
// time, and has been read since, no charge from before then is missing.
void Usage::begin_folding() {
  Micros wall = group_.time().confirmed_wall() - margin_;
  if (!table_.tally().has_charges_before(wall)) return;
  for (const RunningCharge& one : running()) wall = std::min(wall, one.saved.fold_wall);
  LedgerRow own_mark{.key = key_of_mark(group_.node(group_.self())), .counts = {static_cast<uint64_t>(wall)}};
  own_mark.counts.insert(own_mark.counts.end(), last_expiries_.begin(), last_expiries_.end());
  table_.ledger().merge(own_mark);
  table_.ledger().merge(since_row());
  std::array<LedgerRow, kMaxMembers> marks;
  for (Seat member = 0; member < group_.size(); ++member)
    marks[member] = ledger_.rows().find(key_of_mark(group_.node(member))).value_or(LedgerRow{});
  ledger_.read([this, wall, marks](MemberSet read) {
    if (read == 0) return;
    folding_ = folding_times(wall, marks, read);
    folding_.awaited = {mark_of_members(group_), group_.everyone() & ~group_.lost()};
    if (folding_.before != 0) fold_at_ = 0;
  });
}

}  // namespace moehub
