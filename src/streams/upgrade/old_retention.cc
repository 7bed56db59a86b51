#include "streams/upgrade/old_retention.h"

#include <spdlog/spdlog.h>

namespace moehub {

// An agreed one comes first, and otherwise the longer, which loses nothing. A member cannot tell the time
// before a majority hears it, so nothing has yet expired by the one that gives way.
bool OldRetentionAgreement::reconcile(const OldRetention& theirs) {
  if (!own_) {
    if (!theirs.agreed) return true;
    store(theirs);
    return true;
  }
  const OldRetention own = *own_;
  if (own.retention == theirs.retention) {
    if (own.guessed && theirs.agreed) store(theirs);
    return true;
  }
  if (own.agreed) return theirs.agreed;
  if (!theirs.agreed && theirs.retention < own.retention) return false;
  spdlog::info("streams from before the upgrade keep the retention of {} s that a peer had then",
               theirs.retention / kSecond);
  store({theirs.retention, theirs.agreed, !theirs.agreed && (own.guessed || theirs.guessed)});
  return true;
}

void OldRetentionAgreement::poll() {
  if (own_ && own_->guessed && group_.may_keep_guessed_retention()) store({own_->retention});
  if (own_ && !own_->agreed && group_.settled()) store({own_->retention, true});
}

void OldRetentionAgreement::store(OldRetention old) {
  if (!own_ || own_->retention != old.retention)
    on_change_(own_ ? std::optional(own_->retention) : std::nullopt, old.retention);
  own_ = old;
  committer_.add(entry_of(key_of(KeyKind::kOldRetention), old));
}

}  // namespace moehub
