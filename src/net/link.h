#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/descriptor.h"
#include "net/tls.h"

namespace moehub {

// One encrypted, non-blocking connection. The door's thread makes it, and then it belongs to one lane.
class Link {
 public:
  struct Received {
    size_t bytes = 0;
    Micros arrived_wall = 0;  // the kernel's time for the last of them, or 0
  };

  Link(Descriptor socket, const TlsContext& tls, TlsSession::Role role);

  int fd() const { return socket_.get(); }
  bool dialled() const { return role_ == TlsSession::Role::kDialler; }
  bool established() const { return tls_.established(); }
  bool from_gateway() const { return tls_.from_gateway(); }

  // One read through `scratch` into next_frame(). The error is empty if the connection merely ended.
  Result<Received> receive(std::span<uint8_t> scratch);
  std::optional<Frame> next_frame() {
    return frames_.next(from_gateway() ? kMaxMessageBytes : kMaxFrameBytes);
  }
  bool frame_too_large() const { return frames_.broken(); }

  void drop_buffers();

  // Takes the frames, and leaves an empty buffer. Only while nothing that it took before is unsent.
  void take(Bytes& frames) { plain_.swap(frames); }
  // Encrypts and writes until the socket is full. Returns how much the kernel took.
  Result<size_t> transmit();
  size_t unsent_bytes() const { return plain_.size() - encrypted_ + outgoing_.size() - sent_; }

 private:
  void encrypt_piece();

  Descriptor socket_;
  TlsSession::Role role_;
  Bytes plain_;
  size_t encrypted_ = 0;
  Bytes outgoing_;
  size_t sent_ = 0;
  TlsSession tls_;
  FrameReader frames_;
};

}  // namespace moehub
