#pragma once

#include "protocol/groups.h"
#include "streams/replica.h"

namespace moehub {

// Finishes or undoes, in this group, the DELETEs that have left their bars standing.
class BarSettler {
 public:
  BarSettler(const Clock& clock, Transport& transport, Replica& replica)
      : clock_(clock), transport_(transport), replica_(replica) {}

  void on_message(const Envelope& envelope, GroupId home);
  // Call a few times a second.
  void tick(const GroupTable& table);

 private:
  void on_verdict(const VerdictGiven& verdict);

  const Clock& clock_;
  Transport& transport_;
  Replica& replica_;
  Micros ask_at_ = 0;
  size_t turn_ = 0;  // among the deciding group's coordinators
};

}  // namespace moehub
