#include "node/config_watch.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "node/link_setup.h"
#include "plan/config_changes.h"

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
  const Result<> usable = config.and_then([&](const auto& edited) { return check_same_place(edited, spec); });
  error_ = usable ? "" : usable.error().message;
  if (!usable) {
    spdlog::error("ignored the changed cluster file: {}", error_);
    return {};
  }
  latest_ = *config;
  spdlog::info("read the cluster file again: {} nodes", config->nodes.size());
  if (const auto keys = facts(spec).awaits_restart; !keys.empty())
    spdlog::warn("not in force until this node restarts: {}", fmt::join(keys, ", "));
  config->cut = spec.config.cut;
  config->settings = settings_in_force(spec.config.settings, config->settings);
  return *config;
}

NodeFacts ConfigWatch::facts(const NodeSpec& spec) const {
  return {.version = MOEHUB_VERSION,
          .model_fingerprint = spec.model_fingerprint,
          .settings_digest = digest_of(latest_.settings),
          .awaits_restart = keys_awaiting_restart(at_start_, latest_, spec.name),
          .config_error = error_};
}

}  // namespace moehub
