#include "coordinator/upkeep/removed_groups.h"

#include "streams/ledger/usage_rows.h"

namespace moehub {
namespace {

// Stored in the flat encoding, so that one group's rows are neighbours.
struct RemovedAccount {
  GroupId group = 0;
  Micros since_wall = 0;
  std::string key_name;
};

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

}  // namespace moehub
