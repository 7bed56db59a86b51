#pragma once

#include <cstdint>

#include "base/request.h"
#include "protocol/actor.h"

namespace moehub {

// From a coordinator's control lane to its first API lane, which knows the owners' names. The counts are what
// this coordinator's driving has added since it last told of the stream.
struct Used {
  static constexpr MessageKind kKind = 0x0530;
  OwnerId owner = 0;
  uint32_t requests = 0;
  uint32_t prompt_tokens = 0;
  uint32_t completion_tokens = 0;
};

// Likewise, from the one coordinator that brought the ending about. The counts are the whole stream's.
struct Finished {
  static constexpr MessageKind kKind = 0x0531;
  StreamId id;
  OwnerId owner = 0;
  Finish finish = Finish::kNone;
  uint32_t prompt_tokens = 0;
  uint32_t completion_tokens = 0;
  Micros took = 0;
};

}  // namespace moehub
