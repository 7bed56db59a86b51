#include "coordinator/upkeep/removed_groups.h"

#include "streams/ledger/usage_rows.h"
#include "streams/ledger/usage_tally.h"

namespace moehub {
namespace {

// Stored in the flat encoding, so that one group's rows are neighbours.
struct RemovedAccount {
  GroupId group = 0;
  Micros since_wall = 0;
  std::string key_name;
};

constexpr std::string_view kRemovalMark = "removal ";

// It passes over the rows of later eras, which may be millions.
UsageSums sums_before(Micros era, const LedgerCopy& ledger) {
  UsageSums sums;
  for (const LedgerRow& row : ledger.rows_of(RowKind::kEarlierUsage))
    add(sums[owner_in(row.key)], counts_in(row.counts));
  std::map<OwnedId, std::vector<Charge>> charges;
  for (RowKey next{RowKind::kUsage};; next.name += '\0') {
    auto rows = ledger.rows_from(next);
    if (rows.begin() == rows.end()) break;
    next.name = (*rows.begin()).key.name;
    const Account account = account_in(next);
    for (const LedgerRow& row : rows) {
      if (account.era >= era || row.key.name != next.name) break;
      if (row.key.serial == 0) {
        add(sums[account.owner], counts_in(row.counts));
      } else {
        charges[{account.owner, row.key.id}].push_back(charge_in(row));
      }
    }
  }
  for (auto& [stream, copies] : charges) {
    for (const Charge& one : streams_among(std::move(copies))) add(sums[stream.first], one.cost_at(kNever));
  }
  return sums;
}

}  // namespace

std::vector<LedgerRow> rows_of(const std::vector<RemovedGroup>& groups) {
  std::vector<LedgerRow> rows;
  for (const auto& [group, since_wall, owners] : groups) {
    for (const OwnersUsage& usage : owners) {
      Bytes name;
      wire::encode(RemovedAccount{group, since_wall, usage.name}, name);
      rows.push_back(row_of({RowKind::kRemovedUsage, {name.begin(), name.end()}}, usage.counts));
    }
  }
  return rows;
}

std::vector<RemovedGroup> removed_groups_in(const LedgerCopy& ledger) {
  std::vector<RemovedGroup> groups;
  for (const LedgerRow& row : ledger.rows_of(RowKind::kRemovedUsage)) {
    RemovedAccount account;
    if (!wire::decode(Bytes(row.key.name.begin(), row.key.name.end()), account)) continue;
    if (groups.empty() || groups.back().group != account.group ||
        groups.back().since_wall != account.since_wall)
      groups.push_back({account.group, account.since_wall});
    groups.back().owners.push_back({.name = account.key_name, .counts = counts_in(row.counts)});
  }
  return groups;
}

// In whole seconds, by which a hand-over names its counts.
std::vector<LedgerRow> rows_of_own_removal(Micros removed_wall) {
  const Micros era = removed_wall / kSecond * kSecond;
  const RowKey mark{RowKind::kUsageMark, std::string(kRemovalMark) + std::to_string(era)};
  return {{mark, static_cast<uint64_t>(era)}, row_of_restore(era)};
}

std::vector<CountsBeforeRemoval> counts_before_removals(const LedgerCopy& ledger) {
  std::vector<CountsBeforeRemoval> removals;
  for (const LedgerRow& mark : ledger.rows_from({RowKind::kUsageMark, std::string(kRemovalMark)})) {
    if (!mark.key.name.starts_with(kRemovalMark)) break;
    CountsBeforeRemoval& before =
        removals.emplace_back(CountsBeforeRemoval{static_cast<Micros>(mark.version)});
    for (const auto& [owner, counts] : sums_before(before.removed_wall, ledger))
      before.owners.push_back({.owner = owner, .counts = counts});
  }
  std::ranges::sort(removals, {}, &CountsBeforeRemoval::removed_wall);
  return removals;
}

}  // namespace moehub
