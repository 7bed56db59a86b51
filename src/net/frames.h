#pragma once

// Inside a link's encryption: frames of a 32-bit body size, a 16-bit kind and the body. See
// docs/internals/wire.md.

#include <cstddef>
#include <memory>
#include <optional>

#include "protocol/actor.h"

namespace moehub {

constexpr size_t kFrameHeaderBytes = sizeof(uint32_t) + sizeof(MessageKind);

// Senders keep to kMaxMessageBytes. A link carries more, because earlier releases could save larger records.
constexpr size_t kMaxFrameBytes = 256 << 20;

// Kinds below 0x0100 belong to the link itself.
constexpr MessageKind kHelloFrame = 0x0001;
constexpr MessageKind kStampFrame = 0x0002;

struct Frame {
  MessageKind kind = 0;
  ByteView body;
  std::shared_ptr<const Bytes> storage;  // keeps `body` valid
};

void append_frame(Bytes& out, MessageKind kind, ByteView body);
// Returns the size of the body, which the caller checks.
size_t append_frame_in_place(Bytes& out, MessageKind kind, const Transport::AppendBody& append);

// Empties a buffer, and gives its memory back if a burst made it large.
void recycle(Bytes& buffer);

// Cuts a byte stream into frames. Memory follows the bytes that arrived, never a claimed size.
class FrameReader {
 public:
  // At least so much space for the stream's next bytes. fill() says how many were written there.
  std::span<uint8_t> room(size_t bytes);
  void fill(size_t bytes) { end_ += broken_ ? 0 : bytes; }
  // Nothing until a whole frame has arrived.
  std::optional<Frame> next(size_t most_bytes = kMaxFrameBytes);
  // Frees the frames that have been returned.
  void drop_buffer();
  // A frame claimed more than `most_bytes`. Nothing after it is returned.
  bool broken() const { return broken_; }

 private:
  ByteView unread() const { return ByteView(*buffer_).subspan(begin_, end_ - begin_); }

  // One fills while the other's frames are still in use, so that a message allocates nothing.
  std::shared_ptr<Bytes> buffer_ = std::make_shared<Bytes>();
  std::shared_ptr<Bytes> spare_;
  size_t begin_ = 0;
  size_t end_ = 0;
  bool broken_ = false;
};

}  // namespace moehub
