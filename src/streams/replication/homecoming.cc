#include "streams/replication/homecoming.h"

#include "streams/ledger/restored_streams.h"
#include "streams/replication/group.h"
#include "streams/store/two_histories.h"

namespace moehub {

bool awaits_other_groups(const ReplicaGroup& group, RecordTable& table) {
  return group.is_restored() &&
         restored_streams_in(table.ledger(), group.node(group.self())).await_other_groups(group.wall());
}

bool Homecoming::must_see(const RecordSummary& summary) const {
  if (table_.erasures().stored().has_any_of(summary.id)) return true;
  const std::optional<EndedEntry> own = table_.entry_held(summary.id);
  // A summary does not show a follow-up's sources.
  return !own || summary.created_wall > own->created_wall || summary.restore != 0 ||
         table_.is_behind(summary);
}

void Homecoming::give_way_to(const RecordCopy& theirs, const RecordCopy* own) {
  if (!may_have_been_shown(theirs.progress)) return;
  for (Erasure& erasure : erasures_that_name(theirs, table_.erasures())) {
    if (spare_later_stream(theirs, erasure)) table_.replace(erasure);
  }
  spare_later_follow_up(theirs, table_);
  if (own == nullptr) {
    const std::optional<EndedEntry> expired = table_.entry_held(theirs.id);
    if (table_.holds(theirs.id) || (expired ? expired->created_wall >= theirs.origin.request.created_wall
                                            : table_.is_leaving(theirs.id)))
      return;
  } else if (place_in_time(theirs) <= place_in_time(*own)) {
    return;
  }
  std::optional<RecordCopy> fitted = own == nullptr ? std::nullopt : fit_to(theirs, *own, group_.wall());
  // Then an ordinary merge harms neither.
  if (fitted && tagged::encode(*fitted) == tagged::encode(*own)) return;
  table_.drop(theirs.id);
  fitted_.push_back(theirs);
  if (fitted) fitted_.push_back(std::move(*fitted));
  merge_fitted();
}

bool Homecoming::merge_fitted() {
  if (!table_.error().empty()) return false;
  for (RecordCopy& copy : std::exchange(fitted_, {})) {
    if (table_.is_leaving(copy.id)) {
      fitted_.push_back(std::move(copy));
    } else {
      table_.absorb(std::move(copy));
    }
  }
  return fitted_.empty() && !awaits_other_groups(group_, table_);
}

}  // namespace moehub
