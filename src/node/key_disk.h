#pragma once

#include <memory>

#include "api/keys/keeper.h"
#include "coordinator/coordinator.h"

namespace moehub {

// Keeps the facts about keys as rows of the coordinator's ledger. The coordinator must outlive it, and be
// polled after whoever saves through it.
std::unique_ptr<KeyDisk> make_key_disk(Coordinator& coordinator);

}  // namespace moehub
