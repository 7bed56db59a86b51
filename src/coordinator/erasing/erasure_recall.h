#pragma once

#include <map>

#include "protocol/groups.h"
#include "protocol/heirlooms.h"
#include "streams/ledger/restored_streams.h"
#include "streams/replica.h"

namespace moehub {

// What the erasure of another group covers here, in a backup that was restored at that time. That group's
// time is `behind` this one's. Empty if it was made since.
std::optional<Erasure> as_recalled(Erasure erasure, Micros behind, Micros restored_wall);

// Gives a coordinator with a backup's streams the erasures that the other groups have saved. It stays
// restored, and so shows nothing, until it has heard every group of its cluster file. It then asks on while
// those streams last, since another group may yet be restored from a later backup.
class ErasureRecall {
 public:
  ErasureRecall(Replica& replica, const Clock& clock, Transport& transport)
      : replica_(replica), clock_(clock), transport_(transport) {}

  void on_message(const Envelope& envelope);
  // Call several times a second. The replica needs a poll after these two.
  void update(const GroupTable& table);

 private:
  struct Witness {
    ErasuresCursor cursor;
    bool has_told_all = false;
    bool disk_intact = false;
    bool is_lost = false;
  };

  RestoredStreams restored_streams() const;
  void answer(Address asker, const AskSharedErasures& question);
  void take(NodeId from, const SharedErasures& told);
  void ask(NodeId coordinator);
  bool has_heard(const GroupNews& group);

  Replica& replica_;
  const Clock& clock_;
  Transport& transport_;
  std::map<NodeId, Witness> witnesses_;
  std::vector<GroupId> logged_as_awaited_;
  Micros ask_at_ = 0;
};

}  // namespace moehub
