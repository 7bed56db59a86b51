#include "node/link_setup.h"

#include <algorithm>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/files.h"
#include "base/secrets.h"
#include "net/tls.h"

namespace moehub {

Result<> write_new_secret(const std::string& path) {
  return write_file_atomically(path, secret_hex(32) + "\n", 0600);
}

Result<std::string> read_secret(const std::string& path) {
  constexpr size_t kShortestSecret = 16;
  return read_file(path, 4096).and_then([&](const std::string& text) -> Result<std::string> {
    // Editors add these, and then only some machines would agree.
    std::string secret(without_bom(text));
    secret.erase(secret.find_last_not_of(" \t\r\n") + 1);
    if (secret.size() < kShortestSecret)
      return fail(fmt::format("{}: the cluster secret needs at least {} bytes", path, kShortestSecret));
    using std::filesystem::perms;
    if ((std::filesystem::status(path).permissions() & perms::others_read) != perms::none)
      spdlog::warn("{}: every user of this machine can read the cluster secret; run chmod 600 on it", path);
    return secret;
  });
}

std::filesystem::path gateway_secret_file(const ClusterConfig& config) {
  return std::filesystem::path(config.secret_file).replace_filename("gateway-secret");
}

Result<std::string> derive_gateway_secret(const ClusterConfig& config) {
  return read_secret(config.secret_file).map(gateway_secret_of);
}

std::string coordinator_list(const ClusterConfig& config, GroupId group) {
  std::vector<std::string> names;
  for (const NodeConfig* node : config.coordinators(group)) names.push_back(node->name);
  std::ranges::sort(names);
  return fmt::to_string(fmt::join(names, ", "));
}

Identity identity_of(const NodeSpec& spec) {
  const NodeConfig& self = spec.self();
  return {.name = spec.name,
          .model_fingerprint = spec.model_fingerprint,
          .group = self.spare ? std::nullopt : std::optional(self.group),
          .layout = fmt::format("{} with {} spans, {} shards and {} hub lanes", layout_name(spec.layout.kind),
                                spec.layout.spans.size(), spec.layout.shards.size(),
                                spec.config.settings.hub_lanes),
          .coordinators = coordinator_list(spec.config, self.group),
          .is_coordinator = self.role == Role::kCoordinator,
          .lacks_workers = spec.config.workers(self.group).empty()};
}

Directory directory_of(const ClusterConfig& config) {
  Directory directory;
  for (const NodeConfig& node : config.nodes)
    directory[node.id()] = {node.name, node.link.host, node.link.port};
  return directory;
}

}  // namespace moehub
