#include "net/frames.h"

#include <cstring>
#include <utility>

#include "base/check.h"

namespace moehub {

void append_frame(Bytes& out, MessageKind kind, ByteView body) {
  MOEHUB_CHECK(body.size() <= kMaxFrameBytes);
  const auto size = static_cast<uint32_t>(body.size());
  uint8_t header[kFrameHeaderBytes];
  std::memcpy(header, &size, sizeof size);
  std::memcpy(header + sizeof size, &kind, sizeof kind);
  out.insert(out.end(), std::begin(header), std::end(header));
  out.insert(out.end(), body.begin(), body.end());
}

void recycle(Bytes& buffer) {
  // Several of the largest usual messages. Taking memory again costs more than encrypting what goes in it.
  constexpr size_t kKeptBytes = 1 << 20;
  if (buffer.capacity() > kKeptBytes) Bytes().swap(buffer);
  buffer.clear();
}

void FrameReader::feed(ByteView bytes) {
  if (broken_) return;
  if (consumed_ == buffer_.size()) {
    recycle(buffer_);
  } else {
    buffer_.erase(buffer_.begin(), buffer_.begin() + consumed_);
  }
  consumed_ = 0;
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
}

void FrameReader::drop_buffer() {
  buffer_ = Bytes(buffer_.begin() + std::exchange(consumed_, 0), buffer_.end());
}

std::optional<Frame> FrameReader::next(size_t most_bytes) {
  ByteView rest = ByteView(buffer_).subspan(consumed_);
  uint32_t size = 0;
  MessageKind kind = 0;
  if (!wire::decode_prefix(rest, size) || !wire::decode_prefix(rest, kind)) return {};
  broken_ = size > most_bytes;
  if (broken_ || rest.size() < size) return {};
  consumed_ += kFrameHeaderBytes + size;
  return Frame{kind, rest.first(size)};
}

}  // namespace moehub
