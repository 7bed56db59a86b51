#pragma once

#include <cstdint>

#include "base/ids.h"

namespace moehub {

// What handling text needs of a ModelConfig, which converts to this.
struct TokenLimits {
  uint32_t vocabulary = 0;
  uint32_t context_limit = 0;
  Token eos_token = 0;
};

}  // namespace moehub
