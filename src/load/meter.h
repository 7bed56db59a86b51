#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "load/figures.h"
#include "load/ideal_cache.h"

namespace moehub {

// Shared by a run's threads: when measuring begins and ends, and counts for the progress line.
struct RunState {
  std::atomic<Micros> measure_from = kNever;
  std::atomic<Micros> stop_at = kNever;
  std::atomic<uint64_t> next_job = 0;
  std::atomic<uint64_t> tokens = 0;
  std::atomic<uint64_t> completed = 0;
  std::atomic<uint64_t> failed = 0;
  std::atomic<uint32_t> users_heard = 0;  // have had a token or a refusal
  IdealCache ideal_cache;
};

struct FaultNotice {
  std::string name;
  Micros at = 0;
  std::optional<size_t> endpoint;  // if the node is a coordinator
};

// The timing of one answer, across all its connections.
struct AnswerTiming {
  bool paced = true;  // the client reads as fast as it can, so its gaps are the server's doing
  bool mostly_cached = false;
  size_t endpoint = 0;
  Micros asked_at = 0;
  Micros last_token_at = kNever;
  Micros broken_at = 0;
  uint64_t measured_gaps = 0;
  Micros measured_time = 0;
};

// Turns one thread's events into Figures.
class Meter {
 public:
  explicit Meter(RunState& state) : state_(state) {}

  void on_token(AnswerTiming& answer, Micros at);
  // A pause that is still going on when the client gives up or the run ends counts as a gap.
  void on_answer_over(AnswerTiming& answer, Micros at, bool complete);
  void on_failure(const std::string& cause);
  void on_fault(const FaultNotice& fault);
  Figures& figures() { return figures_; }

 private:
  void add_first_token_wait(const AnswerTiming& answer, Micros at, bool arrived);
  void add_gap(AnswerTiming& answer, Micros at);
  TimelineStep& step_at(Micros at);

  RunState& state_;
  Figures figures_;
  std::optional<size_t> fault_endpoint_;
};

}  // namespace moehub
