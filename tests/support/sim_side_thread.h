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
    tasks_->push_back(std::move(task));
    if (tasks_->size() == 1) schedule_first();
  }
  size_t unfinished() const override { return tasks_->size(); }

 private:
  void schedule_first() {
    network_.after(network_.random()() % 400, [this, weak = std::weak_ptr(tasks_)] {
      if (weak.expired()) return;
      tasks_->front()();
      tasks_->pop_front();
      if (!tasks_->empty()) schedule_first();
      lane_.wake();
    });
  }

  using Tasks = std::deque<std::function<void()>>;

  SimNetwork& network_;
  SimLane& lane_;
  std::shared_ptr<Tasks> tasks_ = std::make_shared<Tasks>();
};

}  // namespace moehub
