#pragma once

#include <map>
#include <vector>

#include "protocol/members.h"

namespace moehub {

// Decides when a member gives up what it cannot read. Read errors may pass, and may have come to every member
// at once. It hears the peers itself, since a member whose disk failed at its start has not joined its group.
class DamageWatch {
 public:
  DamageWatch(std::vector<NodeId> members, bool may_pass, Micros now)
      : members_(std::move(members)), may_pass_(may_pass), found_at_(now) {}

  void hear(NodeId peer, const MemberStatus& status, Micros now);
  void accept_loss() { loss_accepted_ = true; }
  bool may_salvage(Micros now) const;
  // For the log.
  const char* outlook() const;

 private:
  const std::vector<NodeId> members_;
  const bool may_pass_;
  const Micros found_at_;
  std::map<NodeId, Micros> sound_at_;
  bool loss_accepted_ = false;
};

}  // namespace moehub
