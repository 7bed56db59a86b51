#pragma once

// Inside a link's encryption: frames of a 32-bit body size, a 16-bit kind and the body. See docs/wire.md.

#include <cstddef>
#include <optional>

#include "protocol/actor.h"

namespace moehub {

constexpr size_t kFrameHeaderBytes = sizeof(uint32_t) + sizeof(MessageKind);

// Senders keep to kMaxMessageBytes. A link carries more, because earlier releases could save larger records.
constexpr size_t kMaxFrameBytes = 256 << 20;

// Kinds below 0x0100 belong to the link itself.
constexpr MessageKind kHelloFrame = 0x0001;
constexpr MessageKind kStampFrame = 0x0002;  // the sender's clock at the write that it starts

struct Frame {
  MessageKind kind = 0;
  ByteView body;
};

void append_frame(Bytes& out, MessageKind kind, ByteView body);

// Empties a buffer, and gives its memory back if a burst made it large.
void recycle(Bytes& buffer);

// Cuts a byte stream into frames. Memory follows the bytes that arrived, never a claimed size.
class FrameReader {
 public:
  // Invalidates the bodies of earlier frames.
  void feed(ByteView bytes);
  // Nothing until a whole frame has been fed.
  std::optional<Frame> next(size_t most_bytes = kMaxFrameBytes);
  // Frees the frames that have been returned.
  void drop_buffer();
  // A frame claimed more than `most_bytes`. Nothing after it is returned.
  bool broken() const { return broken_; }

 private:
  Bytes buffer_;
  size_t consumed_ = 0;
  bool broken_ = false;
};

}  // namespace moehub
