#include "coordinator/upkeep/closure.h"

#include <map>

#include "coordinator/upkeep/census_keeper.h"
#include "streams/ledger/ledger_exchange.h"
#include "streams/ledger/usage_rows.h"

namespace moehub {
namespace {

// Two pulls from a peer that is a second away fit well into it.
constexpr Micros kLease = 8 * kSecond;
// A request that was begun at the lease's last moment is acknowledged, or not, within this.
constexpr Micros kLongestOpening = 6 * kSecond;

LedgerRow row_of(const ClosureOrder& order) {
  return {{RowKind::kClosure}, order.version, {static_cast<uint8_t>(order.state)}};
}

}  // namespace

ClosureOrder Closure::order() const {
  const std::optional<LedgerRow> row = replica_.ledger().rows().find({RowKind::kClosure});
  if (!row || row->value.empty()) return {};
  return {row->version, static_cast<ClosureState>(row->value[0])};
}

bool Closure::is_forgotten() const { return holds_forgotten_streams(replica_.ledger().rows()); }

bool Closure::is_known() const {
  return sleep_.look().aged(replica_.ledger().heard_as_of()) > clock_.now() - kLease;
}

void Closure::save(const ClosureOrder& wanted, const std::function<void(ClosureReply)>& done) {
  const ReplicaHealth health = replica_.health();
  if (health.catching_up || !health.has_majority || !health.store_error.empty())
    return done({.failure = "this coordinator is not in step with a majority of its group"});
  if (wanted.version > 0 && wanted.state == ClosureState::kOpen && is_forgotten())
    return done({.failure = kHoldsForgottenStreams});
  const ClosureOrder latest = std::max(wanted, order());
  const auto answer = [this, latest, done](bool is_saved) {
    if (!is_saved) return done({.failure = "no majority of this group's coordinators saved it in time"});
    if (std::exchange(saved_, latest) != latest) saved_at_ = clock_.now();
    done({.order = latest,
          .binds_all = clock_.now() - saved_at_ >= kLease + kLongestOpening,
          .kept_models = replica_.kept_models()});
  };
  if (latest == saved_ && latest == order()) return answer(true);
  replica_.ledger().save({row_of(latest)}, answer);
}

uint64_t count_uncharged_choices(Replica& replica) {
  std::map<std::pair<OwnerId, StreamId>, std::vector<Charge>> charges;
  for (const LedgerRow& row : replica.ledger().rows().rows_of(RowKind::kUsage)) {
    if (row.key.serial != 0) charges[{owner_in(row.key), row.key.id}].push_back(charge_in(row));
  }
  uint64_t count = 0;
  for (auto& [stream, copies] : charges) {
    for (const Charge& charge : streams_among(std::move(copies)))
      count += charge.cost_at(replica.wall()) != charge.cost_at(kNever);
  }
  return count;
}

}  // namespace moehub
