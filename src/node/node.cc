#include "node/node.h"

#include <malloc.h>
#include <sys/stat.h>

#include <atomic>
#include <map>
#include <random>
#include <thread>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/byte_text.h"
#include "base/cgroup.h"
#include "base/files.h"
#include "base/flipped_bit.h"
#include "base/parallel.h"
#include "base/version.h"
#include "kernels/isa.h"
#include "model/description.h"
#include "model/self_test.h"
#include "model/span_cache.h"
#include "node/config_watch.h"
#include "node/conviction_files.h"
#include "node/detached.h"
#include "node/early_supply.h"
#include "node/flip_log.h"
#include "node/key_holders.h"
#include "node/link_port.h"
#include "node/link_setup.h"
#include "node/memory_limit.h"
#include "node/process.h"
#include "node/roles.h"
#include "node/supplied_weights.h"
#include "node/takeovers.h"
#include "node/watchdog.h"
#include "plan/offers.h"
#include "plan/planner.h"
#include "plan/pools.h"

namespace moehub {
namespace {

constexpr int kLookAtTheFile = SIGUSR1;
constexpr std::chrono::seconds kUntilAFileHangs{2};

class Node {
 public:
  Node(std::string cluster_file, const std::string& name, std::span<const unsigned> cores,
       const Signals& signals)
      : cluster_file_(std::move(cluster_file)), cores_(cores), signals_(signals) {
    spec_.name = name;
    spec_.seed = uint64_t{std::random_device()()} << 32 | std::random_device()();
    spec_.link_bytes = [this] { return network_->traffic().bytes_sent; };
  }

  // True if it must start again.
  Result<bool> run(Watchdog& watchdog) {
    const Result<> opened = open();
    if (starts_again_) return *starts_again_;
    return opened.map([&] { return serve(watchdog); });
  }

 private:
  Result<> open() {
    return arithmetic_self_test()
        .and_then([this] { return config_watch_.read_at_start(); })
        .and_then([this](ClusterConfig config) -> Result<ModelFolder> {
          spec_.config = std::move(config);
          if (!spec_.config.find(spec_.name))
            return fail(fmt::format("{} has no node called {}", cluster_file_, spec_.name));
          if (spec_.config.had_one_busy_copy) spdlog::warn("one_busy_copy has no effect any more: remove it");
          spec_.model_folder = spec_.config.model_of(spec_.self().own_group());
          early_supply_.emplace(spec_, std::bind_front(&Node::pause_start, this));
          return take_cores().and_then([this] { return early_supply_->open_model(spec_.model_folder); });
        })
        .and_then([this](const ModelFolder& model) {
          Result<> tested = model.config.is_whole_row() ? whole_row_self_test() : Result<>();
          if (model.config.is_latent()) tested = tested.and_then(latent_self_test);
          return tested.and_then([&] { return open_with(model); });
        });
  }

  bool serve(Watchdog& watchdog) {
    network_->set_directory(directory_ = directory_of(spec_.config));
    if (has_lane_core())
      network_->lane(kControlLane).post([this] { std::ignore = run_on_cores(cores_.first(1)); });
    const std::jthread cache_memory([](const std::stop_token& stop) { cache_pool().stay_ahead(stop); });
    config_watch_.read_keys_again(spec_);
    tell_facts();
    tell_key_holders(spec_.config);
    network_->start();
    const auto watched = watchdog.watch(*network_);
    role_->open_to_clients();
    malloc_trim(0);  // what parsing a long cluster file left behind
    int signal = 0;
    while ((signal = signals_.wait(kSecond)) != SIGINT && signal != SIGTERM && !must_start_again()) {
      follow_files(signal);
      follow_supply();
    }
    const bool starts_again = signal != SIGINT && signal != SIGTERM;
    if (signal == SIGTERM) drain();
    spdlog::info(starts_again ? "starting again, since the group has a new takeover number" : "stopping");
    role_->close_to_clients();
    network_->stop();
    supply_->stop();
    return starts_again;
  }

  // A node that waits for its model obeys signals, and an edit that may name another folder.
  bool pause_start(Micros time) {
    const int signal = signals_.wait(time);
    if (signal == SIGINT || signal == SIGTERM) {
      starts_again_ = false;
    } else if (!starts_again_ && config_watch_.has_changed() && read_cluster_config(cluster_file_)) {
      starts_again_ = true;
    }
    return !starts_again_;
  }

