#include "engine/experts/expert_holders.h"

#include "engine/experts/ticks.h"
#include "engine/tuning/rounds.h"

namespace moehub {

ExpertHolders::ExpertHolders(const EngineContext& context, Micros probe_interval)
    : context_(context),
      probe_interval_(probe_interval),
      shards_(shards_by_layer(context.layout)),
      holders_(context.layout.part_count()),
      quick_holders_(holders_),
      laggards_(context.delays),
      runners_(context.layout.spans.size()),
      teams_(context.layout.spans.size()),
      are_all_here_(teams_.size()),
      random_(context.seed) {}

bool ExpertHolders::on_roster(const Roster& roster) {
  if (roster.holders == roster_.holders) return false;
  roster_ = roster;
  for (std::vector<Address>& runners : runners_) runners.clear();
  std::vector<std::vector<Address>> holders(holders_.size());
  for (const auto parts : {&Holder::parts, &Holder::leaving}) {
    const auto staying = holders;
    for (const Holder& holder : roster.holders) {
      for (const PartId part : holder.*parts) {
        if (context_.layout.is_span(part)) {
          runners_[part].push_back(Address::of(holder.node, context_.transport.self().lane()));
        } else if (part < holders.size() && staying[part].empty()) {
          Server& server = servers[holders[part].emplace_back(Address::of(holder.node))];
          server.speed = std::max(holder.speed, 1U);
          server.has_bad_links = holder.has_bad_links;
        }
      }
    }
  }
  const auto are_many = [](const auto& runners) { return runners.size() > kMostRunnersWithoutSpokesman; };
  is_wide_ = context_.layout.in_step && std::ranges::any_of(runners_, are_many);
  for (std::vector<Address>& some : holders) std::ranges::sort(some);
  if (holders == holders_) return false;
  holders_ = std::move(holders);
  laggards_.set_holders(holders_);
  leave_out_laggards();
  form_teams();
  return true;
}

void ExpertHolders::follow_delays(Micros now) {
  if (!is_wide_) {
    laggards_.watch(now);
  } else if (!lagging_.empty()) {
    // A wide team's calls serve as its probes. But a laggard gets none, and returns when others are silent.
    for (const std::vector<Address>& team : teams_) {
      for (const Address holder : team) {
        if (lagging_.contains(holder) || servers[holder].silent) context_.delays.watch(holder, now);
      }
    }
  }
  if (laggards_.judge()) leave_out_laggards();
}

Address ExpertHolders::spokesman(PartId span, Micros now) {
  if (!is_wide_ || teams_[span].empty()) return {};
  const auto first = std::span(teams_[span]).first(std::min(kMostSpokesmen, teams_[span].size()));
  return std::ranges::min(first, {}, [&](Address it) { return doubt(it, now) + lagging_.contains(it); });
}

void ExpertHolders::leave_out_laggards() {
  lagging_.clear();
  for (PartId part = 0; part < holders_.size(); ++part) {
    quick_holders_[part].clear();
    std::ranges::partition_copy(holders_[part], std::inserter(lagging_, lagging_.end()),
                                std::back_inserter(quick_holders_[part]),
                                [&](Address holder) { return laggards_.lags(part, holder); });
  }
}

void ExpertHolders::form_teams() {
  std::vector<std::set<Address>> teams(teams_.size());
  are_all_here_.assign(teams_.size(), true);
  for (uint32_t layer = 0; layer < shards_.size(); ++layer) {
    const PartId span = context_.layout.span_of(layer);
    for (const PartId shard : shards_[layer]) {
      teams[span].insert(holders_[shard].begin(), holders_[shard].end());
      if (!std::ranges::binary_search(holders_[shard], context_.transport.self()))
        are_all_here_[span] = false;
    }
  }
  for (PartId span = 0; span < teams.size(); ++span)
    teams_[span].assign(teams[span].begin(), teams[span].end());
}

std::vector<Address> ExpertHolders::sound_runners(PartId span, Micros now) {
  std::vector<Address> runners = runners_[span];
  std::erase_if(runners, [&](Address it) {
    return lagging_.contains(it) || (servers.contains(it) && doubt(it, now) > 0);
  });
  return runners;
}

std::span<const Address> ExpertHolders::trusted(PartId shard, Micros now) {
  trusted_.clear();
  int least_doubt = INT32_MAX;
  for (const Address holder : of(shard)) {
    const int its_doubt = doubt(holder, now);
    if (its_doubt > least_doubt) continue;
    if (its_doubt < std::exchange(least_doubt, its_doubt)) trusted_.clear();
    trusted_.push_back(holder);
  }
  return trusted_;
}

Address ExpertHolders::least_busy(PartId shard, Micros now) {
  Address best;
  uint64_t least_load = UINT64_MAX;
  for (const Address holder : trusted(shard, now)) {
    // A runner leaves the step only to read its experts itself.
    if (context_.layout.in_step && holder == context_.transport.self()) return holder;
    const Server& server = servers[holder];
    // The random share spreads the many runners, which cannot see each other's calls.
    const uint64_t load = (uint64_t{server.calls} * 1024 + random_() % 1024) * 100 / server.speed;
    if (load < least_load) std::tie(best, least_load) = std::tie(holder, load);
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
  return server.silent + (now < server.shunned_until || server.has_bad_links);
}

}  // namespace moehub
