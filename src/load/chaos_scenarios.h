#pragma once

#include <random>
#include <span>
#include <string_view>
#include <vector>

#include "load/chaos_cluster.h"
#include "load/history.h"
#include "load/meter.h"
#include "model/model_folder.h"

namespace moehub {

// What a scenario acts on.
struct ChaosStage {
  ChaosCluster& cluster;
  const RunState& load;
  const ModelFolder& model;
  std::mt19937_64 random;
  std::vector<Outage> outages;
};

// One fault, from its start until all is running again. It need not wait for recovery, so faults overlap.
struct ChaosScenario {
  std::string_view name;
  uint32_t weight = 1;
  void (*play)(ChaosStage&) = nullptr;
  bool (*fits)(const ChaosCluster&) = [](const ChaosCluster&) { return true; };
};

std::span<const ChaosScenario> chaos_scenarios();

}  // namespace moehub
