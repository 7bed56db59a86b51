#pragma once

#include <cstdint>
#include <functional>

#include "model/config.h"
#include "plan/layout.h"
#include "protocol/actor.h"

namespace moehub {

class ThreadPool;

// A second thread, which runs tasks in order beside a lane and has the lane polled after each.
class SideThread {
 public:
  virtual ~SideThread() = default;
  virtual void start(std::function<void()> task) = 0;
  virtual size_t unfinished() const = 0;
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
