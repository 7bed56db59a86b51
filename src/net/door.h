#pragma once

#include <functional>
#include <memory>

#include "net/link.h"
#include "net/network.h"

namespace moehub {

// The outcome of a dial, or a link that a peer dialled.
struct Arrival {
  Address peer;
  std::unique_ptr<Link> link;  // null if the dial failed
  uint64_t peer_boot = 0;
  bool refused = false;  // the peer is there, but does not belong to this cluster
};

// Accepts, resolves, dials and shakes hands on its own thread, so that no lane waits for any of it.
class Door {
 public:
  // Called on the door's thread with the local lane that the arrival is for.
  using Handler = std::function<void(Lane, Arrival)>;

  // The door must outlive its links.
  static Result<std::unique_ptr<Door>> open(const NetworkOptions& options, Handler handler);
  virtual ~Door() = default;

  virtual void start() = 0;
  virtual void stop() = 0;

  // These are thread-safe. Each dial leads to exactly one arrival.
  virtual void dial(Lane from, Address to) = 0;
  virtual void set_directory(Directory directory) = 0;
  virtual uint16_t port() const = 0;
};

}  // namespace moehub
