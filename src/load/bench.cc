#include "load/bench.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "load/fault_schedule.h"
#include "load/history_file.h"
#include "load/run_clock.h"
#include "load/verify.h"

namespace moehub {
namespace {

constexpr Micros kDefaultDuration = 30 * kSecond;
constexpr size_t kDefaultCheck = 16;
constexpr Micros kRampPerUser = 12'500;
constexpr Micros kLongestRamp = 10 * kSecond;
constexpr uint32_t kUsersPerThread = 200;
constexpr Micros kCountersSettle = kSecond;  // a group's counters are a few roll calls behind

// On a terminal it rewrites one line twice a second; elsewhere it adds a line now and then.
class ProgressLine {
 public:
  explicit ProgressLine(bool shown) : shown_(shown) {}
  ProgressLine(const ProgressLine&) = delete;
  ~ProgressLine() {
    if (shown_ && terminal_) std::fputs("\r\033[K", stderr);
  }

  void update(std::string_view phase, const RunState& state) {
    const Micros now = run_time();
    if (!shown_ || now - last_at_ < (terminal_ ? kSecond / 2 : 5 * kSecond)) return;
    const uint64_t tokens = state.tokens;
    fmt::print(stderr, "{}{:4.0f} s, {}: {:.0f} tokens/s, {} answers, {} failed{}", terminal_ ? "\r" : "",
               to_seconds(now - started_), phase,
               static_cast<double>(tokens - last_tokens_) / to_seconds(now - last_at_),
               state.completed.load(), state.failed.load(), terminal_ ? "\033[K" : "\n");
    last_at_ = now;
    last_tokens_ = tokens;
  }

 private:
  bool shown_;
  bool terminal_ = isatty(STDERR_FILENO) != 0;
  Micros started_ = run_time();
  Micros last_at_ = started_;
  uint64_t last_tokens_ = 0;
};

class Bench {
 public:
  explicit Bench(BenchOptions options) : options_(std::move(options)) {}

  Result<BenchReport> run() {
    return find_cluster()
        .and_then([this] { return learn_model(); })
        .and_then([this] { return settle_load(); })
        .and_then([this] { return measure(); })
        .and_then([this] { return check(); })
        .map([this] { return std::move(report_); });
  }

 private:
  Result<> find_cluster() {
    if (!options_.dir.empty()) {
      Result<LocalNodes> local = LocalNodes::open(options_.dir);
      if (!local) return tl::unexpected(local.error());
      local_ = std::move(*local);
      if (options_.model.empty()) options_.model = local_.model;
    }
    Target& target = local_.target;
    for (const std::string& url : options_.urls) {
      const Result<ApiEndpoint> endpoint = resolve_endpoint(url);
      if (!endpoint) return tl::unexpected(endpoint.error());
      target.endpoints.push_back(*endpoint);
    }
    if (target.endpoints.empty()) return fail("name the cluster with --dir or --url");
    if (!options_.api_keys.empty()) target.api_keys = options_.api_keys;
    target.ca_file = options_.ca_file;
    target.frozen_after = options_.frozen_after;
    coordinators_ = target;
    if (options_.through_gateway) {
      if (!local_.gateway)
        return fail("--gateway needs a cluster that was started with `moehub up --gateway`");
      target.endpoints = {*local_.gateway};
      for (LocalNode& node : local_.nodes) node.endpoint.reset();
    }
    return {};
  }

  Result<> learn_model() {
    Result<nlohmann::json> models = fetch_json(local_.target, 0, "/v1/models");
    for (size_t i = 1; !models && i < local_.target.endpoints.size(); ++i) {
      models = fetch_json(local_.target, i, "/v1/models");
    }
    if (!models) return tl::unexpected(models.error());
    TrafficMix& traffic = options_.traffic;
    traffic.model_id = report_.model_id = models->value("/data/0/id"_json_pointer, "");
    traffic.context_limit = models->value("/data/0/max_model_len"_json_pointer, traffic.context_limit);
    if (options_.model.empty()) {
      return options_.check > size_t{0} ? fail("--check needs --model or --dir") : Result<>();
    }
    return open_model(options_.model).map([&](ModelFolder model) {
      // Of several, it is the one whose answers can be checked.
      for (const nlohmann::json& served : models->value("data", nlohmann::json::array())) {
        if (served.value("fingerprint", "") != fmt::format("{:016x}", model.fingerprint)) continue;
        traffic.model_id = report_.model_id = served.value("id", "");
        break;
      }
      traffic.vocabulary = model.config.vocabulary;
      traffic.context_limit = model.config.context_limit;
      model_ = std::move(model);
    });
  }

