#include "streams/replication/key_targets.h"

#include "streams/records/record.h"

namespace moehub {
namespace {

// A row is renewed before it is needed, so under steady use no search waits for the disk.
constexpr Micros kRenewalPeriod = 15 * kSecond;

}  // namespace

LedgerRow row_of(const KeyTarget& target, Micros until_wall) {
  Bytes name;
  wire::encode(target, name);
  return {{RowKind::kKeyPlacement, {name.begin(), name.end()}}, static_cast<uint64_t>(until_wall)};
}

bool KeyTargets::keep(const KeyQuery& query, Micros until_wall) {
  const KeyTarget target{query.target(), query.epoch};
  Renewal& renewal = renewals_[target];
  if (ledger_.is_committed(renewal.commit)) {
    renewal.saved_until = renewal.written_until;
    if (renewal.written_until < later_by(until_wall, kRenewalPeriod)) {
      renewal.written_until = later_by(until_wall, 2 * kRenewalPeriod);
      LedgerRow row = row_of(target, renewal.written_until);
      if (target.group == query.id.group()) row.value = {1};
      renewal.commit = ledger_.save({row});
    }
  }
  return renewal.saved_until >= until_wall;
}

std::vector<Lapsing<KeyTarget>> key_targets_in(const LedgerCopy& ledger, Micros wall, bool only_own) {
  std::vector<Lapsing<KeyTarget>> targets;
  for (const LedgerRow& row : ledger.rows_of(RowKind::kKeyPlacement)) {
    if (only_own && row.value.empty()) continue;
    const auto until_wall = static_cast<Micros>(row.version);
    if (KeyTarget target;
        until_wall > wall && wire::decode(Bytes(row.key.name.begin(), row.key.name.end()), target))
      targets.push_back({target, until_wall - wall});
  }
  return targets;
}

}  // namespace moehub