  // Also the descriptions of the other models that it must know.
  Result<HubWeights> load_for_coordinator(const ModelFolder& model) {
    for (const Offer& offer : offers_of(spec_.config)) {
      if (read_description(offer.folder)) continue;
      if (const auto other = early_supply_->open_model(offer.folder); !other)
        return tl::unexpected(other.error());
    }
    if (spec_.layout.kind == LayoutKind::kPerLayer)
      spdlog::info("loading attention, routers and shared experts");
    const SuppliedWeights weights(model, spec_.model_folder,
                                  [this](const FetchOrder& order) { return early_supply_->fetch(order); });
    return weights.prepare_hubs(spec_.layout).and_then([&] {
      return HubWeights::load(weights, spec_.layout, available_cores());
    });
  }

  std::shared_ptr<const SuppliedWeights> supplied_weights(const ModelFolder& model) {
    return std::make_shared<SuppliedWeights>(model, spec_.model_folder, [this](FetchOrder order) {
      return supply_->order(std::move(order)).get().map_error([](const SupplyFault& fault) {
        return Error{fault.message};
      });
    });
  }

  bool has_lane_core() const { return spec_.self().role == Role::kWorker && cores_.size() > 1; }

  Result<> take_cores() const {
    if (cores_.empty()) return {};
    if (!has_lane_core()) return run_on_cores(cores_);
    // The first call only finds out whether the lane will get its core.
    return run_on_cores(cores_.first(1)).and_then([this] { return run_on_cores(cores_.subspan(1)); });
  }

  // Running nodes take any edit of the workers, so they must also start from one that leaves too little room.
  // Only a new coordinator refuses, which is enough to stop a new cluster.
  Result<Layout> choose_layout(ClusterConfig& pool) const {
    Result<Layout> layout = settle_pool(pool, spec_.model);
    const auto is_new = [this] {
      std::error_code missing;
      return std::filesystem::is_empty(spec_.self().data_dir, missing) || missing;
    };
    if (layout || (spec_.self().role == Role::kCoordinator && is_new())) return layout;
    const std::optional<Layout> fixed = settle_fixed_layout(pool, spec_.model);
    if (!fixed) return layout;
    spdlog::error("starting although {}", layout.error().message);
    return *fixed;
  }

  // A worker reports the memory that it goes by, and is given only parts that fit.
  Result<> keep_within_memory_limit() {
    NodeConfig& self = *std::ranges::find(spec_.config.nodes, spec_.name, &NodeConfig::name);
    const uint64_t limit = read_cgroup_limits().memory_bytes.value_or(UINT64_MAX);
    return memory_within(limit, self, spec_.model, spec_.layout, spec_.config.settings)
        .map([&](uint64_t memory) {
          if (memory == self.memory) return;
          spdlog::warn("using {} of memory, not {}, since its container or unit has a limit of {}",
                       format_bytes(memory), format_bytes(self.memory), format_bytes(limit));
          self.memory = memory;
        });
  }

