#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "api/http/exchange.h"
#include "api/monitor.h"
#include "base/clock.h"
#include "base/request.h"

namespace moehub {

// What a coordinator's API lanes see of their clients. Thread-safe.
class ApiMetrics {
 public:
  explicit ApiMetrics(const std::string& model_name);
  ~ApiMetrics();

  void add_waiting(int requests);
  void add_running(int requests);
  void count_accepted(size_t prompt_tokens);
  void count_first_token(Micros wait);
  // `count` new tokens came together, `gap` after the one before them.
  void count_tokens(size_t count, Micros gap);
  void count_ending(Finish finish, Micros since_request);
  void count_error(const std::string& code);

  // The body of /metrics, with `samples` and those that every node has.
  std::string render(std::vector<MetricSample> samples) const;

 private:
  struct Families;
  std::unique_ptr<Families> families_;
};

// `samples`, the probe counts and the process's use of memory, CPU and descriptors, as Prometheus text.
std::string render_node_metrics(std::vector<MetricSample> samples);
// `samples` alone.
std::string render_samples(const std::vector<MetricSample>& samples);

// The group as a StatusReply shows it.
std::vector<MetricSample> samples_from_status(const std::string& status_json);

MetricSample serving_sample(const std::string& problem);

HttpResponse metrics_response(std::string text);
// 200 if `problem` is empty, else 503.
HttpResponse health_response(const std::string& problem);

}  // namespace moehub
