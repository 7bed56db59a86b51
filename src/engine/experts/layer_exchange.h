#pragma once

#include "model/layers.h"
#include "protocol/experts.h"

namespace moehub {

// A pass's dispatch and combine in one layer.
struct LayerExchange {
  Batch* batch = nullptr;
  bool decodes = false;  // some of its rows are decoding steps
  uint32_t layer = 0;

  // The dispatcher sets these.
  Tick tick = kNoTick;
  uint32_t calls_open = 0;
  Micros began = 0;
};

}  // namespace moehub
