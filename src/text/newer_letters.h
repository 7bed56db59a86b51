#pragma once

#include <string>
#include <string_view>

namespace moehub {

// Debian's Oniguruma knows Unicode 14, and Hugging Face's knows 16. Replaces each letter, mark and digit
// added in between by an older one of the same kind and length in UTF-8, so that a pattern cuts the result
// where theirs cuts `text`.
std::string with_older_letters(std::string_view text);

// Whether utf8proc, with Unicode 15, reorders or composes a character that Unicode 9 does not have.
bool is_newer_mark(char32_t point);

}  // namespace moehub
