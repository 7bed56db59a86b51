#pragma once

// Between span runners and expert servers.

#include <cstdint>
#include <vector>

#include "model/hidden.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

struct ExpertChoice {
  uint32_t row = 0;
  Choice choice;
};

// Rows for the experts of one shard in one layer. A call without rows is a probe.
struct ExpertCall {
  static constexpr MessageKind kKind = 0x0109;
  uint64_t call = 0;  // names these rows and experts; a hedge repeats it
  PartId shard = 0;
  uint32_t layer = 0;
  std::vector<ExpertChoice> choices;  // by ascending row
  Bytes inputs;
};

// One partial sum a row, or nothing if the server lacks an expert.
struct ExpertReply {
  static constexpr MessageKind kKind = 0x010a;
  uint64_t call = 0;
  ByteView partials;
};

}  // namespace moehub
