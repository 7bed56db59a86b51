#pragma once

// From a list of hosts to the files that every machine needs.

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "admin/hosts.h"
#include "base/result.h"
#include "model/config.h"
#include "plan/cluster_config.h"

namespace moehub {

// Beside the cluster file, with one [USER@]HOST a line. Nodes do not read it.
constexpr const char* kGatewaysFile = "gateways.txt";

struct Deployment {
  std::vector<Host> hosts;
  std::string model;  // the folder's path on every host
  std::string data_dir = "/var/lib/moehub";
  uint64_t machine_memory = 0;
  uint32_t threads = 1;
  uint32_t coordinators = 3;  // in each group
  uint32_t groups = 1;
  uint32_t spares = 0;
  uint16_t link_port = 7000;  // a coordinator's; a worker's is the next
  uint16_t api_port = 8000;   // likewise
  bool plain_http = false;
  std::vector<std::string> overrides;
  Settings settings;  // before those
};

// For a node: with no user and no port.
Result<> check_host(const std::string& host);

// A group's first host runs only a coordinator. Each other host runs a worker, and the next few also run the
// other coordinators. The last hosts, after spread_hosts(), are the spares. The cut is settled.
Result<ClusterConfig> design_deployment(const Deployment& deployment, const ModelConfig& model);

// Names each site or rack that has most of a group's coordinators, in a cluster that has others.
std::vector<std::string> find_crowded_coordinators(const ClusterConfig& config);

// Writes cluster.toml, gateways.txt, secret, keys.toml and, unless a certificate is brought or none wanted,
// an authority and its certificate. Refuses if one of them exists. Returns the admin's key.
Result<std::string> write_deployment(const ClusterConfig& config, const std::vector<std::string>& gateways,
                                     const std::filesystem::path& dir);

// None if there is no such file.
Result<std::vector<std::string>> read_gateways(const std::filesystem::path& cluster_file);
// Of [USER@]HOST.
std::string host_in(const std::string& destination);
std::vector<std::string> hosts_in(std::vector<std::string> destinations);
// Where the package's unit listens.
std::string gateway_url(const ClusterConfig& config, const std::string& destination);

// Only a host that serves the API gets the users' keys and the TLS key, and only a node's the cluster's
// secret.
std::vector<std::string> secret_files_for(const ClusterConfig& config, bool has_node, bool serves_api);
// Writes it again if the cluster's secret has changed.
Result<> update_gateway_secret(const ClusterConfig& config);

// Those files for one host, with the gateways' secret up to date.
Result<std::vector<std::string>> files_for_host(const ClusterConfig& config, const std::string& host,
                                                bool gateway);

}  // namespace moehub
