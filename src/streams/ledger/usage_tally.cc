#include "streams/ledger/usage_tally.h"

#include <algorithm>

#include "base/answer_layout.h"
#include "base/probe.h"
#include "streams/replication/group.h"

namespace moehub {
namespace {

// This keeps one turn of the lane under a millisecond.
constexpr size_t kFoldedPerTurn = 64;
constexpr Micros kShortestRenewal = 30 * kSecond;
// Below any restore's era, which is its time.
constexpr uint64_t kFirstEras = uint64_t{1} << 48;

UsageCounts cost_of(std::vector<Charge> charges) {
  UsageCounts cost{};
  for (const Charge& stream : streams_among(std::move(charges))) add(cost, stream.cost_at(kNever));
  return cost;
}

// Time alone refuses no choice, since a member that is away may have called for serving it.
UsageCounts cost_to_show(std::vector<Charge> charges, Micros wall) {
  UsageCounts cost{};
  for (const Charge& stream : streams_among(std::move(charges)))
    add(cost, stream.cost_at(stream.needs_verdict ? 0 : wall));
  return cost;
}

// Empty for a verdict on no stream.
std::optional<Charge> stream_of(const Charge& charge, std::vector<Charge> charges) {
  std::optional<Charge> found;
  for (const Charge& stream : streams_among(std::move(charges))) {
    if (charge.created_wall == 0 || stream.created_wall <= charge.created_wall) found = stream;
  }
  return found;
}

// Only the total of a stream's lowest era takes it, so its other rows move there.
Charge moved_to(const Charge& stream, Charge charge) {
  if (charge.created_wall != 0) {
    charge.counts = stream.counts;
    charge.ended_empty = false;
    charge = charge.standing_alone();
  }
  charge.account = stream.account;
  charge.fold_wall = std::max(charge.fold_wall, stream.fold_wall);
  charge.folded_at = std::min(charge.folded_at, kFoldedElsewhere);
  return charge;
}

// A list's first choices can expire before its last one begins.
bool may_yet_change(const Charge& stream, Micros wall) {
  return stream.awaits_verdict() && (stream.needs_verdict || stream.refusable_until >= wall);
}

// One that must stay moves on in whole steps, so that members which fold at once make the same rows.
std::optional<Charge> receipt_for(const Charge& stream, const FoldingTimes& times) {
  const bool is_receipt = stream.folded_at != 0;
  const bool must_stay = stream.created_wall < times.unread_until;
  if (is_receipt ? !must_stay : stream.spread == 0) return std::nullopt;
  Charge receipt = is_receipt ? stream : stream.receipt();
  if (!is_receipt && (!must_stay || receipt.fold_wall >= times.before)) return receipt;
  receipt.spread = std::max(kShortestRenewal, receipt.expires_wall - receipt.created_wall);
  receipt.fold_wall +=
      std::max<Micros>(0, times.before - receipt.fold_wall) / receipt.spread * receipt.spread;
  return receipt.receipt();
}

}  // namespace

void UsageTally::load() {
  const PackedRows& rows = ledger_.packed();
  LedgerRow row;
  for (const LedgerCopy::Slot slot : ledger_.slots()) {
    rows.unpack_into(slot, row);
    if (row.key.kind != RowKind::kUsage) continue;
    UsageCounts& sum = sum_for(account_in(row.key));
    if (row.key.serial == 0) {
      add(sum, counts_in(row.counts));
      continue;
    }
    by_id_.load(row.key.id, slot);
    if (const Charge charge = charge_in(row); charge.created_wall != 0) count(charge, sum);
    watch_notes(row);
  }
  // That took each charge for a stream, which is right unless it shares its id.
  std::set<OwnedId> shared;
  for (const LedgerCopy::Slot slot : by_id_.finish_loading())
    shared.emplace(owner_in(rows.unpack(slot).key), rows.id(slot));
  for (const OwnedId& stream : shared) {
    std::vector<Charge> charges = charges_of(stream);
    UsageCounts& sum = sums_[stream.first];
    for (const Charge& charge : charges) subtract(sum, cost_of({charge}));
    count_anew(stream, std::move(charges), sum);
  }
  ledger_.watch(RowKind::kUsage, std::bind_front(&UsageTally::on_change, this));
}

// 0 if there was no restore.
Micros UsageTally::restored_era() const {
  const std::optional<LedgerRow> restore = ledger_.find(row_of_restore(0).key);
  return !restore ? 0 : static_cast<Micros>(restore->version);
}

Micros UsageTally::era(const ReplicaGroup& group) const {
  if (const Micros restored = restored_era(); restored != 0) return restored;
  // The members of a new group come to the same one, and no other group does.
  return first_era_ != kNever ? first_era_ : static_cast<Micros>(group.boots_mark() % kFirstEras) + 1;
}

void UsageTally::begin_era(Micros wall) { ledger_.merge(row_of_restore(std::max(wall, restored_era() + 1))); }

void UsageTally::stamp(RecordOrigin& origin, const ReplicaGroup& group) const {
  origin.usage_era = era(group);
  origin.usage_folded_before = folded_before({origin.request.owner, origin.usage_era});
}

std::optional<LedgerRow> UsageTally::row_for(const StreamId& id, const RecordOrigin& origin,
                                             const RecordProgress& progress) const {
  const std::optional<Charge> charge = charge_for(id, origin, progress, progress.tokens.size());
  if (!charge) return std::nullopt;
  return row_of(was_ended_by_restore(origin.usage_era) ? charge->standing_alone() : *charge);
}

void UsageTally::charge(const StreamId& id, const RecordOrigin& origin, const RecordProgress& progress) {
  const std::optional<LedgerRow> row = row_for(id, origin, progress);
  if (!row) return;
  // A refill has pulled it already, and an old row is found far sooner by id than by key.
  for (const LedgerCopy::Slot slot : by_id_.candidates(id)) {
    if (ledger_.packed().unpack(slot) == *row) return;
  }
  ledger_.merge(*row);
}

void UsageTally::charge_dropped(const Record& record) {
  const bool is_noted =
      !record.ended() && record.length() > 0 &&
      (!was_ended_by_restore(record.origin.usage_era) || has_one_course_since_restore(record));
  if (!is_noted) return charge(record.id, record.origin, record.progress);
  const std::optional<Charge> longest =
      charge_for(record.id, record.origin, record.progress, record.length());
  if (!longest) return;
  const AnswerLayout layout(record.origin.request.generation);
  const uint32_t counted = std::max(record.saved_earlier, record.saved_in_doubt);
  // A write that is under way may never finish, and will be reported to nobody.
  const uint32_t on_disk = record.writing ? record.written_before : record.written;
  CopyNote note{CopyNote::kDraft, layout.shown_tokens_in(on_disk), layout.shown_tokens_in(counted)};
  std::ranges::transform(record.told, note.told.begin(),
                         std::bind_front(&AnswerLayout::shown_tokens_in, layout));
  LedgerRow row = row_of(*longest);
  add_note(row, members_, note);
  ledger_.merge(row);
}

// The restore has charged what its backup held, so the present members can speak for the rest. But another
// course's ending would replace their notes.
bool UsageTally::has_one_course_since_restore(const Record& record) const {
  return static_cast<Micros>(record.origin.restore) >= restored_era() && !members_.is_restored() &&
         std::ranges::none_of(charges_of({record.origin.request.owner, record.id}),
                              [](const Charge& one) { return one.ended || one.ended_empty; });
}

void UsageTally::charge_beginning(const Record& record) {
  std::optional<Charge> charge = charge_for(record.id, record.origin, record.progress, 0);
  if (!charge) return;
  charge->ended_empty = false;
  charge->counts = cost_of_beginning(record.origin.request);
  ledger_.merge(row_of(*charge));
}

void UsageTally::on_change(const LedgerRow* before, const LedgerRow* after, LedgerCopy::Slot slot) {
  const RowKey& key = (after != nullptr ? after : before)->key;
  const Account account = account_in(key);
  const OwnedId stream{account.owner, key.id};
  UsageCounts& sum = sum_for(account);
  if (key.serial == 0) {
    if (before != nullptr) subtract(sum, counts_in(before->counts));
    return add(sum, counts_in(after->counts));
  }
  std::vector<Charge> present = charges_of(stream);
  std::vector<Charge> former = present;
  const auto is_it = [&](const Charge& one) {
    return one.account == account && static_cast<uint64_t>(one.fold_wall) == key.serial;
  };
  if (before == nullptr) {
    by_id_.add(key.id, slot);
    present.push_back(charge_in(*after));
  } else if (after == nullptr) {
    by_id_.remove(key.id, slot);
    std::erase_if(present, is_it);
  } else {
    *std::ranges::find_if(former, is_it) = charge_in(*before);
  }
  subtract(sum, cost_of(std::move(former)));
  count_anew(stream, std::move(present), sum);
  if (awaiting_notes_.contains(stream) && !may_fall(stream, notes_of_all(members_)))
    awaiting_notes_.erase(stream);
  if (after != nullptr) watch_notes(*after);
}

void UsageTally::watch_notes(const LedgerRow& row) {
  if (!needs_notes(row)) return;
  const OwnedId stream{owner_in(row.key), row.key.id};
  changes_to_note_.insert(stream);
  if (charge_in(row, notes_of_all(members_)).tokens() < charge_in(row).tokens())
    awaiting_notes_.insert(stream);
}

bool UsageTally::may_fall(const OwnedId& stream, AwaitedNotes awaited) const {
  return cost_of(charges_of(stream, awaited)) != cost_of(charges_of(stream));
}

UsageCounts& UsageTally::sum_for(const Account& account) {
  accounts_.insert(account);
  if (account.era != 0) first_era_ = std::min(first_era_, account.era);
  return sums_[account.owner];
}

void UsageTally::count(const Charge& stream, UsageCounts& sum) {
  add(sum, stream.cost_at(kNever));
  if (stream.awaits_verdict()) awaiting_verdict_.emplace(stream.account.owner, stream.id);
  first_created_wall_ = std::min(first_created_wall_, stream.created_wall);
  group_ = stream.id.group();
}

void UsageTally::count_anew(const OwnedId& stream, std::vector<Charge> charges, UsageCounts& sum) {
  awaiting_verdict_.erase(stream);
  for (const Charge& one : streams_among(std::move(charges))) count(one, sum);
}

std::vector<LedgerRow> UsageTally::rows_of(const OwnedId& stream) const {
  std::vector<LedgerRow> rows;
  for (const LedgerCopy::Slot slot : by_id_.candidates(stream.second)) {
    LedgerRow row = ledger_.packed().unpack(slot);
    if (OwnedId(owner_in(row.key), row.key.id) == stream) rows.push_back(std::move(row));
  }
  return rows;
}

std::vector<Charge> UsageTally::charges_of(const OwnedId& stream, AwaitedNotes awaited) const {
  std::vector<Charge> charges;
  for (const LedgerRow& row : rows_of(stream)) charges.push_back(charge_in(row, awaited));
  return charges;
}

// The streams that await a verdict or still run, each with its running copies.
std::map<OwnedId, std::vector<Charge>> UsageTally::unsettled_among(const std::vector<Charge>& running) const {
  std::map<OwnedId, std::vector<Charge>> unsettled;
  for (const OwnedId& stream : awaiting_verdict_) unsettled[stream];
  for (const Charge& charge : running) {
    if (charge.fold_wall >= folded_before(charge.account))
      unsettled[{charge.account.owner, charge.id}].push_back(charge);
  }
  return unsettled;
}

UsageSums UsageTally::sums_at(Micros wall, const std::vector<Charge>& running, AwaitedNotes awaited) const {
  UsageSums sums = sums_;
  std::map<OwnedId, std::vector<Charge>> unsettled = unsettled_among(running);
  for (const OwnedId& stream : awaiting_notes_) unsettled[stream];
  for (auto& [stream, charges] : unsettled) {
    std::vector<Charge> stored = charges_of(stream);
    subtract(sums[stream.first], cost_of(stored));
    if (awaiting_notes_.contains(stream)) stored = charges_of(stream, awaited);
    charges.insert(charges.end(), stored.begin(), stored.end());
    add(sums[stream.first], cost_to_show(std::move(charges), wall));
  }
  return sums;
}

std::vector<Charge> UsageTally::awaiting_verdict(const std::vector<Charge>& running) const {
  std::vector<Charge> choices;
  std::ranges::copy_if(running, std::back_inserter(choices), &Charge::awaits_verdict);
  std::vector<Charge> awaiting;
  for (auto& [stream, charges] : unsettled_among(choices)) {
    std::ranges::copy(charges_of(stream), std::back_inserter(charges));
    std::ranges::copy_if(streams_among(std::move(charges)), std::back_inserter(awaiting),
                         [](const Charge& one) { return one.awaits_verdict() && one.needs_verdict; });
  }
  return awaiting;
}

Micros UsageTally::folded_before(const Account& account) const {
  const std::optional<LedgerRow> total = ledger_.find(key_of(account));
  return !total ? 0 : static_cast<Micros>(total->version);
}

// An era that a restore ended is folded no further, since a later backup can add streams among its charges.
Micros UsageTally::due_before(const Account& account, Micros wall) const {
  return was_ended_by_restore(account.era) ? 0 : wall;
}

auto UsageTally::parts_before(const Account& account, Micros wall) const {
  RowKey first = key_of(account);
  first.serial = 1;
  return ledger_.rows_from(first) | std::views::take_while([=](const LedgerRow& row) {
           return row.key.name == first.name && static_cast<Micros>(row.key.serial) < wall;
         });
}

bool UsageTally::has_charges_before(Micros wall) const {
  return std::ranges::any_of(accounts_, [&](const Account& account) {
    return !parts_before(account, due_before(account, wall)).empty();
  });
}

bool UsageTally::fold_some(const FoldingTimes& times) {
  size_t left = kFoldedPerTurn;
  auto next = next_to_fold_ ? accounts_.find(*next_to_fold_) : accounts_.begin();
  for (; next != accounts_.end(); ++next) {
    next_to_fold_ = *next;
    const auto [rows, parts] = fold(*next, times, left);
    if (parts == 0) continue;
    MOEHUB_PROBE("usage.folded");
    // Peers pull them in this order, so none has the total without its receipts.
    for (const LedgerRow& row : rows) ledger_.merge(row);
    if (parts >= left) return true;
    left -= parts;
  }
  next_to_fold_.reset();
  return false;
}

// The total must not end between two rows of one stream, or the later one would count again.
UsageTally::Folding UsageTally::fold(const Account& account, const FoldingTimes& times, size_t limit) const {
  const Micros wall = due_before(account, times.before);
  const std::optional<LedgerRow> stored = ledger_.find(key_of(account));
  LedgerRow total = !stored ? LedgerRow{key_of(account)} : *stored;
  UsageCounts sum = counts_in(total.counts);
  Folding folding;
  std::vector<LedgerRow> left_behind;
  size_t seen = 0;
  Micros reach = 0;  // the last row of any stream that has been seen
  const auto end_total = [&] {
    total.version = reach + 1;
    total.counts.assign(sum.begin(), sum.end());
    std::ranges::move(std::exchange(left_behind, {}), std::back_inserter(folding.rows));
    folding.parts = seen;
  };
  for (const LedgerRow& row : parts_before(account, wall)) {
    const Charge charge = charge_in(row);
    if (seen > 0 && charge.fold_wall > reach) end_total();
    if (folding.parts >= limit) break;
    ++seen;
    reach = std::max(reach, charge.fold_wall);
    const OwnedId id{account.owner, charge.id};
    const std::optional<Charge> stream = stream_of(charge, charges_of(id));
    if ((stream && may_yet_change(*stream, wall)) ||
        (awaiting_notes_.contains(id) && may_fall(id, times.awaited))) {
      reach = kNever;
      break;
    }
    if (stream && stream->account != account) {
      left_behind.push_back(row_of(moved_to(*stream, charge)));
    } else if (stream && charge.created_wall != 0) {
      reach = std::max(reach, stream->fold_wall);
      if (stream->fold_wall != charge.fold_wall) continue;
      add(sum, stream->cost_at(kNever));
      if (const auto receipt = receipt_for(*stream, times)) left_behind.push_back(row_of(*receipt));
    }
  }
  if (seen > folding.parts && reach < wall) end_total();
  folding.rows.push_back(std::move(total));
  return folding;
}

}  // namespace moehub
