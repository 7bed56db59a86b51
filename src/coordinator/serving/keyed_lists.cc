#include "coordinator/serving/keyed_lists.h"

#include <map>

#include "streams/ledger/ledger_exchange.h"
#include "streams/records/record.h"

namespace moehub {
namespace {

enum Progress : uint8_t { kBegun, kWhole };

// Rows are retired this long after their time, and a step at once, so a slower clock still finds them.
constexpr Micros kTimeStep = 600 * kSecond;

std::vector<LedgerRow> rows_for(Replica& replica, const StreamId& first_choice, Micros life,
                                Progress progress, std::vector<uint64_t> counts) {
  const auto until = static_cast<uint64_t>(later_by(replica.wall(), life));
  const auto retired = static_cast<uint64_t>(std::max<Micros>(replica.wall() / kTimeStep - 1, 0) * kTimeStep);
  return {{.key = {RowKind::kKeyedList, "", until, first_choice},
           .version = progress,
           .counts = std::move(counts)},
          {.key = {RowKind::kKeyedList}, .version = retired}};
}

}  // namespace

std::vector<LedgerRow> rows_of_begun_list(Replica& replica, const StreamId& first_choice, Micros life,
                                          uint64_t model_fingerprint) {
  return rows_for(replica, first_choice, life, kBegun, {model_fingerprint});
}

// The date tells it from a later list with the same key.
std::vector<LedgerRow> rows_of_whole_list(Replica& replica, const StreamId& first_choice, Micros life) {
  const Micros created_by = std::max(replica.wall(), replica.created_wall_of(first_choice).value_or(0));
  return rows_for(replica, first_choice, life, kWhole, {static_cast<uint64_t>(created_by)});
}

std::vector<StreamsOfModel> count_half_begun_lists(Replica& replica) {
  std::map<StreamId, uint64_t> models;
  std::vector<StreamId> whole;
  for (const LedgerRow& row : replica.ledger().rows().rows_of(RowKind::kKeyedList)) {
    const std::optional<Micros> created_wall = replica.created_wall_of(row.key.id);
    if (!created_wall) continue;
    const uint64_t count = row.counts.empty() ? 0 : row.counts[0];
    if (row.version == kBegun) models[row.key.id] = count;
    if (row.version == kWhole && static_cast<Micros>(count) >= *created_wall) whole.push_back(row.key.id);
  }
  for (const StreamId& id : whole) models.erase(id);
  std::map<uint64_t, uint64_t> counts;
  for (const auto& [id, model] : models) ++counts[model];
  std::vector<StreamsOfModel> lists;
  lists.reserve(counts.size());
  for (const auto& [model, count] : counts) lists.push_back({model, count});
  return lists;
}

}  // namespace moehub
