#pragma once

// What `moehub trace` makes of a few seconds of every worker's zones.

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/zones.h"

namespace moehub {

struct WorkerTrace {
  std::string name;
  std::array<Micros, kZoneCount> totals{};  // of those seconds
  std::vector<ZoneEvent> events;            // in the order of their ends, on a clock that all workers share
};

// A worker that ended a zone after all the others. Each figure is a mean over the layers in which it did, and
// is measured against the median worker.
struct LastWorker {
  std::string name;
  double share_of_layers = 0;
  double began_later_us = 0;
  double worked_longer_us = 0;
  double rows_ratio = 0;
};

// One zone, in a layer that the workers go through together. The figures are means over the layers.
struct Phase {
  size_t layers = 0;
  Micros round_us = 0;  // until the same layer comes again
  double median_work_us = 0;
  double tail_us = 0;                  // from the median worker's end to the last one's
  std::vector<LastWorker> stragglers;  // the most frequent first
};

// Empty unless some layer was seen twice, and on several workers.
std::optional<Phase> find_phase(std::span<const WorkerTrace> workers, Zone zone);

std::string describe_trace(std::span<const WorkerTrace> workers);
// In Chrome's trace event format, with a process for each worker and a thread for each zone and micro-batch.
std::string trace_events_json(std::span<const WorkerTrace> workers);

}  // namespace moehub
