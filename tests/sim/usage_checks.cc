// Usage never falls. Each reading has all that clients had been given, and nothing that was not computed.
// Once every coordinator has spoken, no token is charged that was never saved, unless a disk is in doubt.

#include <fmt/ranges.h>

#include "base/probe.h"
#include "sim/clients.h"
#include "sim/faults.h"
#include "streams/ledger/usage.h"

namespace moehub {
namespace {

constexpr Micros kReadingLimit = 30 * kSecond;
constexpr std::array kCharged{kRequests, kPromptTokens, kCompletionTokens};

void check_bounds(auto& cluster, OwnerId owner, const UsageCounts& read, const UsageCounts& least,
                  const UsageCounts& most) {
  if (least == most) MOEHUB_PROBE("sim.usage_known_exactly");
  for (const UsageCounter counter : kCharged) {
    if (read[counter] >= least[counter] && read[counter] <= most[counter]) continue;
    cluster.violation(fmt::format("usage: counter {} of owner {} is {}, and should be {} to {}",
                                  static_cast<int>(counter), owner, read[counter], least[counter],
                                  most[counter]));
  }
}

}  // namespace

void Clients::read_usage(std::function<void()> then) {
  const SimNode& node = *dice_.pick(cluster_.coordinators);
  if (!node.process || node.paused) return;
  std::map<StreamId, UsageCounts> served;
  for (const auto& [id, user] : users_) served[id] = least_and_most_usage_of(user, false).first;
  const auto on_read = [this, served, before = usage_,
                        then = std::move(then)](std::optional<UsageReading> reading) {
    if (!reading) return;
    MOEHUB_PROBE("sim.usage_read");
    cluster_.refresh_disk_states();
    Usages read;
    for (const OwnersUsage& one : reading->owners) read[one.owner] = one.counts;
    for (const auto& [owner, counts] : before) {
      if (!std::ranges::equal(counts, read[owner], std::less_equal()))
        cluster_.violation(fmt::format("usage: that of owner {} fell", owner));
    }
    std::map<OwnerId, std::pair<UsageCounts, UsageCounts>> bounds;
    for (const auto& [id, user] : users_) {
      if (id.group() != kHomeGroup) continue;
      const auto [least, most] = least_and_most_usage_of(user, cluster_.scenario.is_healthy);
      cluster_.note("owner {} is to be charged {} to {} for {}", user.owner, least, most, id.to_string());
      add(bounds[user.owner].second, most);
      if (!served.contains(id)) continue;
      // Its fate may have become uncertain meanwhile.
      add(bounds[user.owner].first, std::min(least, served.at(id)));
    }
    for (const auto& [owner, range] : bounds)
      check_bounds(cluster_, owner, read[owner], range.first, range.second);
    usage_ = std::move(read);
    if (then) then();
  };
  node.process->control->coordinator().replica().usage().read(on_read);
  cluster_.network.lane(Address::of(node.id)).wake();
}

// Where its client cannot know a stream's fate, either will do.
std::pair<UsageCounts, UsageCounts> Clients::least_and_most_usage_of(const User& user,
                                                                     bool is_settled) const {
  const Generation& generation = cluster_.workload.samples()[user.sample].generation;
  const auto found = told_.find(user.id);
  const Told told = found == told_.end() ? Told{} : found->second;
  const bool is_certain = !user.miscomputed && !user.may_end_twice;
  // A key runs again only after its stream's deadline and retention.
  uint64_t lives = user.submitted;
  if (user.submitted && user.idempotent && cluster_.scenario.short_retention) {
    lives += (cluster_.network.now() - user.began + time_error(cluster_)) /
             (cluster_.scenario.config.settings.deadline + kShortRetention);
    lives = std::min<uint64_t>(lives, 10);
  }
  const uint32_t computed = std::min(user.tokens_made, generation.max_tokens);
  uint64_t most_tokens = lives * computed;
  if (is_certain && lives == 1 && is_settled && !saved_lengths_.is_in_doubt(user.id))
    most_tokens = std::min<uint64_t>(most_tokens, saved_lengths_.of(user.id));
  if (is_certain && lives == 1 && told.ending != Finish::kNone) most_tokens = told.tokens;
  const UsageCounts most{lives, lives * generation.prompt.size(), most_tokens};
  // A stream that no coordinator has begun to compute costs nothing.
  const bool is_charged =
      told.tokens > 0 && (!user.erased_if_refused || user.list_began || user.list_charged);
  return {is_charged && is_certain ? UsageCounts{1, generation.prompt.size(), told.tokens} : UsageCounts{},
          most};
}

void Clients::demand_exact_usage() {
  const auto is_up = [](const SimNode* node) { return !!node->process; };
  if (!std::ranges::all_of(cluster_.coordinators, is_up) && !cluster_.has_proved_majority()) return;
  const auto is_read = std::make_shared<bool>();
  for (Micros waited = 0; !*is_read; waited += kSecond) {
    if (waited >= kReadingLimit) return cluster_.violation("progress: usage could not be read");
    read_usage([is_read] { *is_read = true; });
    cluster_.network.run_until([&] { return *is_read; }, kSecond);
  }
  if (std::ranges::all_of(cluster_.coordinators, is_up) && !was_loss_declared_)
    demand_only_saved_tokens_charged();
}

// A reading cannot show this, since it never falls below one that was taken while a coordinator was away.
void Clients::demand_only_saved_tokens_charged() {
  for (const SimNode* node : cluster_.coordinators) {
    for (Micros waited = 0; !excess_in_ledger_of(*node).empty(); waited += kSecond) {
      if (waited >= kReadingLimit) return cluster_.violation(excess_in_ledger_of(*node));
      cluster_.network.run_for(kSecond);
    }
  }
}

std::string Clients::excess_in_ledger_of(const SimNode& node) const {
  if (!node.process) return {};
  Usages charged;
  std::map<OwnedId, std::vector<Charge>> charges;
  Replica& replica = node.process->control->coordinator().replica();
  for (const LedgerRow& row : replica.ledger().rows().rows_of(RowKind::kUsage)) {
    if (row.key.serial == 0) add(charged[owner_in(row.key)], counts_in(row.counts));
    if (row.key.serial != 0) charges[{owner_in(row.key), row.key.id}].push_back(charge_in(row));
  }
  for (auto& [id, copies] : charges) {
    for (const Charge& stream : streams_among(std::move(copies)))
      add(charged[id.first], stream.cost_at(kNever));
  }
  Usages most;
  for (const auto& [id, user] : users_) {
    if (id.group() == kHomeGroup) add(most[user.owner], least_and_most_usage_of(user, true).second);
  }
  for (const auto& [owner, counts] : most) {
    if (charged[owner][kCompletionTokens] <= counts[kCompletionTokens]) continue;
    return fmt::format("usage: {} charges owner {} for {} tokens, but at most {} were saved", node.name,
                       owner, charged[owner][kCompletionTokens], counts[kCompletionTokens]);
  }
  return {};
}

}  // namespace moehub
