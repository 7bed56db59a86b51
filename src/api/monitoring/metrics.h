#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "api/http/exchange.h"
#include "api/monitoring/monitor.h"
#include "base/clock.h"
#include "base/request.h"

namespace moehub {

// What a coordinator's API lanes see of one model's clients. Thread-safe.
class ModelMetrics {
 public:
  explicit ModelMetrics(const std::string& model_name);
  ~ModelMetrics();

  void add_waiting(int requests);
  void add_running(int requests);
  // `wait` is from its arrival until it was saved.
  void count_accepted(const Request& request, Micros wait);
  void count_first_token(Micros wait);
  // `count` new tokens came together, `gap` after the one before them.
  void count_tokens(size_t count, Micros gap);
  void count_ending(Finish finish, Micros since_request);
  void count_error(const std::string& code);

 private:
  friend class ApiMetrics;
  struct Families;
  std::unique_ptr<Families> families_;
};

// Those of every model. Thread-safe.
class ApiMetrics {
 public:
  // They last as long as this does.
  ModelMetrics& of(const std::string& model_name);
  // For whatever has no model yet.
  ModelMetrics& of_default_model() { return *default_; }
  void set_default_model(const std::string& name) { default_ = &of(name); }

  // The body of /metrics, with `samples` and those that every node has.
  std::string render(std::vector<MetricSample> samples) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, ModelMetrics> models_;
  std::atomic<ModelMetrics*> default_ = nullptr;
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
