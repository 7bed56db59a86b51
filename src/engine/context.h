#pragma once

#include <cstdint>

#include "model/config.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

class ThreadPool;

// What the engine's actors on one lane share. All of it outlives them.
struct EngineContext {
  const ModelConfig& config;
  const Layout& layout;
  const Clock& clock;
  Transport& transport;
  ThreadPool* pool = nullptr;
  uint64_t seed = 0;  // differs between lanes and between boots
};

}  // namespace moehub
