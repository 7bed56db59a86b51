#include <future>
#include <optional>

#include <fmt/format.h>

#include "api/monitor.h"
#include "kernels/thread_pool.h"
#include "node/background_loader.h"
#include "node/roles.h"
#include "node/side_thread.h"
#include "node/span_cores.h"
#include "plan/cost_model.h"

namespace moehub {
namespace {

MonitorReport report_on(const WorkerActors& worker, const Traffic& traffic) {
  MonitorReport report{worker.fault()};
  const auto add = [&](const std::string& name, const char* help, double value,
                       const std::map<std::string, std::string>& labels = {}) {
    report.samples.push_back({"moehub_" + name, help, value, labels});
  };
  const Holdings& holdings = worker.holdings();
  size_t held = 0;
  for (PartId id = 0; id < holdings.parts.size(); ++id) {
    const Holdings::Part& part = holdings.parts[id];
    if (!part.weights) continue;
    ++held;
    const std::map<std::string, std::string> labels{{"part", std::to_string(id)}};
    add("part_streams", "Streams with a cache for this part, mirrors included", part.streams, labels);
    add("part_rows_total", "Rows computed for this part", part.rows, labels);
    add("part_busy_seconds_total", "Time spent computing this part", part.busy_us / 1e6, labels);
  }
  add("parts_held", "Parts loaded and served", held);
  add("load_failed", "1 if the last load of a part failed", !worker.fault().empty());
  add("cache_bytes", "Attention cache leased to streams", holdings.cache_leased_bytes);
  add("cache_capacity_bytes", "Memory left for attention caches", holdings.cache_capacity_bytes);
  add("links", "Open links to other nodes", traffic.links);
  add("link_sent_bytes_total", "Bytes written to other nodes", traffic.bytes_sent);
  add("link_received_bytes_total", "Bytes read from other nodes", traffic.bytes_received);
  add("link_messages_total", "Messages sent to other nodes", traffic.messages_sent);
  add("link_writes_total", "Writes to links", traffic.writes);
  add("link_reads_total", "Reads from links", traffic.reads);
  add("lane_sleeps_total", "Times that the lane went to sleep", traffic.sleeps);
  return report;
}

// A light model's layer is too short to share, so two threads do more with a pass each.
bool runs_two_passes(const NodeSpec& spec) {
  return spec.layout.shards.empty() && spec.self().threads > 1 && !is_heavy(spec.model) &&
         !has_one_busy_copy(spec.config.settings, spec.layout.kind);
}

std::unique_ptr<LaneSideThread> side_thread_for(const NodeSpec& spec, LaneHost& lane) {
  if (!runs_two_passes(spec) && !has_one_busy_copy(spec.config.settings, spec.layout.kind)) return nullptr;
  return std::make_unique<LaneSideThread>(lane, /*background=*/runs_two_passes(spec));
}

Result<> check_span_cores(const NodeSpec& spec, std::span<const unsigned> cores) {
  if (cores.empty()) return {};
  if (!has_one_busy_copy(spec.config.settings, spec.layout.kind))
    return fail("--span-cores needs the spans layout and one_busy_copy = 1");
  const size_t wanted = spec.layout.spans.size() * spec.self().threads;
  if (cores.size() == wanted) return {};
  return fail(fmt::format("--span-cores lists {} cores, but {} spans with threads = {} need {}", cores.size(),
                          spec.layout.spans.size(), spec.self().threads, wanted));
}

class WorkerRole final : public NodeRole {
 public:
  WorkerRole(const NodeSpec& spec, const ModelFolder& model, Network& network,
             std::span<const unsigned> span_cores)
      : network_(network),
        lane_(network.lane(kControlLane)),
        pool_(runs_two_passes(spec) ? 1 : spec.self().threads),
        loader_(model.weights, spec.layout),
        side_thread_(side_thread_for(spec, lane_)),
        worker_(spec, clock_, lane_, loader_, pool_.threads() > 1 ? &pool_ : nullptr, side_thread_.get()) {
    if (!span_cores.empty())
      lane_.add(span_cores_.emplace(span_cores, worker_.holdings(), *side_thread_, pool_));
    for (Actor* actor : worker_.actors()) lane_.add(*actor);
  }

  // Its task uses the actors.
  ~WorkerRole() override { side_thread_.reset(); }

  Result<> open_monitor(const Endpoint& endpoint) {
    if (endpoint.port == 0) return {};
    return Monitor::open({endpoint.host, endpoint.port}, [this] { return ask_the_lane(); })
        .map([this](std::unique_ptr<Monitor> monitor) { monitor_ = std::move(monitor); });
  }

  void close_to_clients() override { monitor_.reset(); }
  void reconfigure(const ClusterConfig& config) override { worker_.agent().reconfigure(config); }
  void drain() override { worker_.agent().drain(); }
  bool drained() override { return worker_.agent().drained(); }

 private:
  MonitorReport ask_the_lane() {
    const auto report = std::make_shared<std::promise<MonitorReport>>();
    std::future<MonitorReport> answer = report->get_future();
    lane_.post([this, report] { report->set_value(report_on(worker_, network_.traffic())); });
    if (answer.wait_for(std::chrono::seconds(5)) == std::future_status::ready) return answer.get();
    return {"the compute thread has not answered for 5 s"};
  }

  Network& network_;
  LaneHost& lane_;
  SystemClock clock_;
  ThreadPool pool_;
  BackgroundLoader loader_;
  std::unique_ptr<LaneSideThread> side_thread_;
  WorkerActors worker_;
  std::optional<SpanCores> span_cores_;
  std::unique_ptr<Monitor> monitor_;
};

}  // namespace

Result<std::unique_ptr<NodeRole>> open_worker(const NodeSpec& spec, const ModelFolder& model,
                                              Network& network, std::span<const unsigned> span_cores) {
  if (const Result<> fits = check_span_cores(spec, span_cores); !fits) return tl::unexpected(fits.error());
  auto role = std::make_unique<WorkerRole>(spec, model, network, span_cores);
  return role->open_monitor(spec.self().api).map([&] { return std::unique_ptr<NodeRole>(std::move(role)); });
}

}  // namespace moehub
