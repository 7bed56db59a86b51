#include <deque>

#include <spdlog/spdlog.h>

#include "api/keys/counter.h"
#include "api/service.h"
#include "base/files.h"
#include "base/parallel.h"
#include "coordinator/upkeep/usage_desk.h"
#include "groups/gossiper.h"
#include "kernels/thread_pool.h"
#include "node/api_options.h"
#include "node/cluster_marks.h"
#include "node/host_page_file.h"
#include "node/hub_disk.h"
#include "node/key_holders.h"
#include "node/key_host.h"
#include "node/keys_file_note.h"
#include "node/link_setup.h"
#include "node/model_shelf.h"
#include "node/old_usage_files.h"
#include "node/removed_usage_log.h"
#include "node/roles.h"
#include "node/thread_executor.h"
#include "streams/store/rocks_store.h"
#include "streams/store/spare_names.h"

namespace moehub {
namespace {

std::map<uint64_t, TokenLimits> limits_by_fingerprint(const Catalogue& models) {
  std::map<uint64_t, TokenLimits> limits;
  for (const Catalogue::Entry& entry : models.entries()) {
    if (entry.takes_requests) limits[entry.model->folder.fingerprint] = entry.model->folder.config;
  }
  return limits;
}

class CoordinatorRole final : public NodeRole {
 public:
  CoordinatorRole(const NodeSpec& spec, const ModelFolder& model, HubWeights weights)
      : spec_(spec),
        tokenizer_(model.tokenizer),
        shelf_(spec.self().data_dir),
        pool_(spec.self().threads),
        weights_(std::move(weights)) {}

  Result<> open(Network& network) {
    const Result<DescriptorBudget> budget = budget_descriptors(spec_.config, spec_.self());
    if (!budget) return tl::unexpected(budget.error());
    if (budget->cut) spdlog::warn("{}", budget->summary);
    if (const Result<> noted = note_keys_file(spec_.self().data_dir, spec_.config.keys_file); !noted)
      spdlog::warn("{}", noted.error().message);
    const auto models = shelf_.catalogue_for(spec_.config);
    if (!models) return tl::unexpected(models.error());
    LaneHost& control = network.lane(kControlLane);
    return open_rocks_store(
               std::filesystem::path(spec_.self().data_dir) / "records", [&control] { control.wake(); },
               uint64_t{spec_.config.settings.min_free_disk_mib} << 20)
        .and_then([&](std::unique_ptr<Store> store) {
          store_ =
              with_spare_names(std::move(store), std::filesystem::path(spec_.self().data_dir) / "records");
          keep_host_page();
          ApiOptions options = api_options(spec_.config, spec_.self(), *budget);
          return read_secret(spec_.config.secret_file).and_then([&](const std::string& secret) {
            cluster_mark_ = cluster_mark_of(secret);
            options.operators_key_hash = hash_key(operators_key_of(secret));
            return ApiService::open(std::move(options), *models);
          });
        })
        .map([&](std::unique_ptr<ApiService> api) {
          api_ = std::move(api);
          seat_actors(network);
          control_lane_ = &control;
          control_->coordinator().set_models(limits_by_fingerprint(**models));
        });
  }

  void open_to_clients() override {
    api_->start();
    spdlog::info("the API is at {}", spec_.config.url_of(spec_.self()));
  }
  void close_to_clients() override { api_->stop(); }
  Result<> open_models(const ClusterConfig& edited) override {
    return shelf_.catalogue_for(edited).map([this](const auto& models) {
      control_lane_->post(
          [this, limits = limits_by_fingerprint(*models)] { control_->coordinator().set_models(limits); });
      api_->set_models(models);
    });
  }
  void reconfigure(const ClusterConfig& config) override {
    control_->membership().reconfigure(config);
    key_keeper_->reconfigure(table_of(config, spec_.self().group));
  }
  void drain() override { control_->membership().drain(); }
  bool drained() override { return control_->membership().drained(); }
  // Streams that wait for a missing part lose nothing by a fetch, which is what ends their wait.
  bool is_busy() override {
    return control_->coordinator().streams().state().streams > 0 &&
           control_->membership().missing_coverage().empty();
  }

