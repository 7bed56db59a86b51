#include "admin/preflight.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include <fmt/format.h>

#include "admin/certificates.h"
#include "admin/ecc.h"
#include "admin/measured_plan.h"
#include "admin/text_table.h"
#include "api/http/server_tls.h"
#include "api/keys/keys.h"
#include "base/cgroup.h"
#include "base/files.h"
#include "base/parallel.h"
#include "load/target.h"
#include "model/manifest.h"
#include "model/model_folder.h"
#include "model/self_test.h"
#include "net/network.h"
#include "node/data_dir_lock.h"
#include "node/descriptor_budget.h"
#include "node/early_supply.h"
#include "node/flip_log.h"
#include "node/link_port.h"
#include "node/link_setup.h"
#include "node/takeovers.h"
#include "plan/offers.h"
#include "plan/pools.h"
#include "streams/store/spare_names.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;
using Level = Finding::Level;

// An hour of the planned load saves a few hundred megabytes, and compaction needs as much again.
constexpr uint64_t kComfortableDisk = uint64_t{4} << 30;
constexpr Micros kNoticeableSkew = kSecond;

class Preflight {
 public:
  Preflight(NodeSpec spec, std::string cluster_file)
      : spec_(std::move(spec)), cluster_file_(std::move(cluster_file)), self_(spec_.self()) {}

  std::vector<Finding> run(Micros wait) {
    note("arithmetic", arithmetic_self_test(), "the self-test passes");
    note("kernel", check_kernel(), "it has the system calls that links need");
    const bool planned = check_model(wait);
    check_cores();
    check_memory();
    check_ecc();
    check_flipped_bits();
    check_disk();
    check_own_folder(self_.data_dir);
    const Result<std::string> secret = read_secret(spec_.config.secret_file);
    check_private("secret", spec_.config.secret_file, secret.map([](const std::string&) {}));
    if (self_.role == Role::kCoordinator) {
      check_store();
      if (const auto takeover = read_takeover(cluster_file_, self_.group); !takeover)
        note("takeover", takeover, "");
      check_descriptors();
      check_api_files();
      check_other_models(wait);
    }
    early_supply_.reset();
    const bool port_free = check_port("link port", self_.bound_link());
    if (self_.api.port != 0) check_port("api port", self_.bound_api());
    if (planned && secret && wait > 0) check_peers(*secret, port_free, wait);
    return findings_;
  }

 private:
  template <typename T>
  bool note(const char* topic, const Result<T>& result, const std::string& success) {
    findings_.push_back(
        {result ? Level::kOk : Level::kFailure, topic, result ? success : result.error().message});
    return result.has_value();
  }

  // As the node would, it fetches all but the weights: from nodes that run, or are being checked too.
  Result<ModelFolder> find_model(const std::string& folder, Micros wait) {
    if (wait == 0) return open_model(folder);
    if (!early_supply_) {
      const auto pause = [this, until = clock_.now() + wait](Micros time) {
        std::this_thread::sleep_for(std::chrono::microseconds(time));
        return clock_.now() < until;
      };
      early_supply_.emplace(spec_, pause);
    }
    return early_supply_->open_model(folder);
  }

  bool check_model(Micros wait) {
    const Result<ModelFolder> model = find_model(pool_.model, wait);
    if (!model) return note("model", model, "");
    spec_.model = model->config;
    spec_.model_fingerprint = model->fingerprint;
    note("model", model, fmt::format("{}, fingerprint {:016x}", model->config.name, model->fingerprint));
    if (!model->weightless) check_weight_files();
    const Cut written = pool_.cut;
    const Result<Layout> layout = settle_pool(pool_, spec_.model);
    spec_.config = as_run_by(self_, spec_.config, pool_);
    if (layout) spec_.layout = *layout;
    if (!note("plan", layout, identity_of(spec_).layout)) return false;
    if (written != pool_.cut && !pool_.groups().empty()) {
      findings_.push_back(
          {Level::kWarning, "plan",
           "the file leaves the cut open, so adding a worker could change it; set layout, spans "
           "and shards_per_layer as `moehub plan` prints them"});
    }
    return true;
  }

