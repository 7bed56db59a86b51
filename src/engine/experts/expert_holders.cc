#include "engine/experts/expert_holders.h"

#include <set>

#include "base/probe.h"
#include "engine/experts/owners.h"
#include "protocol/experts.h"

namespace moehub {

ExpertHolders::ExpertHolders(const EngineContext& context, Micros probe_interval)
    : context_(context),
      probe_interval_(probe_interval),
      holders_(context.layout.part_count()),
      quick_holders_(holders_),
      laggards_(context.delays),
      whole_shards_(context.config.layers),
      owned_slices_(context.config.layers),
      random_(context.seed) {
  for (PartId part = context.layout.spans.size(); part < context.layout.part_count(); ++part) {
    const Shard& shard = context.layout.shard(part);
    for (uint32_t i = 0; i < shard.layer_count; ++i)
      whole_shards_[shard.first_layer + i].push_back({part, shard.first_expert, shard.expert_count});
  }
}

void ExpertHolders::on_roster(const Roster& roster) {
  std::vector<std::vector<Address>> holders(holders_.size());
  for (auto& [address, server] : servers) server.listed = false;
  for (const auto parts : {&Holder::parts, &Holder::leaving}) {
    const auto staying = holders;
    for (const Holder& holder : roster.holders) {
      for (const PartId part : holder.*parts) {
        if (part >= holders.size() || context_.layout.is_span(part) || !staying[part].empty()) continue;
        Server& server = servers[holders[part].emplace_back(Address::of(holder.node))];
        server.speed = std::max(holder.speed, 1U);
        server.listed = true;
      }
    }
  }
  if (holders == holders_) return;
  holders_ = std::move(holders);
  listed_.clear();
  for (const auto& [address, server] : servers) {
    if (server.listed) listed_.push_back(address);
  }
  laggards_.set_holders(holders_);
  leave_out_laggards();
}

void ExpertHolders::follow_delays(Micros now) {
  if (laggards_.refresh(now)) leave_out_laggards();
}

void ExpertHolders::leave_out_laggards() {
  for (PartId part = 0; part < holders_.size(); ++part) {
    quick_holders_[part] = holders_[part];
    std::erase_if(quick_holders_[part], [&](Address holder) { return laggards_.lags(part, holder); });
  }
  for (auto& slices : owned_slices_) slices.clear();
}

std::vector<Address> ExpertHolders::of(const Span& span) const {
  std::set<Address> all;
  for (const auto& slices : std::span(whole_shards_).subspan(span.first_layer, span.layer_count)) {
    for (const Slice& slice : slices) all.insert(holders_[slice.shard].begin(), holders_[slice.shard].end());
  }
  return {all.begin(), all.end()};
}

bool ExpertHolders::holds_all(Address server, const Span& span) const {
  const auto held = [&](const Slice& slice) { return std::ranges::count(of(slice.shard), server) > 0; };
  return std::ranges::all_of(std::span(whole_shards_).subspan(span.first_layer, span.layer_count),
                             [&](const auto& slices) { return std::ranges::all_of(slices, held); });
}

std::span<const ExpertHolders::Slice> ExpertHolders::owned_slices(uint32_t layer, Micros now) {
  follow_delays(now);
  refresh_paces(now);
  if (owned_slices_[layer].empty()) share_layer(layer);
  return owned_slices_[layer];
}

Address ExpertHolders::choose(const Slice& slice, bool in_step, Micros now) {
  follow_delays(now);
  const std::vector<Address>& holders = of(slice.shard);
  Address best;
  std::pair<int, uint64_t> best_rank;
  for (size_t i = 0; i < holders.size(); ++i) {
    const Server& server = servers[holders[i]];
    // The random share spreads the many runners, which cannot see each other's calls.
    const uint64_t load = in_step ? (i + slice.first_expert) % holders.size()
                                  : (uint64_t{server.calls} * 1024 + random_() % 1024) * 100 / server.speed;
    const std::pair rank(doubt(holders[i], now), load);
    if (!best || rank < best_rank) std::tie(best, best_rank) = std::tie(holders[i], rank);
  }
  return best;
}

void ExpertHolders::shun(Address address, Micros now) {
  Server& server = servers[address];
  if (!std::exchange(server.silent, true)) server.silent_since = now;
  server.shunned_until = now + probe_interval_;
}

int ExpertHolders::doubt(Address address, Micros now) {
  Server& server = servers[address];
  if ((server.silent || server.via) && now >= server.shunned_until) {
    context_.transport.send(address, ExpertCall{});
    server.shunned_until = now + probe_interval_;
  }
  return server.silent + (now < server.shunned_until);
}

void ExpertHolders::refresh_paces(Micros now) {
  std::vector<uint32_t> times;
  std::vector<int> doubts;
  for (const Address address : listed_) {
    times.push_back(servers[address].expert_ns);
    doubts.push_back(doubt(address, now));
  }
  std::vector<uint32_t> paces = paces_of(times);
  if (paces == paces_ && doubts == doubts_) return;
  MOEHUB_PROBE("engine.expert_owners_changed");
  paces_ = std::move(paces);
  doubts_ = std::move(doubts);
  for (auto& slices : owned_slices_) slices.clear();
}

void ExpertHolders::share_layer(uint32_t layer) {
  std::vector<HeldShard> shards;
  for (const Slice& whole : whole_shards_[layer]) {
    std::vector<uint32_t>& holders = shards.emplace_back(HeldShard{whole.expert_count}).holders;
    int least_doubt = 2;
    for (const Address address : of(whole.shard)) {
      holders.push_back(std::ranges::lower_bound(listed_, address) - listed_.begin());
      least_doubt = std::min(least_doubt, doubts_[holders.back()]);
    }
    std::erase_if(holders, [&](uint32_t server) { return doubts_[server] > least_doubt; });
  }
  const auto counts = share_experts(shards, paces_);
  for (size_t index = 0; index < shards.size(); ++index) {
    Slice slice = whole_shards_[layer][index];
    if (counts[index].empty()) owned_slices_[layer].push_back(slice);
    for (size_t slot = 0; slot < counts[index].size(); ++slot) {
      slice.expert_count = counts[index][slot];
      slice.owner = listed_[shards[index].holders[slot]];
      if (slice.expert_count > 0) owned_slices_[layer].push_back(slice);
      slice.first_expert += slice.expert_count;
    }
  }
}

}  // namespace moehub
