#include "net/frames.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace moehub {

void append_frame(Bytes& out, MessageKind kind, ByteView body) {
  MOEHUB_CHECK(body.size() <= kMaxFrameBytes);
  append_frame_in_place(out, kind, [body](Bytes& to) { to.insert(to.end(), body.begin(), body.end()); });
}

size_t append_frame_in_place(Bytes& out, MessageKind kind, const Transport::AppendBody& append) {
  const size_t start = out.size();
  out.resize(start + kFrameHeaderBytes);
  append(out);
  const size_t body_bytes = out.size() - start - kFrameHeaderBytes;
  const auto size = static_cast<uint32_t>(body_bytes);
  std::memcpy(&out[start], &size, sizeof size);
  std::memcpy(&out[start + sizeof size], &kind, sizeof kind);
  return body_bytes;
}

void recycle(Bytes& buffer) {
  // Taking memory again costs more than encrypting what goes in it.
  if (buffer.capacity() > kMaxMessageBytes) Bytes().swap(buffer);
  buffer.clear();
}

std::span<uint8_t> FrameReader::room(size_t bytes) {
  if (begin_ == end_ && buffer_.use_count() == 1) begin_ = end_ = 0;
  if (end_ + bytes > buffer_->size()) {
    const size_t needed = unread().size() + bytes;
    // They grow until one holds all that a turn reads, or each large frame would take new memory.
    constexpr size_t kRoomForATurn = 4 << 20;
    if (spare_.use_count() != 1 || spare_->size() < needed)
      spare_ = std::make_shared<Bytes>(std::max(2 * needed, std::min(2 * buffer_->size(), kRoomForATurn)));
    // GCC 12 makes a loop over bytes of std::ranges::copy.
    std::copy_n(unread().data(), unread().size(), spare_->data());
    end_ -= std::exchange(begin_, 0);
    buffer_.swap(spare_);
  }
  return std::span(*buffer_).subspan(end_);
}

void FrameReader::drop_buffer() {
  spare_.reset();
  buffer_ = std::make_shared<Bytes>(unread().begin(), unread().end());
  end_ -= std::exchange(begin_, 0);
}

std::optional<Frame> FrameReader::next(size_t most_bytes) {
  ByteView rest = unread();
  uint32_t size = 0;
  MessageKind kind = 0;
  if (!wire::decode_prefix(rest, size) || !wire::decode_prefix(rest, kind)) return {};
  broken_ = size > most_bytes;
  if (broken_ || rest.size() < size) return {};
  begin_ += kFrameHeaderBytes + size;
  return Frame{kind, rest.first(size), buffer_};
}

}  // namespace moehub