  // Reading them would take minutes, and a worker does that when it loads them.
  void check_weight_files() {
    const fs::path folder = pool_.model;
    const Result<Manifest> manifest = read_file(folder / "manifest.json").and_then(manifest_from_json);
    if (!manifest) return void(note("weights", manifest, ""));
    std::vector<std::string> lacking;
    uint64_t lacking_bytes = 0;
    for (const auto& [name, record] : manifest->files) {
      if (std::error_code missing; fs::file_size(folder / name, missing) == record.bytes) continue;
      lacking.push_back(name);
      lacking_bytes += record.bytes;
    }
    if (lacking.empty()) return;
    const uint64_t most = std::min(lacking_bytes, self_.memory);
    std::error_code unknown;
    const uint64_t free = fs::space(folder, unknown).available;
    std::string obstacle;
    if (free < most + (uint64_t{spec_.config.settings.min_free_disk_mib} << 20))
      obstacle = fmt::format("the disk may be too small, with {} free", format_bytes(free));
    if (access(folder.c_str(), W_OK) != 0) obstacle = fail_to("write in", folder).value().message;
    findings_.push_back(
        {obstacle.empty() ? Level::kOk : Level::kWarning, "weights",
         fmt::format("{} of {} files are not here, such as {}; the node will fetch up to {}{}{}",
                     lacking.size(), manifest->files.size(), lacking.front(), format_bytes(most),
                     obstacle.empty() ? "" : ", but ", obstacle)});
  }

  void check_other_models(Micros wait) {
    for (const Offer& offer : offers_of(spec_.config)) {
      if (offer.folder != pool_.model)
        note("model", find_model(offer.folder, wait), offer.folder + " can be read too");
    }
  }

  void check_cores() {
    findings_.push_back({self_.threads <= available_cores() ? Level::kOk : Level::kWarning, "cores",
                         fmt::format("{} can be busy at once here, and this node has threads = {}",
                                     available_cores(), self_.threads)});
  }

  void check_memory() {
    uint64_t promised = 0;
    for (const NodeConfig& node : spec_.config.nodes) {
      if (node.link.host == self_.link.host && node.machine_name() == self_.machine_name())
        promised += node.memory;
    }
    const uint64_t present = available_memory();
    findings_.push_back({promised <= present ? Level::kOk : Level::kFailure, "memory",
                         fmt::format("there is {} to use here, and this machine's nodes may use {}",
                                     format_bytes(present), format_bytes(promised))});
  }

  void check_ecc() {
    const Ecc ecc = ecc_of_this_machine();
    const char* detail = "unknown, as on any virtual machine; make sure that the host has ECC memory";
    if (ecc == Ecc::kPresent) detail = "the memory corrects flipped bits";
    if (ecc == Ecc::kAbsent) detail = "the memory does not correct flipped bits; use ECC memory";
    findings_.push_back({ecc == Ecc::kAbsent ? Level::kWarning : Level::kOk, "ecc", detail});
  }

  void check_flipped_bits() {
    const FlipLog log(self_.data_dir);
    const std::vector<Micros> flips = log.read().value_or(std::vector<Micros>());
    if (flips.empty()) return;
    findings_.push_back({has_three_in_a_day(flips) ? Level::kFailure : Level::kWarning, "flipped bits",
                         fmt::format("{} lists {}; test this machine's memory, and then delete that file",
                                     log.path().string(), flips.size())});
  }

  void check_disk() {
    fs::path folder = self_.data_dir;
    std::error_code error;
    while (!fs::exists(folder, error) && folder != folder.parent_path()) folder = folder.parent_path();
    const uint64_t free = fs::space(folder, error).available;
    if (error || !fs::is_directory(folder) || access(folder.c_str(), W_OK) != 0) {
      return findings_.push_back({Level::kFailure, "disk", "this user cannot write in " + folder.string()});
    }
    Level level = Level::kOk;
    if (self_.role == Role::kCoordinator && free < kComfortableDisk) level = Level::kWarning;
    if (self_.role == Role::kCoordinator && free >> 20 < spec_.config.settings.min_free_disk_mib)
      level = Level::kFailure;
    findings_.push_back({level, "disk", fmt::format("{} free in {}", format_bytes(free), folder.string())});
  }

