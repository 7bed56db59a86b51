// A link's bytes give the same frames however they are cut into reads, and those frames are the bytes.

#include <algorithm>

#include "base/check.h"
#include "support/feed_frames.h"

namespace moehub {
namespace {

Bytes reframed(ByteView stream, size_t bytes_per_read) {
  FrameReader reader;
  Bytes out;
  while (!stream.empty() && !reader.broken()) {
    const size_t count = std::min(bytes_per_read, stream.size());
    feed(reader, stream.first(count));
    stream = stream.subspan(count);
    while (const std::optional<Frame> frame = reader.next()) append_frame(out, frame->kind, frame->body);
  }
  return out;
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const moehub::ByteView stream(data + 1, size - 1);
  const moehub::Bytes at_once = moehub::reframed(stream, size);
  MOEHUB_CHECK(at_once == moehub::reframed(stream, data[0] + 1));
  MOEHUB_CHECK(at_once.size() <= stream.size() && std::equal(at_once.begin(), at_once.end(), stream.begin()));
  return 0;
}
