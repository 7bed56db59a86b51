#pragma once

// A group that has lost every disk goes on knowing nothing of its backup, and may compute one of the backup's
// streams again. Neither side's majorities knew of the other's tokens, so the two are not peers' copies.

#include <functional>
#include <optional>

#include "protocol/records.h"

namespace moehub {

struct EndedEntry;
class HeldErasures;
class RecordTable;

inline auto place_in_time(const RecordCopy& copy) {
  return std::pair(copy.origin.request.created_wall, copy.origin.restore);
}

// The backup's copy in a form that cuts neither side's tokens, nor the life of `held`, when it is merged into
// that. Empty if it must stay out.
std::optional<RecordCopy> fit_to(const RecordCopy& held, RecordCopy backed_up, Micros wall);

// Whether it has ended or not.
void for_each_held(RecordTable& table, const std::function<void(const EndedEntry&)>& visit);

// An erasure with no date would cover every retry that an emptied group has served. So a restore takes one of
// the backup or the logs to be about the streams that the backup knows of, and about no later one.
class ErasureDater {
 public:
  explicit ErasureDater(RecordTable& backup);

  std::vector<Erasure> dated(std::vector<Erasure> erasures) const;

 private:
  RecordTable& backup_;
  Micros last_created_wall_ = 0;  // of the streams that it holds or has charged
};

// Those that may cover the copy by its id.
std::vector<Erasure> erasures_that_name(const RecordCopy& copy, const HeldErasures& erasures);

// Narrows the erasure, and returns true, if `held` came from sending its key again afterwards.
bool spare_later_stream(const RecordCopy& held, Erasure& erasure);

// A follow-up that was made after its source's erasure copied a retry, which may have gone since. These two
// narrow the table's erasures for a copy that is to come in, and an erasure that is to come in for its
// copies.
void spare_later_follow_up(const RecordCopy& copy, RecordTable& table);
void spare_later_follow_ups(RecordTable& table, Erasure& erasure);

}  // namespace moehub
