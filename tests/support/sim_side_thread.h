#pragma once

#include <deque>
#include <memory>

#include "engine/context.h"
#include "support/sim_network.h"

namespace moehub {

// Runs each task after a random simulated time, unless it has been destroyed by then.
class SimSideThread final : public SideThread {
 public:
  SimSideThread(SimNetwork& network, SimLane& lane) : network_(network), lane_(lane) {}

  void start(std::function<void()> task) override {
    tasks_->push_back(std::move(task));
    network_.after(network_.random()() % 400, [weak = std::weak_ptr(tasks_), &lane = lane_] {
      const auto tasks = weak.lock();
      if (!tasks) return;
      tasks->front()();
      tasks->pop_front();
      lane.wake();
    });
  }
  size_t unfinished() const override { return tasks_->size(); }

 private:
  SimNetwork& network_;
  SimLane& lane_;
  using Tasks = std::deque<std::function<void()>>;
  std::shared_ptr<Tasks> tasks_ = std::make_shared<Tasks>();
};

}  // namespace moehub
