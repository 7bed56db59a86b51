#pragma once

#include <functional>
#include <optional>

#include "protocol/deletion.h"

namespace moehub {

class LedgerExchange;

enum class DeleteVerdict : uint8_t { kSpare, kErase };
// Given nothing if no majority has decided in time.
using VerdictDone = std::function<void(std::optional<DeleteVerdict>)>;

// For the ticket's own group. Every call gets the same verdict, which some call has wanted, until the ticket
// lapses; then it is kSpare.
void decide(LedgerExchange& ledger, const DeleteTicket& ticket, DeleteVerdict wanted, VerdictDone done);

}  // namespace moehub
