#include "api/shapes/presentation.h"

#include "base/wire.h"

namespace moehub {
namespace {

constexpr uint8_t kPresentationVersion = 1;

struct Versioned {
  uint8_t version = 0;
  Presentation presentation;
};

}  // namespace

std::string Presentation::encode() const {
  Bytes bytes;
  wire::encode(Versioned{kPresentationVersion, *this}, bytes);
  return {bytes.begin(), bytes.end()};
}

std::optional<Presentation> Presentation::decode(const std::string& saved) {
  const ByteView bytes(reinterpret_cast<const uint8_t*>(saved.data()), saved.size());
  Versioned read;
  if (!wire::decode(bytes, read) || read.version != kPresentationVersion ||
      read.presentation.shape > Shape::kResponse) {
    return std::nullopt;
  }
  return read.presentation;
}

}  // namespace moehub
