#include "admin/deployment.h"

#include <map>
#include <set>

#include <fmt/format.h>
#include <boost/asio/ip/address.hpp>

#include "admin/certificates.h"
#include "admin/deploy/remote.h"
#include "api/keys/keys.h"
#include "base/files.h"
#include "node/link_setup.h"
#include "plan/planner.h"

namespace moehub {
namespace {

namespace fs = std::filesystem;

constexpr const char* kClusterFile = "cluster.toml";
constexpr uint16_t kGatewayPort = 8080;
constexpr const char* kOwnAuthority = "authority.pem";

uint64_t whole_mebibytes(uint64_t bytes) { return bytes >> 20 << 20; }

// An inventory's `[section]` is not, nor an address with a mistake in it.
bool is_host(const std::string& host) {
  const auto endpoint = Endpoint::parse(Endpoint{host, 1}.to_string());
  if (!endpoint) return false;
  boost::system::error_code not_an_address;
  boost::asio::ip::make_address(endpoint->host, not_an_address);
  return !not_an_address ||
         (host.find_first_of("[:") == host.npos && host.find_first_not_of("0123456789.") != host.npos);
}

Result<> check_hosts(const Deployment& deployment) {
  std::set<std::string> seen;
  for (const auto& [host, rack, site] : deployment.hosts) {
    if (Result<> plain = check_host(host); !plain) return plain;
    if (!seen.insert(host).second) return fail(host + " is listed twice");
  }
  const size_t least = deployment.groups * std::max(2U, deployment.coordinators) + deployment.spares;
  if (deployment.hosts.size() >= least) return {};
  return fail(fmt::format("{} hosts are too few: {} groups of {} coordinators and {} spares need {}",
                          deployment.hosts.size(), deployment.groups, deployment.coordinators,
                          deployment.spares, least));
}

// An eighth of each machine is left to the system and to buffers. A coordinator that shares a machine takes
// one `coordinator_fraction`th of the rest.
std::vector<NodeConfig> nodes_for(const Deployment& deployment, uint32_t coordinator_fraction) {
  const uint64_t usable = whole_mebibytes(deployment.machine_memory / 8 * 7);
  const uint64_t shared = whole_mebibytes(usable / coordinator_fraction);
  std::vector<NodeConfig> nodes;
  const auto add = [&](const std::string& name, Role role, const Host& host, GroupId group, uint64_t memory) {
    const bool worker = role == Role::kWorker;
    nodes.push_back({.name = name,
                     .role = role,
                     .group = group,
                     .machine = host.rack.empty() ? host.address : host.rack,
                     .site = host.site,
                     .link = {host.address, static_cast<uint16_t>(deployment.link_port + worker)},
                     .api = {host.address, static_cast<uint16_t>(deployment.api_port + worker)},
                     .data_dir = fs::path(deployment.data_dir) / name,
                     .memory = memory,
                     .threads = deployment.threads});
  };
  const uint32_t grouped = deployment.hosts.size() - deployment.spares;
  std::vector<uint32_t> sizes(deployment.groups, grouped / deployment.groups);
  for (uint32_t group = 0; group < grouped % deployment.groups; ++group) ++sizes[group];
  const std::vector<Host> hosts = spread_hosts(deployment.hosts, sizes, deployment.coordinators);
  auto host = hosts.begin();
  for (uint32_t group = 0, coordinators = 0, workers = 0; group < deployment.groups; ++group) {
    for (uint32_t i = 0; i < sizes[group]; ++i, ++host) {
      const bool coordinates = i < deployment.coordinators;
      if (coordinates)
        add(fmt::format("c{}", coordinators++), Role::kCoordinator, *host, group, i == 0 ? usable : shared);
      if (i > 0)
        add(fmt::format("w{}", workers++), Role::kWorker, *host, group, usable - (coordinates ? shared : 0));
    }
  }
  for (uint32_t i = 0; i < deployment.spares; ++i) {
    add(fmt::format("s{}", i), Role::kWorker, *host++, 0, usable);
    nodes.back().spare = true;
  }
  std::ranges::stable_sort(nodes, {}, &NodeConfig::role);
  return nodes;
}

}  // namespace

Result<> update_gateway_secret(const ClusterConfig& config) {
  const fs::path file = gateway_secret_file(config);
  return derive_gateway_secret(config).and_then([&](const std::string& secret) {
    return read_secret(file) == secret ? Result<>() : rewrite_file(file, secret + "\n", 0600);
  });
}

Result<std::vector<std::string>> read_gateways(const fs::path& cluster_file) {
  const fs::path file = cluster_file.parent_path() / kGatewaysFile;
  if (is_absent(file)) return {};
  return read_file(file)
      .and_then(parse_hosts)
      .and_then([](const std::vector<Host>& hosts) -> Result<std::vector<std::string>> {
        std::vector<std::string> gateways;
        for (const Host& host : hosts) {
          if (Result<> plain = deploy::check_destination(host.address); !plain)
            return tl::unexpected(plain.error());
          gateways.push_back(host.address);
        }
        return gateways;
      })
      .map_error([&](const Error& error) { return Error{file.string() + ": " + error.message}; });
}

std::string host_in(const std::string& destination) { return destination.substr(destination.find('@') + 1); }

std::vector<std::string> hosts_in(std::vector<std::string> destinations) {
  std::ranges::transform(destinations, destinations.begin(), host_in);
  return destinations;
}

std::string gateway_url(const ClusterConfig& config, const std::string& destination) {
  const Endpoint endpoint{host_in(destination), kGatewayPort};
  return config.url_of({.role = Role::kCoordinator, .link = endpoint, .api = endpoint});
}

std::vector<std::string> secret_files_for(const ClusterConfig& config, bool has_node, bool serves_api) {
  std::vector<std::string> files{has_node ? config.secret_file : gateway_secret_file(config).string(),
                                 config.tls_ca};
  if (serves_api) files.insert(files.end(), {config.keys_file, config.tls_certificate, config.tls_key});
  std::erase(files, "");
  return files;
}

std::vector<std::string> find_crowded_coordinators(const ClusterConfig& config) {
  std::vector<std::string> crowds;
  for (const auto unit : {&NodeConfig::site, &NodeConfig::machine}) {
    std::set<std::string> units;
    std::map<std::pair<GroupId, std::string>, size_t> counts;
    for (const NodeConfig& node : config.nodes) {
      units.insert(node.*unit);
      counts[{node.group, node.*unit}] += node.role == Role::kCoordinator;
    }
    for (const auto& [place, count] : counts) {
      if (units.size() > 1 && count > 1 && 2 * count > config.coordinators(place.first).size())
        crowds.push_back(
            fmt::format("{} has most of the coordinators of group {}", place.second, place.first));
    }
  }
  return crowds;
}

Result<> check_host(const std::string& host) {
  if (is_host(host) && host == host_in(host) && deploy::check_destination(host)) return {};
  return fail(fmt::format("{:?} is not a host name or address", host));
}

Result<ClusterConfig> design_deployment(const Deployment& deployment, const ModelConfig& model) {
  ClusterConfig config{.model = deployment.model,
                       .secret_file = "secret",
                       .keys_file = "keys.toml",
                       .settings = deployment.settings};
  config.settings.key_groups = deployment.groups;
  const auto lay_out = [&](uint32_t coordinator_fraction) {
    ClusterConfig laid_out = config;
    laid_out.nodes = nodes_for(deployment, coordinator_fraction);
    return apply_overrides(laid_out, deployment.overrides)
        .map([&] {
          if (deployment.plain_http || !laid_out.tls_certificate.empty() || !laid_out.tls_key.empty()) return;
          laid_out.tls_certificate = "cert.pem";
          laid_out.tls_key = "key.pem";
          laid_out.tls_ca = kOwnAuthority;
        })
        .and_then([&] { return parse_cluster_config(format_cluster_config(laid_out), kClusterFile); })
        .and_then([&](const ClusterConfig&) { return settle_layout(laid_out, model); })
        .map([&](const Layout&) { return laid_out; });
  };
  return check_hosts(deployment).and_then([&] {
    // Only in the per-layer layout do coordinators hold caches. In the others workers can use that memory.
    Result<ClusterConfig> roomy = lay_out(3);
    Result<ClusterConfig> lean = lay_out(14);
    if (!roomy || roomy->cut.kind != LayoutKind::kPerLayer) return lean;
    const bool has_rival = lean && lean->cut.kind != LayoutKind::kPerLayer;
    return has_rival && (has_large_experts(model) || planned_gain(*roomy, *lean, model) > 1) ? lean : roomy;
  });
}

Result<std::string> write_deployment(const ClusterConfig& config, const std::vector<std::string>& gateways,
                                     const fs::path& dir) {
  std::string gateway_lines;
  for (const std::string& gateway : gateways) {
    if (Result<> plain = deploy::check_destination(gateway); !plain) return tl::unexpected(plain.error());
    gateway_lines += gateway + "\n";
  }
  ClusterConfig placed = config;
  std::vector<fs::path> files{dir / kClusterFile, dir / kGatewaysFile, dir / config.secret_file,
                              dir / config.keys_file};
  const bool certifies = config.tls_ca == kOwnAuthority;
  if (certifies) {
    for (std::string* file : {&placed.tls_certificate, &placed.tls_key, &placed.tls_ca})
      files.emplace_back(*file = dir / *file);
    files.push_back(authority_key_file(placed));
  }
  for (const fs::path& file : files) {
    if (fs::exists(file)) return fail(file.string() + " exists already; choose another --out");
  }
  fs::create_directories(dir);
  const auto certify = [&] { return issue_certificate(placed, hosts_in(gateways), kCertificateDays); };
  placed.secret_file = dir / config.secret_file;
  return write_new_secret(placed.secret_file)
      .and_then([&] { return update_gateway_secret(placed); })
      .and_then([&] { return certifies ? create_authority(placed).and_then(certify) : Result<>(); })
      .and_then([&] { return write_file_atomically(dir / kGatewaysFile, gateway_lines); })
      .and_then([&] { return write_cluster_config(config, dir / kClusterFile); })
      .and_then([&] { return add_key(dir / config.keys_file, {.name = "admin", .admin = true}); });
}

Result<std::vector<std::string>> files_for_host(const ClusterConfig& config, const std::string& host,
                                                bool gateway) {
  bool has_node = false;
  bool serves_api = gateway;
  for (const NodeConfig& node : config.nodes) {
    if (node.link.host != host && node.machine != host) continue;
    has_node = true;
    serves_api |= node.role == Role::kCoordinator;
  }
  if (!has_node && !gateway) return fail(fmt::format("no node of the cluster file is on {:?}", host));
  if (!has_node) {
    if (const Result<> updated = update_gateway_secret(config); !updated)
      return tl::unexpected(updated.error());
  }
  return secret_files_for(config, has_node, serves_api);
}

}  // namespace moehub
