#pragma once

// A list with an Idempotency-Key is charged choice by choice, so its model must stay until a retry has begun
// the rest. The choices are in any groups, and the first one's keeps these rows of journal/ledger.md.

#include <vector>

#include "protocol/closure.h"
#include "protocol/ledger.h"
#include "streams/replica.h"

namespace moehub {

// `life` is the longest that a stream which is saved now can last.
std::vector<LedgerRow> rows_of_begun_list(Replica& replica, const StreamId& first_choice, Micros life,
                                          uint64_t model_fingerprint);
// Every choice has been saved.
std::vector<LedgerRow> rows_of_whole_list(Replica& replica, const StreamId& first_choice, Micros life);

// Those that a retry can still join. Linear in the number of keyed lists.
std::vector<StreamsOfModel> count_half_begun_lists(Replica& replica);

}  // namespace moehub
