#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace moehub::jinja {

struct Lexeme {
  // A word is a name, a keyword, an operator or a tag's bracket.
  enum class Kind : uint8_t { kText, kString, kNumber, kWord, kEnd };

  Kind kind = Kind::kEnd;
  std::string text;
};

// Applies the white space rules as `transformers` sets them: trim_blocks and lstrip_blocks. The last lexeme
// is kEnd. Throws a TemplateError.
std::vector<Lexeme> lexemes_of(std::string source);

}  // namespace moehub::jinja
