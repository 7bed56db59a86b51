#pragma once

#include <map>
#include <vector>

#include "protocol/key_search.h"
#include "streams/ledger/ledger.h"

namespace moehub {

// Says that a stream which was saved there may last until then.
LedgerRow row_of(const KeyTarget& target, Micros until_wall);

// Where, and under which epochs, those who have searched this group for an Idempotency-Key were to save it.
// These are rows of the ledger, since nothing else may tell a node with another cluster file where to look.
class KeyTargets {
 public:
  explicit KeyTargets(LedgerCopy& ledger) : ledger_(ledger) {}

  // Whether this member's disk has the query's target. If not, it soon will.
  bool keep(const KeyQuery& query, Micros until_wall);

 private:
  struct Renewal {
    Micros saved_until = 0;
    Micros written_until = 0;
    uint64_t commit = 0;
  };

  LedgerCopy& ledger_;
  std::map<KeyTarget, Renewal> renewals_;
};

std::vector<Lapsing<KeyTarget>> key_targets_in(const LedgerCopy& ledger, Micros wall, bool only_own = false);

}  // namespace moehub
