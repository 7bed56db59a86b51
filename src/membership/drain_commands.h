#pragma once

#include <vector>

#include "membership/group_view.h"
#include "protocol/status.h"

namespace moehub {

// Operators' drain and undrain commands, from their arrival until the node confirms them. A drain that would
// stop the service is refused.
class DrainCommands {
 public:
  DrainCommands(const GroupView& view, const Clock& clock, Transport& transport)
      : view_(view), clock_(clock), transport_(transport) {}

  // The view must be refreshed. Other actions are ignored.
  void on_command(Address from, const AdminCommand& command);
  // Replies to those that are confirmed or overdue. Call it at least once a second.
  void answer(Micros now);

 private:
  struct Command {
    Address from;
    uint64_t query = 0;
    NodeId node = 0;
    bool draining = false;
    Micros deadline = 0;
  };

  void note_running(Micros now);

  const GroupView& view_;
  const Clock& clock_;
  Transport& transport_;
  std::vector<Command> commands_;
  Micros ran_at_ = clock_.now();
  Micros distrusts_until_ = 0;
};

}  // namespace moehub
