#pragma once

#include <memory>
#include <vector>

#include "api/keys/counter.h"
#include "api/keys/keeper.h"
#include "coordinator/coordinator.h"
#include "streams/ledger/usage.h"

namespace moehub {

// Keeps the facts about keys as rows of the coordinator's ledger. Both must outlive it, and the coordinator
// be polled after whoever saves through it. The names in `old_usage` are taken even before it is imported.
std::unique_ptr<KeyHost> make_key_host(Coordinator& coordinator, Membership& membership,
                                       const std::vector<OldUsage>& old_usage);

std::unique_ptr<DebtBook> make_debt_book(Replica& replica);

}  // namespace moehub