  // A node sets its folders' modes. Returns whether it is there and can be used.
  bool check_own_folder(const fs::path& folder) {
    if (is_absent(folder)) return false;
    struct stat found{};
    if (stat(folder.c_str(), &found) != 0) return note("disk", Result<>(fail_to("use", folder)), "");
    if (S_ISDIR(found.st_mode) && (geteuid() == 0 || found.st_uid == geteuid())) return true;
    return note("disk", Result<>(fail(folder.string() + " is not a folder that this user owns")), "");
  }

  void check_store() {
    if (const Result<> whole = check_no_restore_is_unfinished(self_.data_dir); !whole)
      findings_.push_back({Level::kFailure, "disk", whole.error().message});
    const fs::path folder = fs::path(self_.data_dir) / "records";
    if (!check_own_folder(folder)) return;
    std::vector<NodeId> members;
    for (const NodeConfig* member : spec_.config.coordinators(self_.group)) members.push_back(member->id());
    if (is_a_peers_store(folder, members, self_.id()))
      findings_.push_back({Level::kFailure, "disk", folder.string() + " belongs to another coordinator"});
    for (const char* name : {"LOCK", "CURRENT", "WITNESS"}) {
      if (!is_absent(folder / name) && access((folder / name).c_str(), R_OK | W_OK) != 0)
        note("disk", Result<>(fail_to("use", folder / name)), "");
    }
  }

  void check_descriptors() {
    const Result<DescriptorBudget> budget = budget_descriptors(spec_.config, self_);
    if (!budget) return void(note("descriptors", budget, ""));
    findings_.push_back({budget->cut ? Level::kWarning : Level::kOk, "descriptors", budget->summary});
  }

  void check_private(const char* topic, const std::string& path, Result<> readable) {
    if (readable && (fs::status(path).permissions() & fs::perms::others_read) != fs::perms::none) {
      readable = fail(path + " is readable by every user");
    }
    note(topic, readable, path);
  }

  void check_api_files() {
    const ClusterConfig& config = spec_.config;
    const auto readable = [](const auto& contents) { return contents.map([](const auto&) {}); };
    if (!config.keys_file.empty())
      check_private("keys", config.keys_file, readable(read_keys(config.keys_file)));
    if (!config.tls_key.empty()) {
      note("tls", load_server_tls(config.tls_certificate, config.tls_key), config.tls_certificate);
      if (const Result<> named = check_certificate(config, self_); !named)
        findings_.push_back({Level::kWarning, "tls", named.error().message});
      if (const Result<> trusted = check_authority(config); !trusted)
        findings_.push_back({Level::kWarning, "tls", trusted.error().message});
      check_private("tls", config.tls_key, readable(read_file(config.tls_key)));
    } else if (!self_.bound_api().is_loopback()) {
      findings_.push_back(
          {Level::kWarning, "tls", "not set, so keys and prompts cross the network in the clear"});
    }
  }

  bool check_port(const char* topic, const Endpoint& endpoint) {
    const auto is_loopback = [](const std::string& address) { return Endpoint{address}.is_loopback(); };
    // Debian's /etc/hosts gives a machine's own name a loopback address.
    const Result<ApiEndpoint> resolved = resolve_endpoint("http://" + endpoint.to_string());
    if (resolved && !endpoint.is_loopback() && std::ranges::all_of(resolved->addresses, is_loopback)) {
      return note(topic,
                  Result<>(fail(fmt::format("{} is {} here, where no other machine can reach it",
                                            endpoint.host, resolved->addresses.front()))),
                  "");
    }
    const NetworkOptions options{.identity = {.name = self_.name},
                                 .secret = "only the port is tried",
                                 .host = endpoint.host,
                                 .port = endpoint.port};
    return note(topic, Network::listen(options), endpoint.to_string() + " is free");
  }

