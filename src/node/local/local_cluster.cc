#include "node/local/local_cluster.h"

#include <fmt/format.h>

#include "api/keys/keys.h"
#include "base/byte_text.h"
#include "base/cgroup.h"
#include "base/files.h"
#include "base/parallel.h"
#include "model/description.h"
#include "model/presets.h"
#include "model/sampler.h"
#include "model/span_cache.h"
#include "node/link_setup.h"
#include "node/local/relocation.h"
#include "node/memory_limit.h"
#include "node/process.h"
#include "plan/cost_model.h"
#include "plan/cut_overrides.h"
#include "plan/offers.h"
#include "plan/planner.h"
#include "plan/pools.h"

namespace moehub {
namespace {

constexpr uint32_t kCoresForAHeadThread = 5;
namespace fs = std::filesystem;

constexpr uint32_t kDefaultWorkers = 15;
constexpr uint32_t kDefaultCoordinators = 3;
constexpr uint16_t kDefaultPort = 8000;
constexpr std::string_view kAdminName = "local-admin";
// Past this many expert weights, each node computes its own part instead of reading it.
constexpr uint64_t kLargestWrittenModel = 256 << 20;

Result<fs::path> write_preset(const std::string& preset, const LocalOptions& options,
                              const fs::path& folder) {
  return find_preset(preset, 0, options.expert_bits.value_or(8))
      .and_then([&](const ModelConfig& model) {
        const uint64_t weights = model.expert_weights() * model.layers * model.experts;
        return write_model(model, folder, {.with_weights = weights <= kLargestWrittenModel});
      })
      .map([&] { return folder; });
}

// This machine's cores, split among the workers that are not spares.
uint32_t even_threads(const std::vector<NodeConfig>& nodes) {
  const auto works = [](const NodeConfig& node) { return node.role == Role::kWorker && !node.spare; };
  return std::max<uint32_t>(1, available_cores() / std::max<size_t>(1, std::ranges::count_if(nodes, works)));
}

void set_worker_threads(std::vector<NodeConfig>& nodes, uint32_t threads) {
  for (NodeConfig& node : nodes) {
    if (node.role == Role::kWorker) node.threads = threads;
  }
}

// The groups take the models in turn. The first coordinator of a group has a machine of its own, and the
// others share those of workers.
Result<std::vector<NodeConfig>> make_nodes(const LocalOptions& options,
                                           const std::vector<ModelConfig>& models, const fs::path& dir) {
  const uint32_t groups = options.groups.value_or(models.size());
  if (groups < models.size()) return fail(fmt::format("{0} models need --groups {0} or more", models.size()));
  const uint32_t workers = options.workers.value_or(kDefaultWorkers);
  const uint32_t coordinators = options.coordinators.value_or(kDefaultCoordinators);
  if (workers < groups)
    return fail(fmt::format("--workers is the total: {} cannot fill {} groups", workers, groups));

  std::vector<NodeConfig> nodes;
  const auto add = [&](Role role, const std::string& name, uint32_t group) -> NodeConfig& {
    return nodes.emplace_back(
        NodeConfig{.name = name, .role = role, .group = static_cast<GroupId>(group), .data_dir = dir / name});
  };
  for (uint32_t group = 0, first_worker = 0; group < groups; ++group) {
    const ModelConfig& model = models[group % models.size()];
    const uint32_t size = workers / groups + (group < workers % groups);
    for (uint32_t i = 0; i < coordinators; ++i) {
      NodeConfig& node = add(Role::kCoordinator, fmt::format("c{}", group * coordinators + i), group);
      // Workers rest while their streams' tokens are drawn.
      if (model.vocabulary > kLargestSmallVocabulary)
        node.threads = std::max<uint32_t>(1, available_cores() / kCoresForAHeadThread);
      if (i > 0 && i <= size) node.machine = fmt::format("w{}", first_worker + i - 1);
    }
    for (uint32_t i = 0; i < size; ++i)
      add(Role::kWorker, fmt::format("w{}", first_worker++), group).max_expert_share =
          stand_in_expert_share(model, workers / groups);
  }
  for (uint32_t i = 0; i < options.spares; ++i) {
    NodeConfig& node = add(Role::kWorker, fmt::format("s{}", i), 0);
    node.spare = true;
    node.max_expert_share = stand_in_expert_share(models.front(), workers / groups);
  }
  set_worker_threads(nodes, even_threads(nodes));
  spread_over(options.places, nodes);
  std::ranges::stable_sort(nodes, {}, &NodeConfig::role);
  return nodes;
}

// A trained model's caches are 15 times a preset's, so plan for as many streams as fill half the workers'
// memory.
void plan_streams_that_fit(const ModelConfig& model, ClusterConfig& config) {
  if (model.arithmetic == Arithmetic::kNarrow) return;
  Settings& settings = config.settings;
  uint64_t memory = 0;
  for (const NodeConfig* worker : config.workers(config.groups().front())) memory += worker->memory / 2;
  const uint64_t stream_bytes =
      settings.min_copies * SpanCache::bytes_for(model, 0, model.layers, settings.planned_context);
  settings.planned_streams = std::clamp<uint64_t>(memory / stream_bytes, 1, settings.planned_streams);
}

// Kept blocks fill whatever room each node is given, and here all nodes share one machine.
void share_room_for_kept_blocks(ClusterConfig& config) {
  constexpr uint64_t kShareOfMemory = 8;
  constexpr uint32_t kDiskMib = 4096;
  config.settings.prefix_memory_mib = available_memory() / kShareOfMemory / config.nodes.size() >> 20;
  config.settings.checkpoint_disk_mib = std::max<size_t>(kDiskMib / config.nodes.size(), 1);
}

Result<std::vector<std::string>> provide_models(const LocalOptions& options, const fs::path& dir) {
  std::vector<std::string> folders = options.models;
  for (std::string& folder : folders)
    folder = (fs::weakly_canonical(fs::absolute(folder)) / "").parent_path();
  const std::vector<std::string>& given = folders.empty() ? options.presets : folders;
  for (const std::string& one : given) {
    if (std::ranges::count(given, one) > 1) return fail(one + " is given twice");
  }
  if (!folders.empty()) return folders;
  for (const std::string& preset : given.empty() ? std::vector<std::string>{"fernhollow"} : options.presets) {
    const Result<fs::path> folder =
        write_preset(preset, options, dir / (folders.empty() ? "model" : "model-" + preset));
    if (!folder) return tl::unexpected(folder.error());
    folders.push_back(*folder);
  }
  return folders;
}

// A node would wait for another that has the file, and all share this folder.
Result<> check_has_every_file(const fs::path& folder) {
  return read_description(folder).and_then([&](const ModelDescription& model) -> Result<> {
    for (const auto& [name, record] : model.manifest.files) {
      const fs::path path = folder / name;
      if (is_absent(path)) return fail(path.string() + " is missing");
      if (std::error_code unknown; fs::file_size(path, unknown) < record.bytes)
        return fail(path.string() + " is cut short");
    }
    return {};
  });
}

Result<> check_served_models(const LocalCluster& cluster) {
  for (const Offer& offer : offers_of(cluster.config)) {
    if (offer.use == Offer::Use::kOnlyRead || cluster.models.at(offer.folder).weightless) continue;
    if (Result<> whole = check_has_every_file(cluster.dir / offer.folder); !whole) return whole;
  }
  return {};
}

Result<> open_models(LocalCluster& cluster) {
  for (const Offer& offer : offers_of(cluster.config)) {
    if (cluster.models.contains(offer.folder)) continue;
    const Result<ModelFolder> model = open_model(cluster.dir / offer.folder);
    if (!model) return tl::unexpected(model.error());
    cluster.models[offer.folder] = *model;
  }
  cluster.model = cluster.models.at(cluster.config.model);
  return {};
}

Result<> change_each_pool(LocalCluster& cluster,
                          const std::function<Result<>(const ModelConfig&, ClusterConfig&)>& change) {
  const ClusterConfig before = cluster.config;
  for (const GroupId group : one_group_of_each_pool(before)) {
    ClusterConfig pool = pool_of(before, group);
    if (Result<> changed = change(cluster.models.at(pool.model).config, pool); !changed) return changed;
    save_pool(pool, cluster.config);
  }
  return {};
}

// `config.models` lists them all. Only one whose name is taken stays there, with its folder's as an alias.
Result<> share_out_models(const LocalOptions& options, LocalCluster& cluster) {
  ClusterConfig& config = cluster.config;
  std::vector<ModelConfig> models;
  for (ListedModel& listed : config.models) {
    models.push_back(cluster.models.at(listed.path).config);
    if (std::ranges::count(models, models.back().name, &ModelConfig::name) > 1)
      listed.aliases = {fs::path(listed.path).filename()};
  }
  // An alias would take the name from the model that has it.
  for (ListedModel& listed : config.models) {
    for (const ModelConfig& model : models) std::erase(listed.aliases, model.name);
  }
  return make_nodes(options, models, cluster.dir).map([&](std::vector<NodeConfig> nodes) {
    config.nodes = std::move(nodes);
    for (const GroupId group : config.groups()) {
      if (const size_t turn = group % models.size(); turn != 0)
        config.group_table(group).model = config.models[turn].path;
    }
    std::erase_if(config.models, [](const ListedModel& listed) { return listed.aliases.empty(); });
  });
}

Result<> design_new(const LocalOptions& options, LocalCluster& cluster) {
  ClusterConfig& config = cluster.config;
  config.secret_file = cluster.dir / "secret";
  return provide_models(options, cluster.dir)
      .and_then([&](const std::vector<std::string>& folders) {
        config.model = folders.front();
        for (const std::string& folder : folders) config.models.push_back({folder});
        return open_models(cluster);
      })
      .and_then([&] { return share_out_models(options, cluster); })
      .and_then([&]() -> Result<> {
        config.settings.key_groups = config.groups().size();
        share_room_for_kept_blocks(config);
        if (fs::exists(config.secret_file)) return {};
        return write_new_secret(config.secret_file);
      });
}

Result<> check_same_cluster(const LocalOptions& options, const LocalCluster& cluster) {
  const ClusterConfig& config = cluster.config;
  const auto differs = [&](const char* option, const auto& saved) {
    return fail(fmt::format("{} holds a cluster with {} {}: leave that option out, or use another --dir",
                            cluster.dir.string(), option, saved));
  };
  for (const std::string& preset : options.presets) {
    if (std::ranges::none_of(cluster.models,
                             [&](const auto& one) { return one.second.config.name == preset; }))
      return differs("--preset", cluster.model.config.name);
  }
  if (options.expert_bits && *options.expert_bits != cluster.model.config.expert_bits)
    return differs("--expert-bits", cluster.model.config.expert_bits);
  for (const std::string& model : options.models) {
    std::error_code missing;
    if (std::ranges::none_of(cluster.models,
                             [&](const auto& one) { return fs::equivalent(model, one.first, missing); }))
      return differs("--model", config.model);
  }
  const size_t groups = config.groups().size();
  const size_t coordinators = config.coordinators(config.groups().front()).size();
  if (options.groups.value_or(groups) != groups) return differs("--groups", groups);
  if (options.coordinators.value_or(coordinators) != coordinators)
    return differs("--coordinators", coordinators);
  // Workers come and go by editing the file, so the command that made the folder must go on working.
  const size_t workers =
      std::ranges::count(config.nodes, Role::kWorker, &NodeConfig::role) - config.spares().size();
  if (options.workers.value_or(workers) != workers)
    fmt::print(stderr, "starting the {} workers that {} lists, whatever --workers says\n", workers,
               cluster.cluster_file().string());
  if (options.spares != 0 && options.spares != config.spares().size())
    fmt::print(stderr, "starting the {} spares that {} lists, whatever --spares says\n",
               config.spares().size(), cluster.cluster_file().string());
  for (const NodeConfig& node : config.nodes) {
    if (const auto lock = lock_folder(node.data_dir); !lock)
      return fail(fmt::format("cannot start {}: {}", node.name, lock.error().message));
  }
  return {};
}

// With one_busy_copy, an older `up` sized threads and lanes for a third of the workers computing. All do now.
void share_cores_evenly(ClusterConfig& config) {
  const uint32_t threads = even_threads(config.nodes);
  fmt::print(stderr, "one_busy_copy has no effect any more: setting each worker's threads to {}\n", threads);
  set_worker_threads(config.nodes, threads);
  config.settings.hub_lanes = 0;
}

Result<> take_up_existing(const LocalOptions& options, LocalCluster& cluster) {
  return read_cluster_config(cluster.cluster_file())
      .and_then([&](ClusterConfig config) {
        cluster.config = std::move(config);
        return follow_folder(cluster.dir, cluster.config);
      })
      .and_then([&] { return open_models(cluster); })
      .and_then([&] { return check_same_cluster(options, cluster); })
      .map([&] {
        if (cluster.config.had_one_busy_copy) share_cores_evenly(cluster.config);
      });
}

// The default, or half the workers' memory, may not suit the layout or the memory in the options.
void plan_fewer_streams_until_they_fit(const ModelConfig& model, ClusterConfig& config) {
  for (uint32_t streams = config.settings.planned_streams; streams > 0; streams /= 2) {
    ClusterConfig trial = config;
    trial.settings.planned_streams = streams;
    if (!settle_layout(trial, model)) continue;
    if (std::exchange(config.settings.planned_streams, streams) != streams)
      fmt::print(stderr, "setting planned_streams to {}, so that their caches fit\n", streams);
    return;
  }
}

Result<> apply_options(const LocalOptions& options, LocalCluster& cluster) {
  const bool is_new = !fs::exists(cluster.cluster_file());
  const auto plan_streams = [&](auto plan) -> Result<> {
    if (!is_new || overrides_key(options.overrides, "planned_streams")) return {};
    return change_each_pool(cluster, [&](const ModelConfig& model, ClusterConfig& pool) {
      plan(model, pool);
      return Result<>();
    });
  };
  return plan_streams(plan_streams_that_fit)
      .and_then(
          [&] { return apply_overrides_to_settled(cluster.config, cluster.model.config, options.overrides); })
      .and_then([&] {
        for (GroupConfig& table : cluster.config.group_tables) {
          if (!is_new || table.model.empty() || table.cut.kind) continue;
          table.cut.kind = cluster.config.cut.kind;
          table.hub_lanes = std::max(table.hub_lanes, cluster.config.settings.hub_lanes);
        }
        return open_models(cluster);
      })
      .and_then([&] { return plan_streams(plan_fewer_streams_until_they_fit); });
}

// Nodes start from a saved file that leaves too little room, so only a new one or a change is refused for
// that.
Result<> choose_cut(bool as_saved, const ModelConfig& model, ClusterConfig& pool) {
  const Result<Layout> layout = settle_layout(pool, model);
  if (layout) return {};
  if (!as_saved || !settle_fixed_layout(pool, model)) return tl::unexpected(layout.error());
  fmt::print(stderr, "starting although {}\n", layout.error().message);
  return {};
}

// Each node knows only its own needs, and here they share one limit.
Result<> check_memory(const LocalCluster& cluster) {
  MemoryNeed all;
  for (const GroupId group : one_group_of_each_pool(cluster.config)) {
    const ClusterConfig pool = pool_of(cluster.config, group);
    const MemoryNeed need = memory_need_of(pool, cluster.models.at(pool.model).config);
    all = {all.at_rest + need.at_rest, all.caches + need.caches};
  }
  const uint64_t present = available_memory();
  if (all.at_rest > present) {
    return fail(
        fmt::format("the nodes and their weights need {} of memory, but there is {} to use here; "
                    "start fewer --workers, or give them less with --set workers.memory=",
                    format_bytes(all.at_rest), format_bytes(present)));
  }
  if (all.at_rest + all.caches > present) {
    fmt::print(stderr, "the planned streams would need {} of memory, but there is {} to use here\n",
               format_bytes(all.at_rest + all.caches), format_bytes(present));
  }
  return {};
}

// API ports count up from --port. Any other port stays as it is if it is free, and is otherwise picked.
Result<> assign_ports(std::optional<uint16_t> first_api_port, LocalCluster& cluster) {
  std::vector<Endpoint*> open;
  uint32_t api_port = first_api_port.value_or(0);
  for (NodeConfig& node : cluster.config.nodes) {
    const bool serves_clients = node.role == Role::kCoordinator;
    if (serves_clients && api_port > UINT16_MAX) return fail("--port leaves no room for every coordinator");
    if (serves_clients && api_port != 0) node.api.port = api_port++;
    for (Endpoint* endpoint : {&node.link, &node.api}) {
      if (endpoint->port != 0 && cluster.ports.keep(endpoint->port)) continue;
      if (serves_clients && endpoint == &node.api && first_api_port != 0)
        return fail(fmt::format("port {} is in use: choose another with --port, or let --port 0 pick",
                                endpoint->port));
      open.push_back(endpoint);
    }
  }
  for (Endpoint* endpoint : open) {
    const Result<uint16_t> port = cluster.ports.pick();
    if (!port) return tl::unexpected(port.error());
    endpoint->port = *port;
  }
  return {};
}

// The port after the last coordinator's, if that is free, so that it stays the same at each start.
Result<> place_gateway(LocalCluster& cluster) {
  uint16_t port = 0;
  for (const NodeConfig& node : cluster.config.nodes) {
    if (node.role == Role::kCoordinator) port = node.api.port + 1;
  }
  const auto has_it = [port](const NodeConfig& node) {
    return node.link.port == port || node.api.port == port;
  };
  const bool is_free =
      port != 0 && std::ranges::none_of(cluster.config.nodes, has_it) && cluster.ports.keep(port);
  return (is_free ? port : cluster.ports.pick()).map([&](uint16_t chosen) {
    cluster.gateway = {.port = chosen};
  });
}

// So that `--set model=` is checked and opened as `--model` is.
LocalOptions with_model_as_option(LocalOptions options, const fs::path& dir) {
  const auto names_model = [&](const std::string& assignment) {
    ClusterConfig blank;
    if (!apply_override(blank, assignment) || blank.model.empty()) return false;
    options.models = {dir / blank.model};
    return true;
  };
  std::erase_if(options.overrides, names_model);
  return options;
}

// The keys file holds only hashes, so the key for nodes.json is kept beside it.
Result<> provide_key(const LocalOptions& options, LocalCluster& cluster) {
  const fs::path key_file = cluster.dir / "api-key";
  std::string& keys_file = cluster.config.keys_file;
  const bool ran_without_keys = keys_file.empty() && fs::exists(cluster.cluster_file());
  if (options.keys && keys_file.empty()) keys_file = cluster.dir / "keys.toml";
  if (keys_file.empty() || (!options.keys && !fs::exists(key_file))) return {};
  if (fs::exists(key_file))
    return read_file(key_file).map([&](const std::string& key) { cluster.api_key = key; });
  keys_file = cluster.dir / keys_file;
  KeyHolder admin{.name = std::string(ran_without_keys ? kKeylessName : kAdminName), .admin = true};
  // Its key is lost, so it gets another.
  for (const KeyEntry& entry : read_keys(keys_file).value_or(std::vector<KeyEntry>())) {
    const std::string& name = entry.holder.name;
    if (entry.holder.admin && (name == kAdminName || name == kKeylessName) && revoke_key(keys_file, name)) {
      admin = entry.holder;
      break;
    }
  }
  return add_key(keys_file, admin, true).and_then([&](const std::string& key) {
    cluster.api_key = key;
    return write_file_atomically(key_file, key, 0600);
  });
}

}  // namespace

Result<LocalCluster> prepare_local_cluster(const LocalOptions& given) {
  LocalCluster cluster{.dir = fs::weakly_canonical(fs::absolute(given.dir))};
  const LocalOptions options = with_model_as_option(given, cluster.dir);
  if (!options.models.empty() && options.expert_bits)
    return fail("--expert-bits is for a preset, not a model folder");
  std::optional<uint16_t> port = options.port;
  bool as_saved = false;
  return lock_folder(cluster.dir / "logs")
      .map_error([&](const Error& error) { return Error{"cannot run a cluster here: " + error.message}; })
      .and_then([&](Descriptor lock) {
        cluster.lock = std::move(lock);
        fs::remove(cluster.dir / "nodes.json");
        if (fs::exists(cluster.cluster_file())) return take_up_existing(options, cluster);
        port = port.value_or(kDefaultPort);
        return design_new(options, cluster);
      })
      .and_then([&] {
        const ClusterConfig saved = cluster.config;
        return apply_options(options, cluster).map([&] {
          if (!fs::exists(cluster.cluster_file())) return;
          as_saved = format_cluster_config(cluster.config) == format_cluster_config(saved);
          if (!as_saved) cluster.before_options = saved;
        });
      })
      .and_then([&] { return assign_ports(port, cluster); })
      .and_then([&] { return options.gateway ? place_gateway(cluster) : Result<>(); })
      .and_then([&] { return change_each_pool(cluster, std::bind_front(choose_cut, as_saved)); })
      .and_then([&] { return check_memory(cluster); })
      .and_then([&] { return provide_key(options, cluster); })
      // Read back before it is saved, so that a mistake cannot stay in the folder.
      .and_then(
          [&] { return parse_cluster_config(format_cluster_config(cluster.config), cluster.cluster_file()); })
      .and_then([&](ClusterConfig checked) {
        cluster.config = std::move(checked);
        return open_models(cluster);
      })
      .and_then([&] { return check_served_models(cluster); })
      .and_then([&] { return write_cluster_config(cluster.config, cluster.cluster_file()); })
      .and_then([&] { return note_location(cluster.dir); })
      .map([&] { return std::move(cluster); });
}

}  // namespace moehub
