#include "api/monitoring/metrics.h"

#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <nlohmann/json.hpp>

#include "api/http/error.h"
#include "api/shapes/wording.h"
#include "base/probe.h"
#include "base/version.h"

namespace moehub {
namespace {

double seconds(Micros time) { return static_cast<double>(time) / kSecond; }

void add_process_samples(std::vector<MetricSample>& samples) {
  double mapped_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  std::error_code ignored;
  const double descriptors = std::distance(std::filesystem::directory_iterator("/proc/self/fd", ignored), {});
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  samples.push_back({"process_resident_memory_bytes", "Memory in use.", resident_pages * getpagesize()});
  samples.push_back(
      {"process_cpu_seconds_total", "CPU time.", static_cast<double>(std::clock()) / CLOCKS_PER_SEC});
  samples.push_back({"process_open_fds", "Open descriptors.", descriptors});
  samples.push_back({"process_max_fds", "The limit on descriptors.", static_cast<double>(limit.rlim_cur)});
}

}  // namespace

struct ModelMetrics::Families {
  using Counters = prometheus::Family<prometheus::Counter>;

  explicit Families(const std::string& model_name) : labels{{"model_name", model_name}} {}

  Counters& counters(const char* name, const char* help) {
    return prometheus::BuildCounter().Name(name).Help(help).Labels(labels).Register(registry);
  }
  prometheus::Gauge& gauge(const char* name, const char* help) {
    return prometheus::BuildGauge().Name(name).Help(help).Labels(labels).Register(registry).Add({});
  }
  prometheus::Histogram& histogram(const char* name, const char* help, const std::vector<double>& bounds) {
    return prometheus::BuildHistogram().Name(name).Help(help).Labels(labels).Register(registry).Add({},
                                                                                                    bounds);
  }

