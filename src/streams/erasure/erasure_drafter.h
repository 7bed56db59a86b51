#pragma once

#include <optional>
#include <vector>

#include "streams/records/record_table.h"

namespace moehub {

// Words the erasures that an Eraser is to store, from what this member holds. It stores none.
class ErasureDrafter {
 public:
  static constexpr size_t kPerPage = 256;

  ErasureDrafter(const ReplicaGroup& group, RecordTable& table, const ReplicaOptions& options)
      : group_(group), table_(table), retention_(options.retention), margin_(options.erasure_margin()) {}

  // For a denial, this also makes the member's promise, which holds once the next commit is on disk.
  Erasable list(const AskErasable& ask);

  // For what nobody within reach holds. `last_expiry_wall` is the latest that a member has listed.
  Erasure for_unseen(const StreamId& id, OwnerId owner, Erasure::Cause cause, Micros last_expiry_wall) const;
  // When an erasure lapses that is to outlast every copy which expires by then.
  Micros lapse_after(Micros last_expiry_wall) const { return later_by(last_expiry_wall, margin_); }
  // The latest, if clocks that were once far ahead have dated one, or 0. No later stream can have it.
  Micros date_of_misdated_follow_up(OwnerId owner, const StreamId& source) const;
  // A majority must have saved this before the cut-off is used.
  Erasure notice_of_cut_off(OwnerId owner, Micros wall) const;
  // Likewise before this erasure of one id is.
  static Erasure notice_of(const Erasure& erasure);

 private:
  void list_stream(const AskErasable& ask, Erasable& listed);
  void promise_denial(const AskErasable& ask, Erasable& listed);
  // What erases or would erase a record; empty if it is unknown here.
  std::optional<Erasure> for_record(const StreamId& id) const;
  // The same for the owner's first records after that id, of those that were created before that time.
  std::vector<Erasure> for_page_of(OwnerId owner, Micros before_wall, const StreamId& after);
  Micros outlasting_every_copy(Micros last_expiry_wall) const;
  Micros made_now(OwnerId owner) const;

  const ReplicaGroup& group_;
  RecordTable& table_;
  const Micros retention_;
  const Micros margin_;
};

}  // namespace moehub
