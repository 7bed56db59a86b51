#include "engine/experts/destinations.h"

namespace moehub {

Destinations::Destinations(const EngineContext& context, ExpertHolders& holders)
    : context_(context),
      holders_(holders),
      plans_(context.config.layers),
      by_expert_(context.config.experts) {}

void Destinations::on_plan(OwnerPlan plan) {
  if (plan.layer < plans_.size() && plan.experts.size() == plan.owners.size())
    std::swap(plans_[plan.layer], plan);
}

void Destinations::choose(uint32_t layer, Tick tick, Micros now) {
  const OwnerPlan& plan = plans_[layer];
  for (const PartId shard : holders_.shards_in(layer)) {
    const auto experts = context_.layout.shard(shard).experts();
    if (tick == kNoTick) {
      std::fill_n(&by_expert_[experts.front()], experts.size(), Owners{{holders_.least_busy(shard, now)}});
      continue;
    }
    const std::span<const Address> trusted = holders_.trusted(shard, now);
    size_t entry = std::ranges::lower_bound(plan.experts, experts.front()) - plan.experts.begin();
    for (const uint32_t expert : experts) {
      Owners& owners =
          by_expert_[expert] = {{trusted.empty() ? Address{} : trusted[expert % trusted.size()]}};
      for (; entry < plan.experts.size() && plan.experts[entry] == expert; ++entry) {
        const Address owner = Address::of(plan.owners[entry]);
        if (owners.count < kMostOwners && std::ranges::count(trusted, owner) > 0)
          owners.servers[owners.count++] = owner;
      }
    }
  }
}

}  // namespace moehub
