#include "node/config_watch.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "node/link_setup.h"
#include "plan/config_changes.h"
#include "plan/planner.h"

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
Result<Cut> cut_at_next_start(ClusterConfig edited, const NodeSpec& spec) {
  if (edited.model != spec.config.model) return spec.config.cut;
  if (settle_fixed_layout(edited, spec.model)) return edited.cut;
  const Result<Layout> layout = settle_layout(edited, spec.model);
  if (!layout) return fail("no node could start from it: " + layout.error().message);
  return edited.cut;
}

}  // namespace

Result<ClusterConfig> ConfigWatch::read() {
  version_ = file_version(file_);
  return read_cluster_config(file_);
}

Result<ClusterConfig> ConfigWatch::read_at_start() {
  return read().map([this](const ClusterConfig& config) { return at_start_ = latest_ = config; });
}

std::optional<ClusterConfig> ConfigWatch::read_again(const NodeSpec& spec) {
  Result<ClusterConfig> config = read();
  const Result<Cut> usable = config.and_then([&](const ClusterConfig& edited) {
    return check_same_place(edited, spec).and_then([&] { return cut_at_next_start(edited, spec); });
  });
  error_ = usable ? "" : usable.error().message;
  if (!usable) {
    spdlog::error("ignored the changed cluster file: {}", error_);
    return {};
  }
  latest_ = *config;
  // So that it shows as awaiting a restart.
  if (latest_.cut == at_start_.cut && *usable != spec.config.cut) latest_.cut = *usable;
  spdlog::info("read the cluster file again: {} nodes", config->nodes.size());
  if (const auto keys = facts(spec).awaits_restart; !keys.empty())
    spdlog::warn("not in force until this node restarts: {}", fmt::join(keys, ", "));
  config->cut = spec.config.cut;
  config->settings = settings_in_force(spec.config.settings, config->settings);
  return *config;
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
  return {.version = MOEHUB_VERSION,
          .model_fingerprint = spec.model_fingerprint,
          .file_digest = digest_of(latest_),
          .keys_digest = keys_digest_,
          .keys_unusable = keys_unusable_,
          .awaits_restart = keys_awaiting_restart(at_start_, latest_, spec.name),
          .config_error = error_};
}

}  // namespace moehub
