#pragma once

#include <string>
#include <string_view>

#include <fmt/core.h>
#include <xxhash.h>

namespace moehub {

// XXH3-64 as a model folder records it, and as `xxhsum -H3` prints it. It catches damage, not forgery.
inline std::string checksum_text(uint64_t hash) { return fmt::format("{:016x}", hash); }
inline std::string checksum_of(const auto& bytes) {
  return checksum_text(XXH3_64bits(bytes.data(), bytes.size()));
}

}  // namespace moehub
