#pragma once

#include <memory>

#include "engine/context.h"
#include "support/sim_network.h"

namespace moehub {

// Runs each task after a random simulated time, unless it has been destroyed by then.
class SimSideThread final : public SideThread {
 public:
  SimSideThread(SimNetwork& network, SimLane& lane) : network_(network), lane_(lane) {}

  void start(std::function<void()> task) override {
    *busy_ = true;
    network_.after(network_.random()() % 400,
                   [task = std::move(task), weak = std::weak_ptr(busy_), &lane = lane_] {
                     const auto busy = weak.lock();
                     if (!busy) return;
                     task();
                     *busy = false;
                     lane.wake();
                   });
  }
  bool is_busy() const override { return *busy_; }

 private:
  SimNetwork& network_;
  SimLane& lane_;
  std::shared_ptr<bool> busy_ = std::make_shared<bool>(false);
};

}  // namespace moehub
