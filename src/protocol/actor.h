#pragma once

// All cluster logic is actors: messages and time in, messages out. Real lanes and the simulator both host
// them.

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "base/clock.h"
#include "base/ids.h"
#include "protocol/encoding.h"

namespace moehub {

// Each release that changes a message raises it.
constexpr uint32_t kProtocolVersion = 12;
// The oldest that this release serves beside. It is never above that of the release before.
constexpr uint32_t kOldestProtocolVersion = 11;

// Each message struct has a kKind. Ranges: 0x01xx steps, 0x02xx driving, 0x03xx records, 0x04xx readers,
// 0x05xx membership, 0x06xx groups.
using MessageKind = uint16_t;
constexpr size_t kMaxMessageBytes = 16 << 20;

// One lane's way out; only that lane's thread may call it.
//
// Sending never blocks and never calls back. Everything sent to one peer before the actors return to the
// lane's loop shares one write, and peers are written in the order in which they were first sent to. Messages
// within a process (also to oneself) arrive in order and are never lost. Between processes they arrive in
// order and at most once, and are lost when a link breaks, cannot be made or has a full queue.
class Transport {
 public:
  using AppendBody = std::function<void(Bytes&)>;

  virtual ~Transport() = default;
  virtual Address self() const = 0;
  virtual void send_bytes(Address to, MessageKind kind, ByteView body) = 0;
  // Frees the link to a peer that is no longer needed. What is in flight may be lost, and only the peer is
  // told. A later send makes a new link.
  virtual void hang_up(Address /*peer*/) {}
  // The bytes sent to `peer` that still wait in this process. Whoever has much to send holds it back while
  // there are many.
  virtual size_t backlog(Address /*peer*/) const { return 0; }
  // Changes whenever messages for `peer` leave this process. So if it is the same when the link is reported
  // down, or after hang_up(), then nothing that was sent meanwhile has arrived or will. Empty if it cannot
  // tell.
  virtual std::optional<uint64_t> departures(Address /*peer*/) const { return std::nullopt; }
  // The time on the wire of the latest write in each direction, with injected delay but without either lane's
  // waiting. Empty until both ends have written.
  virtual std::optional<Micros> round_trip(Address /*peer*/) const { return std::nullopt; }

  template <typename Message>
  void send(Address to, const Message& message) {
    send_in_place(to, Message::kKind, [&message](Bytes& out) { encode_message(message, out); });
  }

 protected:
  // Lets a transport with queues have the body encoded straight into one.
  virtual void send_in_place(Address to, MessageKind kind, const AppendBody& append) {
    Bytes body;
    append(body);
    send_bytes(to, kind, body);
  }
};

// A received message; `body` is valid only during Actor::on_message.
struct Envelope {
  Address from;
  MessageKind kind = 0;
  ByteView body;

  // True if this is a well-formed Message. Reuses the storage in `message`, for hot paths.
  template <typename Message>
  bool read(Message& message) const {
    return kind == Message::kKind && decode_message(body, message);
  }

  // Calls `handler` and returns true if this is a well-formed Message.
  template <typename Message, typename Handler>
  bool handle(Handler&& handler) const {
    if (kind != Message::kKind) return false;
    Message message;
    if (!read(message)) return false;
    std::forward<Handler>(handler)(message);
    return true;
  }
};

// A lane's loop: give every waiting message to each of its actors, poll each actor, write, then sleep until a
// message arrives or the earliest time that a poll returned.
class Actor {
 public:
  virtual ~Actor() = default;
  // Ignores kinds that are not its own.
  virtual void on_message(const Envelope& envelope) = 0;
  // A link to `peer` broke or could not be made, so messages in either direction may have been lost.
  virtual void on_link_down(Address /*peer*/) {}
  // Does a bounded amount of work, and is cheap when there is none. Returns the Clock::now() at which to be
  // polled again at the latest.
  virtual Micros poll() = 0;
  // Frees the storage that it keeps for reuse, now or when that is next idle. See base/wiping.h.
  virtual void drop_buffers() {}
};

}  // namespace moehub
