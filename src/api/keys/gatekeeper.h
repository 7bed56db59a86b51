#pragma once

#include <vector>

#include "api/keys/keyring.h"
#include "protocol/gateway.h"

namespace moehub {

// On a coordinator's control lane. It passes a gateway's request to the lane's other actors only if the key
// that came with it may make that request. So a gateway can act only for the clients that call it.
class Gatekeeper final : public Actor {
 public:
  // All must outlive this.
  Gatekeeper(Keyring& keyring, Transport& transport, std::vector<Actor*> actors)
      : keyring_(keyring), transport_(transport), actors_(std::move(actors)) {}

  void on_message(const Envelope& envelope) override;
  Micros poll() override { return kNever; }

 private:
  Keyring& keyring_;
  Transport& transport_;
  const std::vector<Actor*> actors_;
};

}  // namespace moehub
