#include "base/ids.h"

#include <charconv>

#include <fmt/core.h>
#include <xxhash.h>

namespace moehub {

NodeId node_id_of(std::string_view name) {
  constexpr uint64_t kNonZeroIds = (1U << 28) - 1;
  return 1 + XXH3_64bits(name.data(), name.size()) % kNonZeroIds;
}

std::string StreamId::to_string() const { return fmt::format("{:016x}{:016x}", high, low); }

std::optional<StreamId> StreamId::parse(std::string_view text) {
  const auto read_half = [](const char* digits, uint64_t& half) {
    return std::from_chars(digits, digits + 16, half, 16).ptr == digits + 16;
  };
  StreamId id;
  if (text.size() != 32 || !read_half(text.data(), id.high) || !read_half(text.data() + 16, id.low))
    return {};
  return id;
}

}  // namespace moehub