  Result<> settle_load() {
    TrafficMix& traffic = options_.traffic;
    ClientOptions& clients = options_.clients;
    if (traffic.has_dialogues() && (traffic.heavy_tail || traffic.hot || traffic.follow_up || traffic.flaky ||
                                    !options_.workload.empty()))
      return fail(
          "conversations and agents combine only with each other, keyed, schemas, burst, overload and "
          "--visitors");
    if (!options_.workload.empty()) {
      Result<std::vector<std::string>> workload = read_workload(options_.workload, traffic);
      if (!workload) return tl::unexpected(workload.error());
      traffic.workload = std::move(*workload);
      if (clients.requests == 0 && !options_.duration) clients.requests = traffic.workload.size();
    } else if (traffic.max_tokens >= traffic.context_limit) {
      return fail(
          fmt::format("--max-tokens leaves no room for a prompt in a context of {}", traffic.context_limit));
    }
    if (clients.requests > 0) {
      clients.users = std::min<uint64_t>(clients.users, clients.requests);
    } else {
      clients.out_of_step = true;
      options_.duration = options_.duration.value_or(kDefaultDuration);
    }
    clients.ramp = options_.ramp.value_or(std::min(clients.users * kRampPerUser, kLongestRamp));
    if (clients.threads == 0) {
      clients.threads =
          std::clamp(clients.users / kUsersPerThread, 1U, std::clamp(available_cores(), 1U, 4U));
    }
    options_.check = options_.check.value_or(model_ ? kDefaultCheck : 0);
    clients.kept_answers = options_.history.empty() ? *options_.check : kEveryAnswer;
    if (!options_.history.empty() && !std::ofstream(options_.history, std::ios::app)) {
      return fail(fmt::format("cannot write {}", options_.history.string()));
    }
    return {};
  }

  Result<std::jthread> start_slow_worker() {
    if (options_.slow_worker.empty()) return std::jthread();
    return local_.find(options_.slow_worker).and_then([&](const LocalNode* node) -> Result<std::jthread> {
      if (!node->process.alive()) return fail(fmt::format("{} is not running", node->name));
      return slow_down(ProcessHandle::find(node->process.pid(), node->argv), options_.traffic.seed);
    });
  }

  Result<> measure() {
    interrupted();
    FaultSchedule faults(local_);
    for (const std::string& text : options_.faults) {
      if (Result<> added = faults.add(text); !added) return added;
    }
    const Micros duration = options_.duration.value_or(kNever);
    if (faults.last_at() >= duration) return fail("a --fault comes after the end of the run");
    const Result<std::jthread> slow_worker = start_slow_worker();
    if (!slow_worker) return tl::unexpected(slow_worker.error());

    ProgressLine progress(options_.progress);
    const bool timed = options_.clients.requests == 0;
    const std::vector<StatusSample> at_start = sample_status(coordinators_);
    std::vector<StatusSample> before = at_start;
    LoadRun& run =
        run_.emplace(local_.target, options_.traffic, options_.clients, timed ? kNever : run_time());
    if (timed) {
      warm_up(progress);
      before = sample_status(coordinators_);
      run.measure_from(run_time());
    }

    const Micros begin = run.state().measure_from;
    const std::clock_t cpu_before = std::clock();
    while (run_time() - begin < duration && !run.done() && !interrupted()) {
      if (Result<> inflicted = faults.inflict_due(run_time() - begin, run); !inflicted) return inflicted;
      progress.update("measuring", run.state());
      sleep_for(10 * kMillisecond);
    }
    report_.generator_cores =
        static_cast<double>(std::clock() - cpu_before) / CLOCKS_PER_SEC / to_seconds(run_time() - begin + 1);
    report_.server = status_difference(before, sample_status(coordinators_));
    report_.figures = run.finish();
    if (options_.traffic.has_dialogues()) {
      sleep_for(kCountersSettle);
      report_.computed_prompt_tokens = prompt_tokens_computed(at_start, sample_status(coordinators_));
    }
    return {};
  }

  void warm_up(ProgressLine& progress) {
    Micros until = options_.measure_at.value_or(kNever);
    while (run_time() < until && !interrupted()) {
      if (until == kNever && run_->under_way()) until = run_time() + options_.warm_up;
      progress.update("warming up", run_->state());
      sleep_for(10 * kMillisecond);
    }
  }

  Result<> check() {
    const bool recording = !options_.history.empty();
    if (recording && !interrupted()) run_->audit();
    const History history = run_->take_history();
    if (recording) {
      if (Result<> written = write_history(history, options_.history); !written) return written;
    }
    const size_t limit = interrupted() ? 0 : *options_.check;
    if (options_.progress && limit > 0) fmt::print(stderr, "Comparing answers with the reference\n");
    return verify_history(history, model_, limit).map([this](const Verdict& verdict) {
      report_.figures.checked_answers = verdict.checked_answers;
      report_.figures.violations = judge(verdict) ? 0 : verdict.violations.size();
    });
  }

  BenchOptions options_;
  LocalNodes local_;     // with --url, only its target
  Target coordinators_;  // are asked for their status, since a gateway gives only one group's
  std::optional<ModelFolder> model_;
  std::optional<LoadRun> run_;
  BenchReport report_;
};

}  // namespace

Result<BenchReport> run_bench(BenchOptions options) { return Bench(std::move(options)).run(); }

}  // namespace moehub
