#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "load/figures.h"
#include "load/history.h"
#include "load/meter.h"
#include "load/target.h"
#include "load/traffic.h"

namespace moehub {

constexpr size_t kEveryAnswer = SIZE_MAX;

struct ClientOptions {
  uint32_t users = 400;   // each asks again as soon as its answer ends
  uint64_t requests = 0;  // in all; 0 is until the run is stopped
  uint32_t threads = 1;
  Micros ramp = 0;           // users start evenly over this time
  bool out_of_step = false;  // each user's first answer starts partly written
  // The last so many users are more than the cluster can serve. Their first requests are ordinary ones, since
  // those would be all that it got for minutes.
  uint32_t excess_users = 0;

  // Visitors ask once, whatever the state of the cluster.
  double visitors_per_second = 0;
  uint32_t burst_size = 0;  // more visitors, within one second of each period
  Micros burst_period = 5 * kSecond;
  uint32_t visitor_max_tokens = 100;

  bool resume = true;
  Micros patience = 120 * kSecond;      // without a new token, a stream fails
  Micros silence_limit = 60 * kSecond;  // with neither a token nor an error, the promise is broken
  size_t kept_answers = 0;              // a sample of this size goes into the history
};

// Clients on background threads, from construction until finish(). Only one thread may call its methods.
class LoadRun {
 public:
  LoadRun(Target target, TrafficMix traffic, const ClientOptions& options, Micros measure_from = kNever);
  ~LoadRun();

  const RunState& state() const { return state_; }
  // Every user has had a token or a refusal.
  bool under_way() const { return state_.users_heard >= options_.users; }
  // The fixed number of requests has been made and answered.
  bool done() const;
  void measure_from(Micros time) { state_.measure_from = time; }
  void note_fault(const FaultNotice& fault);

  // Hangs up, cancels the unfinished streams and waits for the threads.
  Figures finish();
  // After finish(): reads every kept stream again.
  void audit();
  // After finish(). Equal bodies share one request number.
  History take_history();

 private:
  class Thread;

  Target target_;
  TrafficMix traffic_;
  TrafficMix visitor_traffic_;
  ClientOptions options_;
  RunState state_;
  Micros started_;
  bool audited_ = false;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace moehub
