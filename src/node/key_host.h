#pragma once

#include <memory>

#include "api/keys/keeper.h"
#include "coordinator/coordinator.h"

namespace moehub {

// Keeps the facts about keys as rows of the coordinator's ledger. Both must outlive it, and the coordinator
// be polled after whoever saves through it.
std::unique_ptr<KeyHost> make_key_host(Coordinator& coordinator, Membership& membership);

}  // namespace moehub
