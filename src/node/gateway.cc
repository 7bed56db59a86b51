#include "node/gateway.h"

#include <atomic>
#include <cmath>
#include <random>

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <boost/asio/ip/host_name.hpp>

#include "api/keys/facts.h"
#include "api/service.h"
#include "base/files.h"
#include "base/secrets.h"
#include "base/version.h"
#include "groups/lookout.h"
#include "node/api_options.h"
#include "node/link_setup.h"
#include "node/model_shelf.h"
#include "node/process.h"
#include "node/stand_in.h"
#include "node/watchdog.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

// Clients that come sooner wait in the backlog, and are not told that nothing serves.
constexpr Micros kWaitForFirstNews = kSecond;
// A request counts only once its head has arrived.
constexpr Micros kIdleBeforeExit = 500 * kMillisecond;
constexpr int kHandOver = SIGUSR2;

bool asks_to_stop(int signal) { return signal == SIGINT || signal == SIGTERM || signal == kHandOver; }

Result<std::string> secret_for(const GatewayOptions& options, const ClusterConfig& config) {
  if (!options.secret_file.empty()) return read_secret(options.secret_file);
  const fs::path usual = gateway_secret_file(config);
  const Result<std::string> derived = derive_gateway_secret(config);
  if (fs::exists(usual)) {
    Result<std::string> given = read_secret(usual);
    if (!given || !derived || *given == *derived) return given;
    // A host is sent only one of the two, so either may be left over from before a change.
    const bool is_stale = fs::last_write_time(usual) < fs::last_write_time(config.secret_file);
    spdlog::warn("{} does not follow from {}; going by the {}, which is newer", usual.string(),
                 config.secret_file, is_stale ? "latter" : "former");
    return is_stale ? derived : given;
  }
  return derived.map_error([&](const Error& error) {
    return Error{
        fmt::format("there is no {}, and {}. Make it with `moehub gateway --print-secret` on a node's host",
                    usual.string(), error.message)};
  });
}

// Gateways are in no file, so any number can run, and each start is a new one.
std::string draw_name(const ClusterConfig& config) {
  while (true) {
    std::string name = "gateway " + secret_hex(4);
    if (!config.find(node_id_of(name))) return name;
  }
}

class Gateway {
 public:
  explicit Gateway(const GatewayOptions& options) : options_(options) {}

  Result<> open() {
    return read_cluster_config(options_.cluster_file)
        .and_then([this](ClusterConfig config) {
          config_ = std::move(config);
          std::map<std::string, std::string> stand_ins;
          if (!options_.model.empty()) stand_ins[config_.model] = options_.model;
          return shelf_.emplace("", std::move(stand_ins)).catalogue_for(config_);
        })
        .and_then([this](std::shared_ptr<const Catalogue> models) {
          models_ = std::move(models);
          return secret_for(options_, config_);
        })
        .and_then([this](const std::string& secret) {
          return Network::listen({.identity = {.name = draw_name(config_)},
                                  .secret = secret,
                                  .delay = std::llround(config_.rtt_ms * kMillisecond / 2),
                                  .gateway = true});
        })
        .and_then([this](std::unique_ptr<Network> network) {
          network_ = std::move(network);
          return open_api();
        });
  }

  void serve(const Signals& signals, pid_t stand_in) {
    network_->set_directory(directory_of(config_));
    network_->start();
    const auto watched = watchdog_.watch(*network_);
    file_.in_service = config_.groups_in_service();
    tell_of_file();
    const Micros began = clock_.now();
    int signal = 0;
    while (!asks_to_stop(signal) && !serving_ && clock_.now() < began + kWaitForFirstNews)
      signal = observe(signals, kMillisecond);
    api_->start();
    for (const auto& [name, model] : models_->names()) {
      spdlog::info("moehub {} gateway for {} ({:016x}) at {}", program_version(), name,
                   model->folder.fingerprint, options_.listen.to_string());
    }
    for (; !asks_to_stop(signal); signal = signals.wait(kSecond)) {
      follow_file(signal);
      tell_of_file();
    }
    if (signal != SIGINT) {
      api_->close_port();
      if (signal == kHandOver && stand_in != 0) {
        watchdog_.stop();
        release_stand_in(stand_in);
      }
      drain(signals);
    }
    spdlog::info("stopping");
    api_->stop();
    network_->stop();
  }

