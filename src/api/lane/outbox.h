#pragma once

#include <functional>
#include <map>

#include "api/requests/reading.h"
#include "base/turn_queue.h"

namespace moehub {

// An API lane's way to other nodes' control lanes. Large requests wait here while a link is busy, and a
// gateway's are sent with their client's key.
class Outbox final : public Transport {
 public:
  // Gives the reading behind a reader's number in a message.
  using FindReading = std::function<const Reading&(ReaderId)>;

  Outbox(Transport& lane, bool gateway, FindReading find_reading)
      : lane_(lane), gateway_(gateway), find_reading_(std::move(find_reading)) {}

  Address self() const override { return lane_.self(); }
  void send_bytes(Address to, MessageKind kind, ByteView body) override;
  void hang_up(Address peer) override { lane_.hang_up(peer); }

  void on_link_down(Address peer) { waiting_.erase(peer); }
  // Returns whether some still wait.
  bool send_waiting();

 private:
  struct Waiting {
    ReaderId reader = 0;
    MessageKind kind = 0;
    Bytes body;
  };

  Transport& lane_;
  const bool gateway_;
  const FindReading find_reading_;
  std::map<Address, TurnQueue<Waiting>> waiting_;
};

}  // namespace moehub
