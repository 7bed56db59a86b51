#include <future>
#include <optional>

#include "api/monitoring/monitor.h"
#include "base/probe.h"
#include "base/wiping.h"
#include "kernels/topology.h"
#include "node/background_loader.h"
#include "node/checkpoint_folder.h"
#include "node/exit_deadline.h"
#include "node/roles.h"
#include "node/thread_executor.h"
#include "node/witness_file.h"
#include "protocol/zones.h"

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
  add("checkpoint_bytes", "Attention cache kept on disk", holdings.checkpoint_bytes);
  add("audited_samples_total", "Samples of its work that another holder has repeated",
      probe_counter("audit.sample_repeated"));
  add("links", "Open links to other nodes", traffic.links);
  add("link_sent_bytes_total", "Bytes written to other nodes", traffic.bytes_sent);
  add("link_received_bytes_total", "Bytes read from other nodes", traffic.bytes_received);
  add("link_messages_total", "Messages sent to other nodes", traffic.messages_sent);
  add("link_writes_total", "Writes to links", traffic.writes);
  add("link_reads_total", "Reads from links", traffic.reads);
  add("lane_sleeps_total", "Times that the lane went to sleep", traffic.sleeps);
  const auto totals = zone_totals();
  for (size_t zone = 0; zone < kZoneCount; ++zone) {
    add("zone_seconds_total", "The worker's time, each moment in one zone", totals[zone] / 1e6,
        {{"zone", std::string(zone_name(static_cast<Zone>(zone)))}});
  }
  return report;
}

class WorkerRole final : public NodeRole, private Actor {
 public:
  WorkerRole(const NodeSpec& spec, std::shared_ptr<const SuppliedWeights> weights, Network& network,
             const DataDirLock& data_dir)
      : network_(network),
        lane_(network.lane(kControlLane)),
        loader_(std::move(weights), spec.layout, spec.self().threads),
        disk_(std::filesystem::path(spec.self().data_dir) / "checkpoints",
              checkpoint_reserve(spec.config.settings), [data_dir] { return data_dir.is_held(); }),
        witness_file_(spec.self().data_dir, data_dir),
        compute_(std::in_place, lane_, "compute", spec.self().threads),
        disk_thread_(std::in_place, lane_, "checkpoints", 1),
        referral_thread_(std::in_place, lane_, "referrals", 1),
        worker_(spec, clock_, lane_, loader_, witness_file_,
                {compute_->threads() > 1 ? &compute_->pool() : nullptr, &*compute_, &disk_, &*disk_thread_,
                 nullptr, &*referral_thread_}) {
    for (Actor* actor : worker_.actors()) lane_.add(*actor);
    lane_.add(*this);
    begin_wiping();
    start_keeping_zones();
  }

  // Their jobs belong to the actors.
  ~WorkerRole() override {
    exit_deadline_.start();
    compute_.reset();
    disk_thread_.reset();
    referral_thread_.reset();
  }

  Result<> open_monitor(const Endpoint& endpoint) {
    if (endpoint.port == 0) return {};
    return Monitor::open({endpoint.host, endpoint.port}, [this] { return ask_the_lane(); })
        .map([this](std::unique_ptr<Monitor> monitor) { monitor_ = std::move(monitor); });
  }

  void close_to_clients() override { monitor_.reset(); }
  void reconfigure(const ClusterConfig& config) override { worker_.reconfigure(config); }
  void drain() override { worker_.agent().drain(); }
  bool drained() override { return worker_.agent().drained(); }
  bool is_busy() override {
    uint64_t rows = 0;
    for (const Holdings::Part& part : worker_.holdings().parts) rows += part.rows;
    return std::exchange(rows_when_asked_, rows) != rows;
  }

 private:
  // Zones belong to the process, so no actor answers for them.
  void on_message(const Envelope& envelope) override {
    envelope.handle<ZoneQuery>([&](const ZoneQuery& query) {
      const auto totals = zone_totals();
      lane_.send(envelope.from, ZoneReport{query.query,
                                           clock_.now(),
                                           clock_.wall(),
                                           {totals.begin(), totals.end()},
                                           zones_ended_since(query.since)});
    });
  }
  Micros poll() override { return kNever; }
  void drop_buffers() override {
    compute_->pool().wipe_threads();
    disk_thread_->pool().wipe_threads();
    referral_thread_->pool().wipe_threads();
  }

  MonitorReport ask_the_lane() {
    const auto report = std::make_shared<std::promise<MonitorReport>>();
    std::future<MonitorReport> answer = report->get_future();
    lane_.post([this, report] { report->set_value(report_on(worker_, network_.traffic())); });
    if (answer.wait_for(std::chrono::seconds(5)) == std::future_status::ready) return answer.get();
    return {"the lane has not answered for 5 s"};
  }

  ExitDeadline exit_deadline_;  // first, so that it covers the destruction of the rest
  Network& network_;
  LaneHost& lane_;
  SystemClock clock_;
  BackgroundLoader loader_;
  CheckpointFolder disk_;
  WitnessFile witness_file_;
  std::optional<ThreadExecutor> compute_;
  std::optional<ThreadExecutor> disk_thread_;
  std::optional<ThreadExecutor> referral_thread_;
  WorkerActors worker_;
  std::unique_ptr<Monitor> monitor_;
  uint64_t rows_when_asked_ = 0;
};

}  // namespace

Result<std::unique_ptr<NodeRole>> open_worker(const NodeSpec& spec,
                                              std::shared_ptr<const SuppliedWeights> weights,
                                              Network& network, const DataDirLock& data_dir) {
  place_on_this_machine(spec.self().threads);
  auto role = std::make_unique<WorkerRole>(spec, std::move(weights), network, data_dir);
  return role->open_monitor(spec.self().bound_api()).map([&] {
    return std::unique_ptr<NodeRole>(std::move(role));
  });
}

}  // namespace moehub
