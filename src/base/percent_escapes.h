#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace moehub {

// As in a URI. A malformed escape stays as it is.
inline std::string without_percent_escapes(std::string_view raw) {
  std::string text;
  for (size_t i = 0; i < raw.size(); ++i) {
    uint8_t byte = 0;
    const char* digits = raw.data() + i + 1;
    const bool escape = raw[i] == '%' && i + 2 < raw.size() &&
                        std::from_chars(digits, digits + 2, byte, 16).ptr == digits + 2;
    text += escape ? static_cast<char>(byte) : raw[i];
    if (escape) i += 2;
  }
  return text;
}

}  // namespace moehub
