#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>

#include "base/clock.h"
#include "engine/ranks.h"
#include "protocol/scheduling.h"

namespace moehub {

// Work that a lane hands to other threads. The lane must leave it, and what it uses, alone until it is done.
class Job {
 public:
  virtual ~Job() = default;
  // True once the job is done. Other jobs may go first between two slices.
  virtual bool run_slice() = 0;

  // Whether this job need not even wait for the end of `running`'s slice. It then runs between two of that
  // slice's tasks, where the executor can do so.
  bool interrupts(const Job& running) const;

  bool is_urgent = true;
  bool goes_first = false;  // it is short, and runs before the next slice of any other job
  bool takes_team = false;  // it uses the ThreadPool, so only one such job runs at a time
  Ranking ranking;          // among the jobs of its kind
  std::atomic<bool> is_done = false;
};

// Runs jobs beside a lane, and has the lane polled after each. One thread keeps to the order of a kind's
// jobs of one rank.
class Executor {
 public:
  virtual ~Executor() = default;
  virtual size_t threads() const = 0;
  virtual void start(Job& job) = 0;
  // The percentage of the threads' time that other jobs get while urgent ones are waiting too.
  virtual void set_background_share(uint32_t percent) = 0;
};

// Which job's slice a free thread runs next. For one thread at a time.
class JobQueue {
 public:
  void add(Job& job);
  // Null if no job can run now.
  Job* take();
  // Likewise, for the thread that is running `running`.
  Job* take_interrupting(const Job& running);
  void give_back(Job& job, Micros took, bool is_done);
  bool can_take() const;
  void set_background_share(uint32_t percent) { share_ = percent; }

 private:
  struct Kind {
    std::deque<Job*> waiting;
    uint32_t unfinished = 0;
  };

  Kind& kind_of(const Job& job) { return job.goes_first ? first_ : job.is_urgent ? urgent_ : background_; }
  Job* take_first(std::initializer_list<Kind*> kinds, const auto& suits);
  bool can_run(const Job* job) const { return !job->takes_team || team_takers_ == 0; }

  Kind first_;
  Kind urgent_;
  Kind background_;
  uint32_t team_takers_ = 0;  // more than one only by interruptions
  uint32_t share_ = kUsualPromptShare;
  Micros background_credit_ = 0;
};

}  // namespace moehub
