#pragma once

// In the APIs a tool's result names its call by id, but a template shows only its place.

#include <cstdint>
#include <vector>

#include "text/turns.h"

namespace moehub {

enum class ResultPlace : uint8_t {
  kInOrderOfCalls,
  kAfterItsCall,  // and each call has a turn of its own
};

// Puts each result where the model will take it for its own call's. A result or a call with no id goes by its
// tool's name, or else its order. Refuses a result that no place would show rightly, unless it is from a
// saved conversation.
Parsed<std::vector<Turn>> with_results_placed(std::vector<Turn> turns, ResultPlace place);

}  // namespace moehub
