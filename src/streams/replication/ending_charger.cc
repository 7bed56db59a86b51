#include "streams/replication/ending_charger.h"

#include "base/probe.h"
#include "streams/replication/group.h"

namespace moehub {
namespace {

constexpr size_t kRowsPerSave = 1024;

}  // namespace

bool EndingCharger::may_end(Record& record, RecordEnding chosen) {
  // No copy is longer than a complete answer, and a lone member has the only copy.
  const bool may_cut_a_copy = !is_complete(chosen.reason) && group_.size() > 1;
  const bool is_charged = record.charged.reason == chosen.reason && record.charged.length == chosen.length;
  if (!may_cut_a_copy || is_charged) return true;
  if (record.is_being_charged) return false;
  Record ended(record.copy());
  ended.end(chosen, group_.wall());
  std::optional<LedgerRow> row = table_.tally().row_for(ended.id, ended.origin, ended.progress);
  if (!row) return true;
  record.is_being_charged = true;
  rows_.push_back(std::move(*row));
  endings_.emplace_back(record.id, chosen);
  if (rows_.size() == kRowsPerSave) flush();
  return false;
}

void EndingCharger::flush() {
  if (rows_.empty()) return;
  ledger_.save(std::exchange(rows_, {}),
               std::bind_front(&EndingCharger::on_saved, this, std::exchange(endings_, {})));
}

void EndingCharger::on_saved(const Endings& endings, bool saved) {
  for (const auto& [id, ending] : endings) {
    Record* record = table_.find(id);
    if (record == nullptr || !std::exchange(record->is_being_charged, false) || !saved) continue;
    MOEHUB_PROBE("records.ending_charged");
    record->charged = ending;
    on_charged_(*record);
  }
}

}  // namespace moehub
