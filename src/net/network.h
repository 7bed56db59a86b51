#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <unordered_map>

#include "base/result.h"
#include "net/identity.h"
#include "net/lane.h"

namespace moehub {

struct DirectoryEntry {
  std::string name;
  std::string host;
  uint16_t port = 0;
};
using Directory = std::unordered_map<NodeId, DirectoryEntry>;

struct NetworkOptions {
  Identity identity;
  std::string secret;
  std::string host = "127.0.0.1";
  uint16_t port = 0;  // 0 picks a free one
  Micros delay = 0;   // added to every message that arrives from another node
  // Called, on the network's own thread, when a node is missing from the directory.
  std::function<void()> on_unknown_node;
  // Likewise after each dial, with why the handshake was refused, or nothing if it was not.
  std::function<void(NodeId, const std::string&)> on_dialled;
  bool gateway = false;  // `secret` is the gateways', and no port is opened
};

// Totals over the links to other nodes, with framing and encryption.
struct Traffic {
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t messages_sent = 0;
  uint64_t writes = 0;
  uint64_t reads = 0;
  uint64_t sleeps = 0;
  uint64_t links = 0;  // open now
};

// Fails, naming the version that is needed, where lanes could not run.
Result<> check_kernel();

// One node's lanes and its listening port. Dialling and handshakes run on one more thread.
class Network {
 public:
  // Binds the port. The error names the address.
  static Result<std::unique_ptr<Network>> listen(const NetworkOptions& options);
  // Stops first.
  virtual ~Network() = default;

  // Makes the lane on first use, which must be before start().
  virtual LaneHost& lane(Lane lane) = 0;
  virtual void start() = 0;
  // Ends and joins every thread and closes every link. No actor is called afterwards. Repeatable.
  virtual void stop() = 0;

  // These are thread-safe.
  virtual void set_directory(Directory directory) = 0;
  virtual void post_to_every_lane(const std::function<void()>& task) = 0;
  virtual uint16_t port() const = 0;
  virtual Traffic traffic() const = 0;
};

}  // namespace moehub
