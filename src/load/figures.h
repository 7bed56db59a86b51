#pragma once

// What clients measured. Threads and machines each fill their own, and merging loses nothing.

#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "load/histogram.h"

namespace moehub {

constexpr Micros kTimelineStep = 100 * kMillisecond;
// A fault's percentiles cover this long after it, or until the next fault.
constexpr Micros kFaultWindow = 2 * kSecond;

struct TimelineStep {
  uint64_t tokens = 0;
  Histogram gaps{.precision_bits = 4};
};

struct FaultFigures {
  std::string name;
  Micros at = 0;
  Micros longest_pause = 0;  // of those that ended before the next fault
  Histogram gaps;
  Histogram bystander_gaps;  // of streams that were not reading from the node
};

// `tokens`, the histograms and the timeline cover the measured time; the other counts cover the whole run.
struct Figures {
  Micros begin = kNever;
  Micros end = 0;
  uint64_t users = 0;
  uint64_t tokens = 0;
  Histogram gaps;
  Histogram first_token_waits;
  Histogram cached_first_token_waits;  // of requests that the IdealCache mostly held when they were made
  double slowest_rate = std::numeric_limits<double>::max();
  std::map<uint32_t, Micros> time_by_rate;   // answers' measured time, by their whole tokens a second
  std::map<int64_t, TimelineStep> timeline;  // by run_time() / kTimelineStep
  std::vector<FaultFigures> faults;

  uint64_t requests = 0;
  uint64_t completed = 0;
  uint64_t failed = 0;
  uint64_t refusals = 0;
  uint64_t resumes = 0;
  uint64_t sent_prompt_tokens = 0;           // of requests that got a token, if the run measures reuse
  uint64_t least_prompt_tokens = 0;          // those of them that any server must compute
  std::map<std::string, uint64_t> failures;  // by cause

  uint64_t checked_answers = 0;
  uint64_t violations = 0;

  void merge(const Figures& other);
};

}  // namespace moehub
