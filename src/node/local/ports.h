#pragma once

#include <cstdint>
#include <vector>

#include "base/descriptor.h"
#include "base/result.h"

namespace moehub {

// Whether a connection to this machine's loopback address is taken there.
bool is_listened_on(uint16_t port);

// Keeps ports for nodes on this machine. A node can listen on a kept port, but another PortKeeper cannot have
// it, even while that node is down.
class PortKeeper {
 public:
  PortKeeper();
  // False if something listens there, or another PortKeeper has it.
  bool keep(uint16_t port);
  // From below the ephemeral range, where no outgoing connection can take it before a restart.
  Result<uint16_t> pick();

 private:
  bool bind(uint16_t port, bool share);

  uint16_t next_;
  std::vector<Descriptor> sockets_;
};

}  // namespace moehub
