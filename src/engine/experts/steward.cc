#include "engine/experts/steward.h"

#include <numeric>

#include "base/check.h"
#include "base/quantile.h"
#include "engine/tuning/rounds.h"

namespace moehub {

Steward::Steward(const EngineContext& context, ExpertHolders& holders)
    : context_(context), holders_(holders), heat_(context.config.layers) {}

void Steward::on_report(Address server, uint32_t layer, const TickReport& report) {
  heard_[server] = {{report.costs, report.late_ns}, dispatches_};
  is_named_ |= report.names_steward;
  heat_[layer].resize(context_.config.experts);
  for (const auto& [expert, rows] : report.experts) {
    if (expert < heat_[layer].size()) heat_[layer][expert] += rows;
    reported_rows_ += rows;
  }
}

void Steward::after_dispatch(uint32_t layer) {
  ++dispatches_;
  if (reported_rows_ > 0) tick_rows_ = std::exchange(reported_rows_, 0);
  if (const std::optional<OwnerPlan> plan = std::exchange(untold_, {})) {
    for (const Address runner : holders_.runners(context_.layout.span_of(plan->layer)))
      context_.transport.send(runner, *plan);
  }
  if (!std::exchange(is_named_, false)) return;
  const Span& span = context_.layout.spans[context_.layout.span_of(layer)];
  layer_to_plan_ = span.first_layer + (layer - span.first_layer + kLayersPlannedAhead) % span.layer_count;
}

void Steward::poll(Micros now) {
  if (const std::optional<uint32_t> layer = std::exchange(layer_to_plan_, {})) untold_ = plan(*layer, now);
}

// One that has not been heard counts as usual.
std::vector<ServerLoad> Steward::loads_of(std::span<const Address> servers) const {
  std::vector<ServerLoad> loads(servers.size());
  for (const auto cost : {&ExpertCosts::read_ns, &ExpertCosts::row_ns}) {
    std::vector<uint32_t> all;
    all.reserve(heard_.size());
    for (const auto& [address, heard] : heard_) all.push_back(heard.load.costs.*cost);
    const uint32_t usual = std::max(quantile(std::move(all), 0.5), 1U);
    for (size_t index = 0; index < servers.size(); ++index) {
      loads[index].costs.*cost = usual;
      const auto heard = heard_.find(servers[index]);
      if (heard == heard_.end()) continue;
      const auto& [load, at] = heard->second;
      const uint64_t halvings = std::min<uint64_t>((dispatches_ - at) / kSlownessHalfLife, 31);
      loads[index].costs.*cost = std::max(load.costs.*cost >> halvings, halvings == 0 ? 1 : usual);
      if (dispatches_ - at < kLatenessLife) loads[index].late_ns = load.late_ns;
    }
  }
  return loads;
}

OwnerPlan Steward::plan(uint32_t layer, Micros now) {
  std::vector<uint32_t>& heat = heat_[layer];
  heat.resize(context_.config.experts);
  const double all_heat = std::reduce(heat.begin(), heat.end(), 0.0);
  const std::vector<Address>& servers = holders_.team(context_.layout.span_of(layer));
  const std::vector<PartId>& shards = holders_.shards_in(layer);
  std::vector<std::vector<uint32_t>> trusted(shards.size());
  std::vector<ExpertDemand> demands(heat.size());
  for (size_t index = 0; index < shards.size(); ++index) {
    for (const Address holder : holders_.trusted(shards[index], now)) {
      const auto server = std::ranges::lower_bound(servers, holder);
      MOEHUB_CHECK(server != servers.end() && *server == holder);
      trusted[index].push_back(server - servers.begin());
    }
    for (const uint32_t expert : context_.layout.shard(shards[index]).experts())
      demands[expert] = {tick_rows_ * (heat[expert] + 1.0) / (all_heat + heat.size()), trusted[index]};
  }
  const std::vector<OwnerSet> owners = share_experts(demands, loads_of(servers));
  OwnerPlan plan{layer};
  for (uint32_t expert = 0; expert < owners.size(); ++expert) {
    for (uint32_t slot = 0; owners[expert] >> slot != 0; ++slot) {
      if ((owners[expert] >> slot & 1) == 0) continue;
      plan.experts.push_back(expert);
      plan.owners.push_back(servers[demands[expert].holders[slot]].node());
    }
    if (all_heat > 1.0 * kMostHeat * heat.size()) heat[expert] /= 2;
  }
  return plan;
}

}  // namespace moehub