  Result<> open_with(const ModelFolder& model) {
    spec_.model = model.config;
    spec_.model_fingerprint = model.fingerprint;
    const NodeConfig self = spec_.self();
    ClusterConfig pool = pool_of(spec_.config, self.own_group());
    HubWeights hub_weights;
    return choose_layout(pool)
        .and_then([&](Layout layout) {
          spec_.config = as_run_by(self, spec_.config, pool);
          spec_.layout = std::move(layout);
          return keep_within_memory_limit();
        })
        .and_then([&] { return DataDirLock::take(self); })
        .and_then([&](DataDirLock lock) {
          lock_ = std::move(lock);
          count_flipped_bits(FlipLog(self.data_dir));
          spec_.convictions = open_conviction_files(self.data_dir);
          return self.role == Role::kCoordinator ? read_takeover(cluster_file_, self.group) : uint64_t{0};
        })
        .and_then([&](uint64_t takeover) {
          spec_.takeover = takeover;
          const ClusterConfig& config = spec_.config;
          for (const std::string& file : {config.secret_file, config.tls_certificate, config.tls_key})
            read_only_at_start_[file] = file_version(file);
          spdlog::info("moehub {} {} at {}: model {} ({:016x}), {}, {} kernels", program_version(),
                       role_name(self.role), self.link.to_string(), spec_.model.name, model.fingerprint,
                       identity_of(spec_).layout, isa_name(active_isa()));
          return self.role == Role::kCoordinator ? load_for_coordinator(model) : HubWeights();
        })
        .and_then([&](HubWeights weights) {
          hub_weights = std::move(weights);
          early_supply_.reset();
          return open_link_port(spec_, {.identity = identity_of(spec_),
                                        .on_unknown_node = [] { kill(getpid(), kLookAtTheFile); },
                                        .on_dialled = std::bind_front(&Node::on_dialled, this)});
        })
        .and_then([&](std::unique_ptr<Network> network) {
          network_ = std::move(network);
          supply_.emplace(*network_, spec_.config, RunningModel{spec_.model_folder, model.fingerprint});
          spec_.open_model = [this, model] { return supplied_weights(model); };
          return self.role == Role::kCoordinator
                     ? open_coordinator(spec_, model, std::move(hub_weights), *network_)
                     : open_worker(spec_, supplied_weights(model), *network_, lock_);
        })
        .map([this](std::unique_ptr<NodeRole> role) { role_ = std::move(role); });
  }

  // A worker starts without a disk that hangs or fails.
  void count_flipped_bits(const FlipLog& log) {
    handle_flipped_bits([log](std::string_view where) { log.stop(where); });
    const auto read = start_detached([log] { return log.read(); });
    if (read.wait_for(kUntilAFileHangs) == std::future_status::timeout) return;
    if (!read.get())
      return spdlog::warn("earlier flipped bits are not counted: {}", read.get().error().message);
    flips_ = *read.get();
    log.exit_if_too_many(flips_);
  }

  void tell_facts() {
    NodeFacts facts = config_watch_.facts(spec_);
    facts.flipped_bits = flips_.size();
    facts.flipped_wall = flips_.empty() ? 0 : flips_.back();
    facts.fetched_bytes = progress_.done_bytes;
    facts.bytes_to_fetch = progress_.total_bytes;
    tell_control_lane(facts);
  }

  void follow_supply() {
    network_->lane(kControlLane).post([this] { supply_->set_busy(role_->is_busy()); });
    if (const FetchProgress now = supply_->progress(); std::exchange(progress_, now) != now) tell_facts();
  }

  template <typename Message>
  void tell_control_lane(const Message& message) {
    LaneHost& control = network_->lane(kControlLane);
    control.post([&control, message] { control.send(control.self(), message); });
  }

  void tell_key_holders(const ClusterConfig& config) {
    const NodeConfig& self = spec_.self();
    if (self.role == Role::kCoordinator) tell_control_lane(note_key_holders(self.data_dir, config));
  }

  // On the door's thread.
  void on_dialled(NodeId node, const std::string& refusal) {
    if (std::exchange(refusals_[node], refusal) != refusal) tell_control_lane(LinkVerdict{node, refusal});
  }

  // A host that was left out may well boot before it is sent the note. Only a start doubts the disk, and a
  // lone coordinator has nobody to check it against.
  bool has_missed_a_takeover() const {
    const NodeConfig& self = spec_.self();
    if (self.role != Role::kCoordinator || spec_.config.coordinators(self.group).size() == 1) return false;
    const uint64_t takeover = read_takeover(cluster_file_, self.group).value_or(0);
    return takeover != 0 && takeover != spec_.takeover;
  }

  // Empty if a start would succeed, and put no staged edit in force.
  std::string why_a_start_would_differ() const {
    const NodeFacts facts = config_watch_.facts(spec_);
    if (config_watch_.has_changed()) return "the cluster file has just changed";
    if (!facts.config_error.empty()) return facts.config_error;
    if (!facts.awaits_restart.empty()) return "an edit of the cluster file awaits a restart";
    if (const std::string& file = spec_.config.keys_file; !file.empty() && !read_keys(file))
      return "the keys file has a mistake";
    for (const auto& [file, version] : read_only_at_start_) {
      if (file_version(file) != version) return file + " has changed";
    }
    const Result<ModelFolder> model = open_model(spec_.model_folder);
    return model && model->fingerprint == spec_.model_fingerprint ? "" : "the model folder has changed";
  }

