#pragma once

#include <cstdint>
#include <functional>

#include "model/config.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

class ThreadPool;

// A second thread, which runs one task at a time beside a lane and then has the lane polled.
class SideThread {
 public:
  virtual ~SideThread() = default;
  // Only while it is not busy.
  virtual void start(std::function<void()> task) = 0;
  virtual bool is_busy() const = 0;
};

// What the engine's actors on one lane share. All of it outlives them.
struct EngineContext {
  const ModelConfig& config;
  const Layout& layout;
  const Clock& clock;
  Transport& transport;
  ThreadPool* pool = nullptr;
  uint64_t seed = 0;  // differs between lanes and between boots
  SideThread* side_thread = nullptr;
  // The holder of a span with the lowest address runs all its streams, and the next mirrors them.
  bool one_busy_copy = false;
};

}  // namespace moehub
