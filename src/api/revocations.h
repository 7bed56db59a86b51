#pragma once

// Revocations pass from node to node, so that one whose keys file is out of date refuses those keys too. Only
// what `moehub key revoke` recorded is told: a key that a file merely lacks may be newer than that file.

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "api/keys.h"
#include "protocol/actor.h"

namespace moehub {

// Thread-safe. It never waits for a disk, as the keyring may, so a control lane can call it.
class Revocations {
 public:
  void set_own(ShortHashes hashes);
  ShortHashes own() const;
  // Replaces what that node said before, and is kept when it goes away.
  void hear(NodeId from, ShortHashes hashes);
  bool has_heard(NodeId from) const {
    const std::lock_guard lock(mutex_);
    return heard_.contains(from);
  }
  // All that has been heard, if it has changed since the last call.
  std::optional<ShortHashes> take_news();

 private:
  mutable std::mutex mutex_;
  ShortHashes own_;
  std::map<NodeId, ShortHashes> heard_;
  bool has_news_ = false;
};

// For a control lane. It answers the questions that coordinators and gateways ask it anyway, and so makes no
// new link.
class RevocationExchange final : public Actor {
 public:
  RevocationExchange(Revocations& revocations, const Clock& clock, Transport& transport)
      : revocations_(revocations), clock_(clock), transport_(transport) {}

  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override { told_.erase(peer.node()); }
  Micros poll() override { return kNever; }

 private:
  void tell(NodeId node);

  Revocations& revocations_;
  const Clock& clock_;
  Transport& transport_;
  std::set<NodeId> told_;  // in this round
  Micros next_round_ = 0;
};

}  // namespace moehub