  std::map<std::string, std::string> labels;
  prometheus::Registry registry;
  prometheus::Gauge& waiting = gauge("vllm:num_requests_waiting", "Readers here that have no token yet.");
  prometheus::Gauge& running = gauge("vllm:num_requests_running", "Readers here that have had a token.");
  prometheus::Counter& prompt_tokens =
      counters("vllm:prompt_tokens_total", "Prompt tokens of requests accepted here.").Add({});
  prometheus::Counter& cache_queries =
      counters("vllm:prefix_cache_queries_total", "Prompt tokens that were looked for in the caches.")
          .Add({});
  prometheus::Counter& cache_hits =
      counters("vllm:prefix_cache_hits_total", "Those of them that were found there.").Add({});
  prometheus::Counter& tokens =
      counters("vllm:generation_tokens_total", "New tokens delivered to this node's clients.").Add({});
  Counters& endings = counters("vllm:request_success_total", "Requests accepted here and read to their end.");
  Counters& errors = counters("moehub_api_errors_total", "Refusals and errors that the routes sent.");
  prometheus::Histogram& first_token =
      histogram("vllm:time_to_first_token_seconds", "From a request to its first token.",
                {.01, .02, .04, .06, .08, .1, .15, .25, .5, .75, 1, 2.5, 5, 10, 20, 40, 80, 160, 640});
  prometheus::Histogram& queue_time =
      histogram("vllm:request_queue_time_seconds", "From a request until it was admitted and saved.",
                {.005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 20, 40, 80, 160, 640});
  prometheus::Histogram& gap =
      histogram("vllm:inter_token_latency_seconds", "The gap between a stream's tokens.",
                {.001, .002, .003, .004, .005, .006, .008, .01, .012, .015, .02, .025,
                 .03,  .04,  .05,  .075, .1,   .25,  .5,   1,   2.5,  10,   30});
  prometheus::Histogram& whole_request =
      histogram("vllm:e2e_request_latency_seconds", "From a request to its ending.",
                {.1, .3, 1, 2.5, 5, 10, 20, 30, 60, 120, 240, 480, 960, 3600});
};

ModelMetrics::ModelMetrics(const std::string& model_name)
    : families_(std::make_unique<Families>(model_name)) {
  // increase() cannot see a counter's first step unless the zero before it was scraped.
  for (const Finish finish :
       {Finish::kStop, Finish::kLength, Finish::kCancelled, Finish::kDeadline, Finish::kDiverged}) {
    families_->endings.Add({{"finished_reason", std::string(name_of(finish))}});
  }
  for (const char* code : {"overloaded", "stalled", "diverged", "deadline_exceeded"})
    families_->errors.Add({{"code", code}});
  probe_counter("streams.ended_diverged");
}

ModelMetrics::~ModelMetrics() = default;

void ModelMetrics::add_waiting(int requests) { families_->waiting.Increment(requests); }

void ModelMetrics::add_running(int requests) { families_->running.Increment(requests); }

void ModelMetrics::count_accepted(const Request& request, Micros wait) {
  families_->prompt_tokens.Increment(request.generation.prompt.size());
  families_->cache_queries.Increment(request.generation.prompt.size());
  families_->cache_hits.Increment(request.cached_tokens.value_or(0));
  families_->queue_time.Observe(seconds(wait));
}

void ModelMetrics::count_first_token(Micros wait) {
  families_->tokens.Increment();
  families_->first_token.Observe(seconds(wait));
}

void ModelMetrics::count_tokens(size_t count, Micros gap) {
  families_->tokens.Increment(count);
  for (size_t i = 0; i < count; ++i) families_->gap.Observe(i == 0 ? seconds(gap) : 0);
}

void ModelMetrics::count_ending(Finish finish, Micros since_request) {
  families_->endings.Add({{"finished_reason", std::string(name_of(finish))}}).Increment();
  families_->whole_request.Observe(seconds(since_request));
}

void ModelMetrics::count_error(const std::string& code) {
  families_->errors.Add({{"code", code}}).Increment();
}

ModelMetrics& ApiMetrics::of(const std::string& model_name) {
  const std::lock_guard lock(mutex_);
  return models_.try_emplace(model_name, model_name).first->second;
}

std::string ApiMetrics::render(std::vector<MetricSample> samples) const {
  std::vector<prometheus::MetricFamily> families;
  for (const std::lock_guard lock(mutex_); const auto& [name, model] : models_) {
    const auto earlier = std::exchange(families, model.families_->registry.Collect());
    // Every model has the same families.
    for (size_t i = 0; i < earlier.size(); ++i)
      std::ranges::copy(earlier[i].metric, std::back_inserter(families[i].metric));
  }
  return prometheus::TextSerializer().Serialize(families) + render_node_metrics(std::move(samples));
}

std::string render_node_metrics(std::vector<MetricSample> samples) {
  add_process_samples(samples);
  samples.push_back({"moehub_build_info",
                     "1 for this program's version.",
                     1,
                     {{"version", std::string(program_version())}}});
  for (const auto& [name, count] : probe_counts()) {
    samples.push_back(
        {"moehub_probe_total", "Times that a rare path ran.", static_cast<double>(count), {{"name", name}}});
  }
  return render_samples(samples);
}

std::string render_samples(const std::vector<MetricSample>& samples) {
  std::vector<prometheus::MetricFamily> families;
  for (const MetricSample& sample : samples) {
    auto family = std::ranges::find(families, sample.name, &prometheus::MetricFamily::name);
    if (family == families.end()) {
      using Type = prometheus::MetricType;
      family = families.insert(
          family, {sample.name, sample.help, sample.name.ends_with("_total") ? Type::Counter : Type::Gauge});
    }
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.counter.value = metric.gauge.value = sample.value;
    for (const auto& [name, value] : sample.labels) metric.label.push_back({name, value});
  }
  return prometheus::TextSerializer().Serialize(families);
}

MetricSample serving_sample(const std::string& problem) {
  return {"moehub_serving", "1 while /health answers 200.", problem.empty() ? 1.0 : 0.0};
}

HttpResponse metrics_response(std::string text) {
  return {.body = std::move(text), .content_type = "text/plain; version=0.0.4; charset=utf-8"};
}

HttpResponse health_response(const std::string& problem) {
  if (problem.empty()) return {.body = R"({"status":"ok"})"};
  return ApiError{503, "unavailable", problem}.to_response();
}

}  // namespace moehub
