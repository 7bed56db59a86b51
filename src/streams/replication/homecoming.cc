#include "streams/replication/homecoming.h"

#include "streams/store/two_histories.h"

namespace moehub {

bool Homecoming::must_see(const RecordSummary& summary) const {
  if (!group_.is_restored()) return false;
  const std::optional<EndedEntry> own = table_.entry_held(summary.id);
  return !own || summary.created_wall > own->created_wall || summary.restore != 0;
}

void Homecoming::give_way_to(const RecordCopy& theirs, const RecordCopy* own) {
  if (!may_have_been_shown(theirs.progress)) return;
  const Request& request = theirs.origin.request;
  for (const Erasure& like :
       {Erasure{theirs.id}, Erasure{theirs.id, request.owner, 0, Erasure::Cause::kErasedUnseen}}) {
    const Erasure* known = table_.erasures().find_stored(like);
    if (known == nullptr) continue;
    Erasure narrowed = *known;
    spare_later_stream(theirs, narrowed);
    if (narrowed.before_wall != known->before_wall) table_.replace(narrowed);
  }
  if (own == nullptr) {
    const std::optional<EndedEntry> expired = table_.entry_held(theirs.id);
    if (expired && !table_.holds(theirs.id) && expired->created_wall < request.created_wall)
      table_.drop(theirs.id);
    return;
  }
  if (place_in_time(theirs) <= place_in_time(*own)) return;
  table_.drop(theirs.id);
  fitted_.push_back(theirs);
  if (std::optional<RecordCopy> fitted = fit_to(theirs, *own, group_.wall()))
    fitted_.push_back(std::move(*fitted));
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
  return fitted_.empty();
}

}  // namespace moehub
