#include "api/shapes/presentation.h"

#include "base/wire.h"

namespace moehub {
namespace {

constexpr uint8_t kPresentationVersion = 1;

}  // namespace

std::string Presentation::encode() const {
  Bytes bytes{kPresentationVersion};
  wire::encode(*this, bytes);
  return {bytes.begin(), bytes.end()};
}

std::optional<Presentation> Presentation::decode(const std::string& saved) {
  const ByteView bytes(reinterpret_cast<const uint8_t*>(saved.data()), saved.size());
  Presentation presentation;
  if (bytes.empty() || bytes[0] != kPresentationVersion || !wire::decode(bytes.subspan(1), presentation) ||
      presentation.shape > Shape::kResponse) {
    return std::nullopt;
  }
  return presentation;
}

}  // namespace moehub
