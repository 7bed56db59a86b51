#pragma once

#include <functional>
#include <memory>

#include "engine/executor.h"
#include "support/memory_disk.h"
#include "support/sim_network.h"

namespace moehub {

// Runs each slice after a random simulated time, unless it has been destroyed by then.
class SimExecutor final : public Executor {
 public:
  SimExecutor(SimNetwork& network, SimLane& lane, size_t threads, Micros longest_slice)
      : network_(network), lane_(lane), threads_(threads), longest_slice_(longest_slice) {}

  size_t threads() const override { return threads_; }
  void start(Job& job) override {
    queue_->add(job);
    fill_threads();
  }
  void set_background_share(uint32_t percent) override { queue_->set_background_share(percent); }
  void set_least_slice(std::function<Micros(const Job&)> time_for) { least_slice_ = std::move(time_for); }
  // Otherwise a job that reads the clock before and after its work finds that no time has passed.
  void let_jobs_time_themselves() { is_timed_ = true; }
  // While it hangs, no slice begins.
  void set_hung(bool is_hung) {
    is_hung_ = is_hung;
    fill_threads();
  }

 private:
  void fill_threads() {
    for (Job* job = nullptr; !is_hung_ && busy_ < threads_ && (job = queue_->take()) != nullptr; ++busy_) {
      const Micros least = least_slice_ ? least_slice_(*job) : 0;
      const Micros took = least + static_cast<Micros>(network_.random()() % longest_slice_);
      network_.after(took, [this, job, took, weak = std::weak_ptr(queue_)] {
        if (weak.expired()) return;
        if (is_timed_) lane_.backdate_next_reading(took);
        const bool is_done = job->run_slice();
        lane_.backdate_next_reading(0);
        queue_->give_back(*job, took, is_done);
        job->is_done = is_done;
        if (is_done) lane_.wake();
        --busy_;
        fill_threads();
      });
    }
  }

  SimNetwork& network_;
  SimLane& lane_;
  size_t threads_;
  Micros longest_slice_;
  std::function<Micros(const Job&)> least_slice_;
  size_t busy_ = 0;
  bool is_hung_ = false;
  bool is_timed_ = false;
  std::shared_ptr<JobQueue> queue_ = std::make_shared<JobQueue>();
};

}  // namespace moehub