  bool must_start_again() {
    if (!has_missed_a_takeover()) return false;
    const std::string obstacle = why_a_start_would_differ();
    if (std::exchange(obstacle_, obstacle) != obstacle && !obstacle.empty())
      spdlog::error("restart this coordinator for the takeover note; it does not by itself, since {}",
                    obstacle);
    return obstacle.empty();
  }

  void follow_files(int signal) {
    if (config_watch_.has_changed() || signal == SIGHUP) reload();
    if (config_watch_.read_keys_again(spec_)) tell_facts();
  }

  // An edit that names a folder which cannot be opened is ignored while that is fetched. Only the nodes that
  // the edit adds may have it.
  Result<> open_models(const ClusterConfig& edited) {
    supply_->configure(edited);
    Result<> opened = role_->open_models(edited);
    if (opened) return opened;
    Directory directory = directory_;
    directory.merge(directory_of(edited));
    network_->set_directory(std::move(directory));
    for (const Offer& offer : offers_of(edited)) {
      if (offer.folder == spec_.model_folder) continue;
      auto& [pending, complaint] = fetched_folders_[offer.folder];
      if (pending.valid() && pending.wait_for(std::chrono::seconds(0)) != std::future_status::ready) continue;
      const Supplied<> outcome = pending.valid() ? pending.get() : Supplied<>();
      if (!outcome && std::exchange(complaint, outcome.error().message) != outcome.error().message)
        spdlog::warn("{}", complaint);
      pending = supply_->order({.folder = offer.folder, .is_newly_listed = true});
    }
    return opened;
  }

  void reload() {
    std::optional<ClusterConfig> config =
        config_watch_.read_again(spec_, std::bind_front(&Node::open_models, this));
    tell_facts();
    if (!config) return;
    tell_key_holders(*config);
    network_->set_directory(directory_ = directory_of(*config));
    network_->lane(kControlLane).post([this, config = std::move(*config)] { role_->reconfigure(config); });
  }

  void drain() {
    spdlog::info("draining; another signal stops at once");
    const SystemClock clock;
    const Settings& settings = spec_.config.settings;
    const Micros deadline = clock.now() + (spec_.self().role == Role::kWorker ? settings.worker_drain_time()
                                                                              : settings.drain_time);
    LaneHost& control = network_->lane(kControlLane);
    control.post([this] { role_->drain(); });
    while (!drained_ && clock.now() < deadline) {
      control.post([this] { drained_ = role_->drained(); });
      const int signal = signals_.wait(10 * kMillisecond);
      if (signal == SIGINT || signal == SIGTERM) return;
      follow_files(signal);
    }
  }

  const std::string cluster_file_;
  const std::span<const unsigned> cores_;
  const Signals& signals_;
  ConfigWatch config_watch_{cluster_file_};
  std::map<NodeId, std::string> refusals_;
  std::map<std::string, FileVersion> read_only_at_start_;
  std::string obstacle_;  // to starting again, as last logged
  NodeSpec spec_;
  DataDirLock lock_;
  std::vector<Micros> flips_;  // that stopped it before this start
  std::optional<EarlySupply> early_supply_;
  std::optional<bool> starts_again_;  // set once the start has been called off
  Directory directory_;
  std::unique_ptr<Network> network_;
  std::optional<ModelSupply> supply_;
  FetchProgress progress_;  // as last told
  // The order for each folder that an edit names, and its last complaint.
  std::map<std::string, std::pair<std::future<Supplied<>>, std::string>> fetched_folders_;
  std::unique_ptr<NodeRole> role_;
  std::atomic<bool> drained_ = false;
};

}  // namespace

Result<> run_node(const std::string& cluster_file, const std::string& name, std::span<const unsigned> cores) {
  const Signals signals{SIGINT, SIGTERM, SIGHUP, kLookAtTheFile};
  const BackgroundLog log(name);
  umask(0077);
  raise_descriptor_limit();
  Watchdog watchdog;
  while (true) {
    const Result<bool> starts_again = Node(cluster_file, name, cores, signals).run(watchdog);
    if (starts_again != true) return starts_again.map([](bool /*again*/) {});
  }
}

}  // namespace moehub