  void check_peers(const std::string& secret, bool port_free, Micros wait) {
    const ClusterConfig& config = spec_.config;
    const GroupId first = (pool_.groups().empty() ? config : pool_).groups().front();
    const GroupId group = self_.spare ? first : self_.group;
    std::vector<const NodeConfig*> peers = config.coordinators(group);
    std::ranges::copy(config.workers(group), std::back_inserter(peers));
    // They ask this group, so it must wait for them.
    if (!self_.spare && group == first) std::ranges::copy(config.spares(), std::back_inserter(peers));
    std::erase(peers, &spec_.self());
    // A node that is running has the cores and the memory, and its layout can no longer change.
    const bool measures = self_.role == Role::kWorker && port_free;
    SoundingPlan plan{.cores = measures ? measure_cores(self_, spec_.model) : CoreRates{}, .wait = wait};
    for (const NodeConfig* peer : peers) {
      plan.peers.push_back(peer->id());
      if (measures && peer->role == Role::kWorker) plan.workers.push_back(peer->id());
    }

    NetworkOptions options{identity_of(spec_), secret};
    if (port_free) {
      bind_as(self_, options);
    } else {
      // The node may be running; its links must not be taken over.
      options.identity.name = fmt::format("(preflight of {})", self_.name);
    }
    const Result<Soundings> soundings = take_soundings(options, config, plan);
    if (!soundings) return void(note("link", soundings, ""));
    for (const NodeConfig* peer : peers) findings_.push_back(judge_link(*peer, *soundings));
    if (soundings->own) check_speed(*soundings->own, soundings->workers);
  }

  void check_speed(const WorkerRates& own, std::map<NodeId, WorkerRates> workers) {
    const auto& [cores, links] = own;
    findings_.push_back({Level::kOk, "speed",
                         fmt::format("each thread reads {:.1f} GB/s and does {:.0f} G multiply-adds/s",
                                     cores.bytes_per_us / 1e3, cores.multiply_adds_per_us / 1e3)});
    findings_.push_back(
        {Level::kOk, "network",
         fmt::format("among workers a round trip takes {:.2f} ms, one in ten {:.2f} ms more, at {} Mbit/s",
                     links.round_trip_us / 1e3, links.spread_us / 1e3, links.mbit_s)});
    workers[self_.id()] = own;
    std::erase_if(workers, [&](const auto& it) { return pool_.find(it.first) == nullptr; });
    const std::string key_prefix = has_own_cut_ ? fmt::format("group{}.", self_.group) : "";
    if (!pool_.groups().empty())
      findings_.push_back(judge_cut(pool_, spec_.model, workers, cluster_file_, key_prefix));
  }

  Finding judge_link(const NodeConfig& peer, const Soundings& soundings) const {
    const std::string topic = "link to " + peer.name;
    const auto found = soundings.quickest.find(peer.id());
    if (found == soundings.quickest.end()) {
      // One worker may be checked while another is down.
      const bool between_workers = peer.role == Role::kWorker && self_.role == Role::kWorker;
      return {
          between_workers || peer.spare ? Level::kWarning : Level::kFailure, topic,
          fmt::format("no answer from {}; if it refused us, the log above says why", peer.link.to_string())};
    }
    const auto [round_trip, offset] = found->second;
    const Level level = std::abs(offset) > spec_.config.settings.max_clock_skew ? Level::kFailure
                        : std::abs(offset) > kNoticeableSkew                    ? Level::kWarning
                                                                                : Level::kOk;
    return {level, topic,
            fmt::format("round trip {:.2f} ms, clock {:+.1f} ms, same secret and fingerprint",
                        round_trip / 1e3, offset / 1e3)};
  }

  NodeSpec spec_;
  const std::string cluster_file_;
  const NodeConfig self_;
  ClusterConfig pool_ = pool_of(spec_.config, self_.own_group());
  const bool has_own_cut_ = pool_ != pool_of(spec_.config, std::nullopt);
  SystemClock clock_;
  std::optional<EarlySupply> early_supply_;
  std::vector<Finding> findings_;
};

}  // namespace

Result<std::vector<Finding>> run_preflight(const std::string& cluster_file, const std::string& name,
                                           Micros wait) {
  return read_cluster_config(cluster_file)
      .and_then([&](const ClusterConfig& config) -> Result<std::vector<Finding>> {
        if (!config.find(name)) return fail(fmt::format("{} has no node called {}", cluster_file, name));
        return Preflight({.config = config, .name = name}, cluster_file).run(wait);
      });
}

}  // namespace moehub
