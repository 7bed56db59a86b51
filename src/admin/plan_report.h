#pragma once

#include <string>

#include <nlohmann/json_fwd.hpp>

#include "base/result.h"
#include "model/config.h"
#include "plan/cluster_config.h"

namespace moehub {

// The cut, each node's share of it, and its predicted speed beside that of the best cut of each other kind.
Result<nlohmann::ordered_json> plan_report(const ClusterConfig& config, const ModelConfig& model);
std::string describe_plan(const nlohmann::ordered_json& report);

}  // namespace moehub
