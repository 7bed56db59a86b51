#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "net/network.h"

namespace moehub {

// Tells systemd that this process lives, if its unit has a WatchdogSec. A frozen process cannot tell its
// clients, so it must be ended. Make it after Signals.
class Watchdog {
 public:
  Watchdog();

  // While the result is kept, every lane must get on too. Starting and stopping may take any time.
  [[nodiscard]] std::shared_ptr<void> watch(Network& network);
  // For a process that its unit leaves behind, which must not vouch for the next.
  void stop() { feeder_ = {}; }

 private:
  bool lanes_have_turned();

  std::mutex mutex_;
  Network* network_ = nullptr;
  std::weak_ptr<bool> round_;  // lives until each lane has run its task
  std::jthread feeder_;
};

}  // namespace moehub