 private:
  void keep_host_page() {
    const Result<std::shared_ptr<HostPage>> page = map_host_page(spec_.self());
    if (page) return store_->set_host_page(*page);
    spdlog::warn(
        "each restart will count as a reboot; set MOEHUB_RUNTIME_DIR to a private folder on a tmpfs: {}",
        page.error().message);
  }

  void seat_actors(Network& network) {
    LaneHost& control = network.lane(kControlLane);
    control_.emplace(spec_, clock_, control, *store_);
    mark_folder_and_log(spec_.self().data_dir, cluster_mark_, clock_.wall());
    std::vector<OldUsage> old_usage = read_old_usage(spec_.self().data_dir, spec_.self().name);
    key_host_ = make_key_host(control_->coordinator(), control_->membership(), old_usage);
    control.add(key_keeper_.emplace(api_->key_facts(), *key_host_, table_of(spec_.config, spec_.self().group),
                                    clock_, control));
    for (Actor* actor : control_->actors()) control.add(*actor);
    std::vector<Actor*> behind_the_gate = control_->actors();
    debt_book_ = make_debt_book(control_->coordinator().replica());
    behind_the_gate.push_back(
        api_actors_.emplace_back(std::make_unique<UseCounter>(clock_, control, debt_book_.get())).get());
    control.add(*behind_the_gate.back());
    control.add(*api_actors_.emplace_back(api_->make_gatekeeper(control, std::move(behind_the_gate))));
    control.add(*(key_holder_listener_ = make_key_holder_listener(spec_.self().data_dir)));
    control.add(
        usage_desk_.emplace(control_->coordinator().replica(), clock_, control, std::move(old_usage)));
    control.add(removed_usage_log_.emplace(control_->coordinator().replica(), clock_));
    ThreadPool* pool = pool_.threads() > 1 ? &pool_ : nullptr;
    for (uint32_t index = 0; index < spec_.config.settings.hub_lanes; ++index) {
      LaneHost& lane = network.lane(kFirstHubLane + index);
      EngineMachine machine =
          weights_.span ? hub_disks_.emplace_back(spec_, lane).machine_with(pool) : EngineMachine{pool};
      if (index == 0) machine.referral_executor = &referral_thread_.emplace(lane, "referrals", 1);
      hubs_.emplace_back(spec_, clock_, lane, weights_, tokenizer_.get(), machine);
      for (Actor* actor : hubs_.back().actors()) lane.add(*actor);
    }
    HubDisk::remove_folders_from(kFirstHubLane + hub_disks_.size(), spec_);
    for (uint32_t index = 0; index < spec_.config.settings.api_lanes; ++index) {
      LaneHost& lane = network.lane(kFirstApiLane + index);
      lane.add(*api_actors_.emplace_back(api_->add_lane(lane.io(), clock_, lane)));
    }
  }

  const NodeSpec& spec_;
  ClusterMark cluster_mark_ = 0;
  const std::shared_ptr<const Tokenizer> tokenizer_;
  ModelShelf shelf_;
  SystemClock clock_;
  ThreadPool pool_;
  HubWeights weights_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<ApiService> api_;
  LaneHost* control_lane_ = nullptr;
  std::optional<ControlActors> control_;
  std::unique_ptr<KeyHost> key_host_;
  std::unique_ptr<DebtBook> debt_book_;
  std::optional<KeyKeeper> key_keeper_;
  std::unique_ptr<Actor> key_holder_listener_;
  std::optional<UsageDesk> usage_desk_;
  std::optional<RemovedUsageLog> removed_usage_log_;
  std::deque<HubActors> hubs_;
  std::deque<HubDisk> hub_disks_;
  std::optional<ThreadExecutor> referral_thread_;  // after the hubs, since its jobs are theirs
  std::vector<std::unique_ptr<Actor>> api_actors_;
};

}  // namespace

Result<std::unique_ptr<NodeRole>> open_coordinator(const NodeSpec& spec, const ModelFolder& model,
                                                   HubWeights weights, Network& network) {
  auto role = std::make_unique<CoordinatorRole>(spec, model, std::move(weights));
  return role->open(network).map([&] { return std::unique_ptr<NodeRole>(std::move(role)); });
}

}  // namespace moehub
