#pragma once

#include <map>
#include <string>

#include "protocol/groups.h"

namespace moehub {

// Notices that this coordinator's group was forgotten, and its names given to other hosts. The other groups
// then refuse its links, so it would never learn that from the census, nor hear of a revocation or an
// erasure. A coordinator that has only moved goes on hearing those groups through its peers.
class Replacement {
 public:
  void on_message(const Envelope& envelope);
  // Call several times a second.
  void update(const GroupTable& table);

  // Why this coordinator must serve nothing, or empty.
  const std::string& reason() const { return reason_; }

 private:
  std::map<NodeId, std::string> successors_;  // their addresses, by who has told of them
  std::string reason_;
};

}  // namespace moehub
