#pragma once

// A choice between two outcomes, made in the ledger. They race up a ladder, one on the odd rungs and one on
// the even ones. A caller saves its rung and then reads the other side's. If that has not reached the rung
// below, the caller has won: whoever saves that one later will read this one, and change sides.

#include <array>
#include <functional>
#include <optional>

#include "streams/ledger/ledger_exchange.h"

namespace moehub {

// The highest of each side, the even one first.
using Rungs = std::array<uint64_t, 2>;

struct Ladder {
  std::function<LedgerRow(const Rungs&)> row_of;
  // In this member's ledger. Empty once its rows have been retired, which the odd side wins by.
  std::function<std::optional<Rungs>()> rungs;
  void (LedgerExchange::*read)(LedgerExchange::ReadDone) = nullptr;
};

// Given nothing if no majority has decided in time.
using ClimbDone = std::function<void(std::optional<bool> has_even_won)>;

// Every call gets the same outcome, which some call has wanted. The odd side loses to an even rung that a
// majority had saved before it began.
void climb(LedgerExchange& ledger, const Ladder& ladder, bool wants_even, ClimbDone done);

}  // namespace moehub
