#include "node/config_watch.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "base/version.h"
#include "node/link_setup.h"
#include "plan/config_changes.h"
#include "plan/planner.h"
#include "plan/pools.h"

namespace moehub {
namespace {

Result<> check_same_place(const ClusterConfig& edited, const NodeSpec& spec) {
  const NodeConfig& before = spec.self();
  const NodeConfig* self = edited.find(spec.name);
  if (!self) return fail("it no longer lists this node");
  if (self->role != before.role || self->spare != before.spare || self->group != before.group ||
      coordinator_list(edited, self->group) != coordinator_list(spec.config, before.group))
    return fail("this node's role, group or coordinators changed, which takes a restart");
  return {};
}

// Where the file leaves the cut open, its workers and settings decide it. Another model's is not known here.
Result<Cut> cut_at_next_start(ClusterConfig pool, const NodeSpec& spec) {
  if (pool.model != spec.model_folder || pool.groups().empty()) return spec.config.cut;
  if (settle_fixed_layout(pool, spec.model)) return pool.cut;
  const Result<Layout> layout = settle_layout(pool, spec.model);
  if (!layout) return fail("no node could start from it: " + layout.error().message);
  return pool.cut;
}

}  // namespace

Result<ClusterConfig> ConfigWatch::read() {
  version_ = file_version(file_);
  Result<ClusterConfig> config = read_cluster_config(file_);
  if (!config && is_failure_to_read(config.error())) version_ = {};
  return config;
}

Result<ClusterConfig> ConfigWatch::read_at_start() {
  return read().map([this](const ClusterConfig& config) { return at_start_ = latest_ = config; });
}

std::optional<ClusterConfig> ConfigWatch::read_again(
    const NodeSpec& spec, const std::function<Result<>(const ClusterConfig&)>& open_models) {
  const std::optional<GroupId> group = spec.self().own_group();
  Result<ClusterConfig> config = read();
  Result<Cut> usable = config.and_then([&](const ClusterConfig& edited) {
    return check_same_place(edited, spec).and_then([&] {
      return cut_at_next_start(pool_of(edited, group), spec);
    });
  });
  if (usable) {
    usable = open_models(*config).and_then([&] { return usable; });
    if (!usable) version_ = {};  // the folder may yet arrive
  }
  const std::string earlier_error = std::exchange(error_, usable ? "" : usable.error().message);
  if (!usable) {
    if (error_ != earlier_error) spdlog::error("ignored the changed cluster file: {}", error_);
    return {};
  }
  latest_ = *config;
  // So that it shows as awaiting a restart.
  if (ClusterConfig pool = pool_of(latest_, group);
      pool.cut == pool_of(at_start_, group).cut && *usable != spec.config.cut) {
    pool.cut = *usable;
    save_pool(pool, latest_);
  }
  spdlog::info("read the cluster file again: {} nodes", config->nodes.size());
  if (const auto keys = facts(spec).awaits_restart; !keys.empty())
    spdlog::warn("not in force until this node restarts: {}", fmt::join(keys, ", "));
  ClusterConfig in_force = as_run_by(spec.self(), *config, spec.config);
  in_force.settings = settings_in_force(spec.config.settings, config->settings);
  return in_force;
}

bool ConfigWatch::read_keys_again(const NodeSpec& spec) {
  if (spec.self().role != Role::kCoordinator || at_start_.keys_file.empty()) return false;
  const FileVersion version = file_version(at_start_.keys_file);
  if (std::exchange(keys_version_, version) == version && !keys_unusable_) return false;
  const std::pair before(keys_digest_, keys_unusable_);
  const std::string text = read_file(at_start_.keys_file).value_or("");
  keys_digest_ = XXH3_64bits(text.data(), text.size());
  const Result<std::vector<KeyEntry>> keys = read_keys(at_start_.keys_file);
  keys_ = keys ? *keys : salvage_keys(text, keys_);
  keys_unusable_ = !keys && keys_.empty();
  return before != std::pair(keys_digest_, keys_unusable_);
}

NodeFacts ConfigWatch::facts(const NodeSpec& spec) const {
  return {.version = std::string(program_version()),
          .model_fingerprint = spec.model_fingerprint,
          .file_digest = digest_of(latest_),
          .keys_digest = keys_digest_,
          .keys_unusable = keys_unusable_,
          .awaits_restart = keys_awaiting_restart(at_start_, latest_, spec.name),
          .config_error = error_};
}

}  // namespace moehub
