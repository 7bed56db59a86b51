#pragma once

#include "base/ids.h"
#include "protocol/ledger.h"
#include "protocol/members.h"
#include "streams/ledger/ledger.h"

namespace moehub {

// Stored in the flat encoding. docs/reference/scaling.md says what each row holds.
struct CensusRowName {
  enum Topic : uint8_t { kFact, kBirth, kUnlisted, kPlacement, kTenure };

  Topic topic = kFact;
  GroupId group = 0;
  NodeId member = 0;
};

RowKey key_of(const CensusRowName& name);

// The generation in which the group took its streams, or 1 more once that is over. 0 if it is not known yet.
uint64_t tenure_in(const LedgerCopy& ledger);
LedgerRow row_of_tenure(uint64_t tenure);
// 0 if none has been drawn yet.
uint64_t birth_in(const LedgerCopy& ledger);
Tenure tenure_of_store(const LedgerCopy& ledger);

}  // namespace moehub
