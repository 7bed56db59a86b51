#include "api/shapes/presentation.h"

#include "base/wire.h"

namespace moehub {
namespace {

constexpr uint8_t kPresentationVersion = 1;

struct Versioned {
  uint8_t version = 0;
  Presentation presentation;
};

struct Saved {
  Presentation presentation;
  std::optional<MadeWith> made_with;
};

std::optional<Saved> decode_saved(const std::string& text) {
  ByteView rest(reinterpret_cast<const uint8_t*>(text.data()), text.size());
  Versioned read;
  if (!wire::decode_prefix(rest, read) || read.version != kPresentationVersion ||
      read.presentation.shape > Shape::kResponse) {
    return std::nullopt;
  }
  Saved saved{std::move(read.presentation)};
  if (!rest.empty() && !wire::decode(rest, saved.made_with.emplace())) return std::nullopt;
  return saved;
}

}  // namespace

std::string Presentation::encode() const {
  Bytes bytes;
  wire::encode(Versioned{kPresentationVersion, *this}, bytes);
  return {bytes.begin(), bytes.end()};
}

std::optional<Presentation> Presentation::decode(const std::string& saved) {
  std::optional<Saved> read = decode_saved(saved);
  if (!read) return std::nullopt;
  return std::move(read->presentation);
}

void add_made_with(const MadeWith& made_with, std::string& saved) {
  Bytes bytes;
  wire::encode(made_with, bytes);
  saved.append(bytes.begin(), bytes.end());
}

std::optional<MadeWith> made_with_in(const std::string& saved) {
  return decode_saved(saved).value_or(Saved()).made_with;
}

}  // namespace moehub
