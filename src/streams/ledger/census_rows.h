#pragma once

#include "base/ids.h"
#include "protocol/groups.h"
#include "protocol/ledger.h"
#include "protocol/members.h"
#include "streams/ledger/ledger.h"

namespace moehub {

// Stored in the flat encoding. journal/ledger.md says what each row holds.
struct CensusRowName {
  enum Topic : uint8_t { kFact, kBirth, kUnlisted, kPlacement, kTenure, kWelcome, kRestoredStreams };

  Topic topic = kFact;
  GroupId group = 0;
  NodeId member = 0;
};

RowKey key_of(const CensusRowName& name);
LedgerRow row_of(const GroupFact& fact);

// The generation in which the group took its streams, or 1 more once that is over. 0 if it is not known yet.
uint64_t tenure_in(const LedgerCopy& ledger);
LedgerRow row_of_tenure(uint64_t tenure);
// 0 if none has been drawn yet.
uint64_t birth_in(const LedgerCopy& ledger);
LedgerRow row_of_birth(uint64_t birth);
// Under 0.14.0 or earlier, whose groups served without being welcomed by the others.
bool was_born_unintroduced(const LedgerCopy& ledger);
// The generation in which every other group had saved that this one exists, or 0.
uint64_t welcome_in(const LedgerCopy& ledger);
LedgerRow row_of_welcome(uint64_t generation);
Tenure tenure_of_store(const LedgerCopy& ledger);

}  // namespace moehub
