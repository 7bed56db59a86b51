#include "streams/ledger/usage_tally.h"

#include <algorithm>

#include "base/probe.h"

namespace moehub {
namespace {

// Keeps one turn of the lane under a millisecond.
constexpr size_t kFoldedPerTurn = 64;

UsageCounts cost_of(std::vector<Charge> charges, Micros wall = kNever) {
  UsageCounts cost{};
  for (const Charge& stream : streams_among(std::move(charges))) add(cost, stream.cost_at(wall));
  return cost;
}

}  // namespace

UsageTally::UsageTally(LedgerCopy& ledger) : ledger_(ledger) {
  ledger.watch(RowKind::kUsage, std::bind_front(&UsageTally::on_change, this));
}

void UsageTally::charge(const StreamId& id, const RecordOrigin& origin, const RecordProgress& progress) {
  if (const std::optional<Charge> charge = charge_for(id, origin, progress, progress.tokens.size()))
    ledger_.merge(row_of(*charge));
}

void UsageTally::on_change(const LedgerRow* before, const LedgerRow* after) {
  const RowKey& key = (after != nullptr ? after : before)->key;
  const OwnedId stream{owner_in(key), key.id};
  UsageCounts& sum = sums_[stream.first];
  if (key.serial == 0) {
    if (before != nullptr) subtract(sum, counts_in(before->counts));
    return add(sum, counts_in(after->counts));
  }
  const auto first = by_id_.lower_bound(stream);
  std::vector<Charge> present = charges_from(first, stream);
  std::vector<Charge> former = present;
  const auto is_it = [&](const Charge& one) { return static_cast<uint64_t>(one.fold_wall) == key.serial; };
  if (before == nullptr) {
    by_id_.emplace_hint(first, stream, after);
    present.push_back(charge_in(*after));
  } else if (after == nullptr) {
    by_id_.erase(std::ranges::find(first, by_id_.end(), before, &ById::value_type::second));
    std::erase_if(present, is_it);
  } else {
    *std::ranges::find_if(former, is_it) = charge_in(*before);
  }
  subtract(sum, cost_of(std::move(former)));

  awaiting_verdict_.erase(stream);
  for (const Charge& one : streams_among(std::move(present))) {
    add(sum, one.cost_at(kNever));
    if (one.awaits_verdict()) awaiting_verdict_.insert(stream);
    first_created_wall_ = std::min(first_created_wall_, one.created_wall);
    group_ = key.id.group();
  }
}

std::vector<Charge> UsageTally::charges_from(ById::const_iterator first, const OwnedId& stream) const {
  std::vector<Charge> charges;
  for (; first != by_id_.end() && first->first == stream; ++first)
    charges.push_back(charge_in(*first->second));
  return charges;
}

UsageSums UsageTally::sums_at(Micros wall, const std::vector<Charge>& running) const {
  UsageSums sums = sums_;
  std::map<OwnedId, std::vector<Charge>> unsettled;
  for (const OwnedId& stream : awaiting_verdict_) unsettled[stream];
  for (const Charge& charge : running) {
    if (charge.fold_wall >= folded_before(charge.owner))
      unsettled[{charge.owner, charge.id}].push_back(charge);
  }
  for (auto& [stream, charges] : unsettled) {
    const std::vector<Charge> summed = charges_of(stream);
    subtract(sums[stream.first], cost_of(summed));
    charges.insert(charges.end(), summed.begin(), summed.end());
    add(sums[stream.first], cost_of(std::move(charges), wall));
  }
  return sums;
}

Micros UsageTally::folded_before(OwnerId owner) const {
  const LedgerRow* total = ledger_.find(key_of(RowKind::kUsage, owner));
  return total == nullptr ? 0 : static_cast<Micros>(total->version);
}

auto UsageTally::parts_before(OwnerId owner, Micros wall) const {
  RowKey first = key_of(RowKind::kUsage, owner);
  first.serial = 1;
  return ledger_.rows_from(first) | std::views::take_while([=](const LedgerRow& row) {
           return owner_in(row.key) == owner && static_cast<Micros>(row.key.serial) < wall;
         });
}

bool UsageTally::has_charges_before(Micros wall) const {
  return std::ranges::any_of(sums_ | std::views::keys,
                             [&](OwnerId owner) { return !parts_before(owner, wall).empty(); });
}

bool UsageTally::fold_some_before(Micros wall) {
  size_t left = kFoldedPerTurn;
  for (auto next = sums_.lower_bound(next_to_fold_); next != sums_.end(); ++next) {
    next_to_fold_ = next->first;
    const auto [total, folded] = fold(next->first, wall, left);
    if (folded == 0) continue;
    MOEHUB_PROBE("usage.folded");
    ledger_.merge(total);
    if (folded >= left) return true;
    left -= folded;
  }
  next_to_fold_ = 0;
  return false;
}

UsageCounts UsageTally::total_before(OwnerId owner, Micros wall) const {
  return counts_in(fold(owner, wall, SIZE_MAX).first.counts);
}

// The new total, and how many parts it adds. It must not end between two rows of one stream, or the later one
// would count again.
std::pair<LedgerRow, size_t> UsageTally::fold(OwnerId owner, Micros wall, size_t limit) const {
  const RowKey key = key_of(RowKind::kUsage, owner);
  const LedgerRow* stored = ledger_.find(key);
  LedgerRow total = stored == nullptr ? LedgerRow{key} : *stored;
  UsageCounts sum = counts_in(total.counts);
  size_t seen = 0;
  size_t folded = 0;
  Micros reach = 0;  // the last row of any stream that has been seen
  const auto end_total = [&] {
    total.version = reach + 1;
    total.counts.assign(sum.begin(), sum.end());
    folded = seen;
  };
  for (const LedgerRow& row : parts_before(owner, wall)) {
    const Charge charge = charge_in(row);
    if (seen > 0 && charge.fold_wall > reach) end_total();
    if (folded >= limit) break;
    ++seen;
    reach = std::max(reach, charge.fold_wall);
    for (const Charge& stream : streams_among(charges_of({owner, charge.id}))) {
      if (stream.created_wall > charge.created_wall || stream.fold_wall < charge.fold_wall) continue;
      reach = std::max(reach, stream.fold_wall);
      if (stream.fold_wall == charge.fold_wall) add(sum, stream.cost_at(kNever));
    }
  }
  if (seen > folded && reach < wall) end_total();
  return {total, folded};
}

}  // namespace moehub
