#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "api/options.h"
#include "base/result.h"

namespace moehub {

// One Prometheus sample. A name that ends in "_total" is a counter, any other a gauge.
struct MetricSample {
  std::string name;
  std::string help;
  double value = 0;
  std::map<std::string, std::string> labels;
};

struct MonitorReport {
  std::string problem;  // empty while the node can serve
  std::vector<MetricSample> samples;
};

// A worker's listener, with only /health and /metrics, on a thread of its own. It needs no key. Probe counts
// and the process's memory, CPU time and descriptors are added to the report's samples.
class Monitor {
 public:
  // `report` is called on the monitor's thread, for each request.
  static Result<std::unique_ptr<Monitor>> open(const ListenOptions& options,
                                               std::function<MonitorReport()> report);
  virtual ~Monitor() = default;
  virtual uint16_t port() const = 0;
};

}  // namespace moehub
