#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/context.h"
#include "engine/experts/expert_holders.h"
#include "engine/experts/owners.h"

namespace moehub {

// Runners share an expert's read only if they call the same holder. So in each tick the servers name one
// runner, which plans the owners of a layer just ahead from what they have reported, and tells the others. A
// plan that is lost or late costs only time.
class Steward {
 public:
  Steward(const EngineContext& context, ExpertHolders& holders);

  void on_report(Address server, uint32_t layer, const TickReport& report);
  void take_turn() { is_named_ = true; }
  // Call it after a layer's calls, whose writes the plan then shares.
  void after_dispatch(uint32_t layer);
  // Plans while the calls are on their way.
  void poll(Micros now);

 private:
  struct Heard {
    ServerLoad load;
    uint64_t at = 0;  // in dispatches
  };

  std::vector<ServerLoad> loads_of(std::span<const Address> servers) const;
  OwnerPlan plan(uint32_t layer, Micros now);

  EngineContext context_;
  ExpertHolders& holders_;
  std::vector<std::vector<uint32_t>> heat_;  // the rows that each expert of each layer has lately had
  std::map<Address, Heard> heard_;
  uint64_t dispatches_ = 0;
  uint32_t reported_rows_ = 0;  // since the last dispatch
  uint32_t tick_rows_ = 0;
  bool is_named_ = false;
  std::optional<uint32_t> layer_to_plan_;
  std::optional<OwnerPlan> untold_;
};

}  // namespace moehub
