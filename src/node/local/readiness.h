#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "net/network.h"
#include "node/local/local_cluster.h"

namespace moehub {

// Asks a starting cluster's coordinators for their status until each can answer and every node has loaded its
// parts. It uses links, so neither API keys nor certificates are in its way.
class Readiness final : private Actor {
 public:
  static Result<std::unique_ptr<Readiness>> watch(const LocalCluster& cluster);
  ~Readiness() override { network_.reset(); }

  // What the cluster is waiting for; empty once it is ready. An error if a node cannot load its part.
  Result<std::string> awaited() const;

 private:
  void on_message(const Envelope& envelope) override;
  Micros poll() override;

  SystemClock clock_;
  Micros ask_at_ = 0;
  Bytes query_;
  mutable std::mutex mutex_;
  std::map<Address, Result<std::string>> unready_;
  std::unique_ptr<Network> network_;
  LaneHost* lane_ = nullptr;
};

}  // namespace moehub
