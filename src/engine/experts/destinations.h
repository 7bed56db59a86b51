#pragma once

#include <array>
#include <vector>

#include "engine/context.h"
#include "engine/experts/expert_holders.h"
#include "engine/experts/owners.h"

namespace moehub {

// Which server a runner calls for each expert of one layer.
class Destinations {
 public:
  Destinations(const EngineContext& context, ExpertHolders& holders);

  void on_plan(OwnerPlan plan);
  // With a tick they are the planned owners, and in place of a doubted one every runner chooses alike.
  // Without, they are the least busy holders.
  void choose(uint32_t layer, Tick tick, Micros now);
  // Nobody if it has no holder.
  Address of(const ExpertChoice& visit) const {
    const Owners& owners = by_expert_[visit.choice.expert];
    return owners.servers[owners.count > 1 ? visit.row % owners.count : 0];
  }

 private:
  struct Owners {
    std::array<Address, kMostOwners> servers;
    uint32_t count = 0;  // of planned ones
  };

  EngineContext context_;
  ExpertHolders& holders_;
  std::vector<OwnerPlan> plans_;  // by layer
  std::vector<Owners> by_expert_;
};

}  // namespace moehub
