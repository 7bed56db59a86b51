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

// A group's first host runs only a coordinator. Each other host runs a worker, and the next few also run the
// other coordinators. The last hosts, after spread_hosts(), are the spares. The cut is settled.
Result<ClusterConfig> design_deployment(const Deployment& deployment, const ModelConfig& model);

// Names each site or rack that has most of a group's coordinators, in a cluster that has others.
std::vector<std::string> find_crowded_coordinators(const ClusterConfig& config);

// Writes cluster.toml, secret, keys.toml and, unless a certificate is brought or none wanted, an authority
// and its certificate. Refuses if one of them exists. Returns the admin's key.
Result<std::string> write_deployment(const ClusterConfig& config, const std::filesystem::path& dir);

// Besides the cluster file. Only a host that serves the API gets the users' keys and the TLS key. The
// gateways' secret is written again if the cluster's has changed.
Result<std::vector<std::string>> files_for_host(const ClusterConfig& config, const std::string& host,
                                                bool gateway);

}  // namespace moehub
