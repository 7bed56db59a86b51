#pragma once

#include <string>
#include <string_view>

namespace moehub {

// Appends `bytes` to `out` as valid UTF-8, with U+FFFD for each byte that belongs to no character. If more
// bytes may follow, it leaves out an unfinished last character. Returns how many bytes it consumed.
size_t append_valid_utf8(std::string_view bytes, bool more_may_follow, std::string& out);

inline std::string valid_utf8(std::string_view bytes) {
  std::string text;
  append_valid_utf8(bytes, /*more_may_follow=*/false, text);
  return text;
}

}  // namespace moehub
