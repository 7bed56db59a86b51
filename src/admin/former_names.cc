#include "admin/former_names.h"

#include <algorithm>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "admin/usage_report.h"
#include "api/keys.h"
#include "plan/cluster_config.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

bool uses(const fs::path& cluster_file, const fs::path& keys_file) {
  const Result<ClusterConfig> config = read_cluster_config(cluster_file);
  std::error_code missing;
  return config && fs::equivalent(config->keys_file, keys_file, missing);
}

bool find_cluster(const fs::path& keys_file, ClusterAddress& address) {
  if (!address.urls.empty() || !address.dir.empty()) return true;
  if (!address.config.empty() && uses(address.config, keys_file)) return true;
  const fs::path folder = fs::absolute(keys_file).parent_path();
  if (!uses(folder / "cluster.toml", keys_file)) return false;
  address.config = folder / "cluster.toml";
  if (fs::exists(folder / "nodes.json")) address.dir = folder;
  return true;
}

}  // namespace

Result<bool> has_been_used_unlisted(const std::string& name, const fs::path& keys_file,
                                    ClusterAddress address) {
  const KeysFile keys = read_keys_file(keys_file).value_or(KeysFile());
  const auto has_name = [&](const KeyEntry& entry) { return entry.holder.name == name; };
  if (keys.revoked.contains(name) || std::ranges::any_of(keys.entries, has_name)) return false;
  if (!find_cluster(keys_file, address)) return false;
  return ClusterClient::connect(address)
      .and_then([](const ClusterClient& client) { return client.ask_every_coordinator("/usage"); })
      .and_then([&](const auto& answers) -> Result<bool> {
        const nlohmann::json usage = sum_usage(answers);
        const nlohmann::json counts = usage.at("keys").value(name, nlohmann::json::object());
        if (counts.value("requests", 0.0) + counts.value("completion_tokens", 0.0) > 0) return true;
        const std::vector<std::string> missing = usage.at("missing");
        if (!missing.empty()) return fail(fmt::to_string(fmt::join(missing, "; ")));
        const auto is_partial = [](const nlohmann::json& one) { return one.value("only_own_key", false); };
        if (std::ranges::any_of(answers, is_partial)) return fail("MOEHUB_API_KEY is not an admin's key");
        return false;
      });
}

}  // namespace moehub
