#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

namespace moehub {

// Both are unpredictable enough for keys.
void fill_with_secret_bytes(std::span<uint8_t> out);
std::string secret_hex(size_t bytes);

}  // namespace moehub
