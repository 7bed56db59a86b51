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

// Counts the characters that valid_utf8() makes of bytes that come in pieces.
class CharacterCounter {
 public:
  // Returns how many characters begin before this piece. One that is still unfinished counts as one.
  size_t add(std::string_view piece);
  // What comes next is decoded apart, so it cannot finish a character.
  void end_text();

 private:
  size_t characters_ = 0;
  std::string unfinished_;
};

}  // namespace moehub
