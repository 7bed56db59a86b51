// The part of RecordTable that gives the records of older store formats the same lifetimes on every member.

#include <spdlog/spdlog.h>

#include "streams/record_table.h"

namespace moehub {

// An agreed one comes first, and otherwise the longer, which loses nothing. A member cannot tell the time
// before a majority hears it, so nothing has yet expired by the one that gives way.
bool RecordTable::reconcile(const OldRetention& theirs) {
  if (!old_retention_) {
    if (!theirs.agreed) return true;
    store_old_retention(theirs);
    return true;
  }
  const OldRetention own = *old_retention_;
  if (own.retention == theirs.retention) {
    if (own.guessed && theirs.agreed) store_old_retention(theirs);
    return true;
  }
  if (own.agreed) return theirs.agreed;
  if (!theirs.agreed && theirs.retention < own.retention) return false;
  spdlog::info("streams from before the upgrade keep the retention of {} s that a peer had then",
               theirs.retention / kSecond);
  change_old_retention(own.retention, theirs.retention);
  store_old_retention({theirs.retention, theirs.agreed, !theirs.agreed && (own.guessed || theirs.guessed)});
  return true;
}

void RecordTable::store_old_retention(OldRetention old) {
  old_retention_ = old;
  committer_.add(entry_of(key_of(KeyKind::kOldRetention), old));
}

// All in one commit. The origins of finished records are corrected when they are read.
void RecordTable::change_old_retention(Micros from, Micros to) {
  const auto move = [&](Micros& wall) {
    if (wall != 0 && wall != kNever) wall += to - from;
  };
  for (auto& [id, record] : records_) {
    if (!is_of_old_format(record->origin.key) || record->dropped) continue;
    record->origin.retention = std::min(to, record->origin.request.retention);
    committer_.add(entry_of(key_of(KeyKind::kOrigin, id), record->origin));
  }
  for (auto [id, item] : std::map(ended_.items())) {
    if (!is_of_old_format(item.entry.key)) continue;
    move(item.entry.expires_wall);
    move(item.entry.last_expiry_wall);
    forget_ending(id);
    index(id, item.entry);
    committer_.add(entry_of(key_of(KeyKind::kEnded, id), item.entry));
  }
  for (Erasure& erasure : erasures_.all()) {
    if (!is_of_old_format(erasure.key)) continue;
    for (Micros* wall : {&erasure.wall, &erasure.before_wall, &erasure.expired_wall}) move(*wall);
    unindex(erasure);
    index(erasure, 0);
    committer_.add(entry_of(key_of(erasure), erasure));
  }
}

}  // namespace moehub
