#include "streams/ledger/census_rows.h"

namespace moehub {

RowKey key_of(const CensusRowName& name) {
  Bytes bytes;
  wire::encode(name, bytes);
  return {RowKind::kGroupFact, {bytes.begin(), bytes.end()}};
}

LedgerRow row_of(const GroupFact& fact) {
  return {.key = key_of({CensusRowName::kFact, fact.group}),
          .version = fact.generation,
          .counts = {fact.birth, static_cast<uint64_t>(fact.longest_life), fact.was_given_keys,
                     fact.common_format, static_cast<uint64_t>(fact.removed_wall)}};
}

uint64_t tenure_in(const LedgerCopy& ledger) {
  static const RowKey key = row_of_tenure(0).key;
  return ledger.find(key).value_or(LedgerRow{}).version;
}

LedgerRow row_of_tenure(uint64_t tenure) { return {key_of({CensusRowName::kTenure}), tenure}; }

uint64_t birth_in(const LedgerCopy& ledger) {
  return ledger.find(key_of({CensusRowName::kBirth})).value_or(LedgerRow{}).version;
}

LedgerRow row_of_birth(uint64_t birth) {
  return {.key = key_of({CensusRowName::kBirth}), .version = birth, .counts = {1}};
}

bool was_born_unintroduced(const LedgerCopy& ledger) {
  const std::optional<LedgerRow> row = ledger.find(key_of({CensusRowName::kBirth}));
  return row && row->counts.empty();
}

uint64_t welcome_in(const LedgerCopy& ledger) {
  return ledger.find(row_of_welcome(0).key).value_or(LedgerRow{}).version;
}

LedgerRow row_of_welcome(uint64_t generation) { return {key_of({CensusRowName::kWelcome}), generation}; }

// A group that was removed empty is ready for the next generation, which may go to another.
Tenure tenure_of_store(const LedgerCopy& ledger) {
  Tenure tenure{tenure_in(ledger), birth_in(ledger)};
  for (const LedgerRow& row : ledger.rows_of(RowKind::kGroupFact)) {
    if (!row.key.name.starts_with(static_cast<char>(CensusRowName::kFact))) break;
    if (row.version % 2 == 0 && tenure.birth != 0 && !row.counts.empty() && row.counts[0] == tenure.birth)
      tenure.generation = row.version;
  }
  return tenure;
}

}  // namespace moehub