 private:
  Result<> open_api() {
    if (options_.plain_http && !options_.listen.is_loopback())
      return fail("--plain-http would send keys and prompts in clear, so it needs a loopback address");
    ClusterConfig config = config_;
    if (options_.plain_http || !options_.tls_certificate.empty()) {
      config.tls_certificate = options_.tls_certificate;
      config.tls_key = options_.tls_key;
    }
    const NodeConfig self{.api = options_.listen};
    const Result<DescriptorBudget> budget = budget_descriptors(config_, self);
    if (!budget) return tl::unexpected(budget.error());
    if (budget->cut) spdlog::warn("{}", budget->summary);
    ApiOptions api = api_options(config, self, *budget);
    api.groups = gateway_table_of(config_);
    return ApiService::open(std::move(api), models_).map([this](std::unique_ptr<ApiService> opened) {
      api_ = std::move(opened);
      control().add(lookout_.emplace(config_, clock_, control(), std::random_device()()));
      control().add(*api_actors_.emplace_back(api_->make_key_watch(clock_, control())));
      for (uint32_t index = 0; index < config_.settings.api_lanes; ++index) {
        LaneHost& lane = network_->lane(kFirstApiLane + index);
        lane.add(*api_actors_.emplace_back(api_->add_lane(lane.io(), clock_, lane)));
      }
    });
  }

  LaneHost& control() { return network_->lane(kControlLane); }

  // Has the control lane's state copied, and meanwhile waits for a signal.
  int observe(const Signals& signals, Micros timeout) {
    control().post([this] {
      serving_ = lookout_->serving() && (config_.keys_file.empty() || api_->key_facts().complete_at != 0);
      if (lookout_->has_open_answers() || api_->holds_requests()) busy_at_ = clock_.now();
    });
    return signals.wait(timeout);
  }

  void follow_file(int signal) {
    const FileVersion version = file_version(options_.cluster_file);
    if (std::exchange(file_version_, version) == version && signal != SIGHUP) return;
    Result<ClusterConfig> config = read_cluster_config(options_.cluster_file);
    const auto models =
        config.and_then([this](const ClusterConfig& read) { return shelf_->catalogue_for(read); });
    if (!config && is_failure_to_read(config.error())) file_version_ = {};
    if (config && !models) file_version_ = {};  // the folder may yet arrive
    const std::string error = models ? "" : models.error().message;
    if (std::exchange(file_.error, error) != error && !models)
      spdlog::error("ignored the changed cluster file: {}", error);
    if (!models) return;
    api_->set_models(models_ = *models);
    spdlog::info("read the cluster file again: {} nodes", config->nodes.size());
    network_->set_directory(directory_of(*config));
    file_.in_service = config->groups_in_service();
    control().post([this, config = std::move(*config)] { lookout_->reconfigure(config); });
  }

  void tell_of_file() {
    file_.models_of_lists = models_->models_of_lists();
    control().post([this, file = file_] { lookout_->set_file(file); });
  }

  void drain(const Signals& signals) {
    spdlog::info("the port is free, and open answers are finishing; another signal stops at once");
    control().post([this] { lookout_->drain(); });
    busy_at_ = clock_.now();
    const Micros deadline = clock_.now() + config_.settings.drain_time;
    while (clock_.now() < std::min(deadline, busy_at_ + kIdleBeforeExit)) {
      const int signal = observe(signals, 10 * kMillisecond);
      if (asks_to_stop(signal)) return;
      follow_file(signal);
    }
  }

  const GatewayOptions& options_;
  FileVersion file_version_ = file_version(options_.cluster_file);
  GatewayFile file_{fmt::format("{}:{}", boost::asio::ip::host_name(), options_.listen.port)};
  Watchdog watchdog_;
  SystemClock clock_;
  ClusterConfig config_;
  std::optional<ModelShelf> shelf_;
  std::shared_ptr<const Catalogue> models_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<ApiService> api_;
  std::optional<Lookout> lookout_;
  std::vector<std::unique_ptr<Actor>> api_actors_;
  std::atomic<bool> serving_ = false;
  std::atomic<Micros> busy_at_ = 0;
};

}  // namespace

Result<> run_gateway(const GatewayOptions& options) {
  const auto awaited = {SIGINT, SIGTERM, SIGHUP, kHandOver};
  const Result<pid_t> stand_in = options.hand_over ? leave_stand_in(awaited) : 0;
  if (!stand_in) return tl::unexpected(stand_in.error());
  const Signals signals(awaited);
  const BackgroundLog log("gateway");
  Gateway gateway(options);
  return gateway.open().map([&] { gateway.serve(signals, *stand_in); });
}

}  // namespace moehub
