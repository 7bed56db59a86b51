#pragma once

#include "model/layers.h"
#include "protocol/experts.h"

namespace moehub {

// A pass's dispatch and combine in one layer.
struct LayerExchange {
  Batch* batch = nullptr;
  uint32_t streams = 0;  // that are decoding
  uint32_t micro_batch = 0;
  uint32_t layer = 0;

  // The dispatcher sets these.
  Tick tick = kNoTick;
  uint32_t calls_open = 0;
  Micros began = 0;
};

}  // namespace moehub
