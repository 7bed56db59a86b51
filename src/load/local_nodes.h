#pragma once

// The cluster that `moehub up` described in DIR/nodes.json, as processes to be killed, frozen and restarted.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "load/process.h"
#include "load/target.h"

namespace moehub {

struct LocalNode {
  std::string name;
  std::vector<std::string> argv;
  std::filesystem::path data_dir;
  std::filesystem::path log;
  std::optional<GroupId> group;    // none for a spare or the gateway
  std::optional<size_t> endpoint;  // a coordinator's place in the target
  ProcessHandle process;
};

struct LocalNodes {
  std::filesystem::path dir;
  std::filesystem::path model;
  std::string model_id;
  Target target;
  std::vector<LocalNode> nodes;  // a gateway is the last
  std::optional<ApiEndpoint> gateway;

  static Result<LocalNodes> open(const std::filesystem::path& dir);
  Result<LocalNode*> find(const std::string& name);
  // Kills the node if it runs, starts it again and puts its new id in nodes.json.
  Result<> restart(LocalNode& node) const;
};

// Returns once the process has gone.
void kill_node(const LocalNode& node);

}  // namespace moehub
