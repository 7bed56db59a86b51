#pragma once

// A control token travels through a template as its text between two bytes that no UTF-8 contains, so that
// nothing in a request can pass for one.

#include <string>
#include <string_view>

namespace moehub::jinja {

constexpr char kControlBegins = '\xff';
constexpr char kControlEnds = '\xfe';

inline bool is_mark(char byte) { return byte == kControlBegins || byte == kControlEnds; }
inline bool has_marks(std::string_view text) { return text.find(kControlBegins) != std::string_view::npos; }

inline std::string without_marks(std::string text) {
  std::erase_if(text, is_mark);
  return text;
}

}  // namespace moehub::jinja
