#include "streams/ledger/census_rows.h"

namespace moehub {

RowKey key_of(const CensusRowName& name) {
  Bytes bytes;
  wire::encode(name, bytes);
  return {RowKind::kGroupFact, {bytes.begin(), bytes.end()}};
}

uint64_t tenure_in(const LedgerCopy& ledger) {
  static const RowKey key = row_of_tenure(0).key;
  return ledger.find(key).value_or(LedgerRow{}).version;
}

LedgerRow row_of_tenure(uint64_t tenure) { return {key_of({CensusRowName::kTenure}), tenure}; }

}  // namespace moehub
