#pragma once

// A whole cluster in one folder on this machine.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/model_folder.h"
#include "node/local/ports.h"
#include "node/local/pretend_places.h"
#include "plan/cluster_config.h"

namespace moehub {

// What is absent keeps its value in an existing folder, and takes its default in a new one.
struct LocalOptions {
  std::filesystem::path dir;
  std::vector<std::string> presets;
  std::optional<uint32_t> expert_bits;  // of the presets
  std::vector<std::string> models;
  std::optional<uint32_t> workers;       // in all
  std::optional<uint32_t> coordinators;  // in each group
  std::optional<uint32_t> groups;
  uint32_t spares = 0;
  PretendPlaces places;
  std::optional<uint16_t> port;        // of the first coordinator's API; 0 picks free ones
  bool keys = false;                   // require an API key
  bool gateway = false;                // run one as well
  std::vector<std::string> overrides;  // for apply_override
};

struct LocalCluster {
  std::filesystem::path dir;
  ClusterConfig config;
  std::optional<ClusterConfig> before_options;  // if they have changed an existing folder's
  std::map<std::string, ModelFolder> models;    // by folder
  ModelFolder model;                            // the top-level one
  std::optional<std::string> api_key;
  std::optional<Endpoint> gateway;
  Descriptor lock;
  PortKeeper ports;

  std::filesystem::path cluster_file() const { return dir / "cluster.toml"; }
  std::filesystem::path log_of(const std::string& node) const { return dir / "logs" / (node + ".log"); }
};

// Writes the folder's model, secret and cluster file, or takes up those that it has. Starts nothing.
Result<LocalCluster> prepare_local_cluster(const LocalOptions& options);

}  // namespace moehub
