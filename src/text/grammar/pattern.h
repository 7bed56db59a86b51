#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "text/grammar/characters.h"

namespace moehub {

// The strings in which a regular expression finds a match, as an automaton over characters.
struct Pattern {
  static constexpr uint32_t kStart = 0;
  static constexpr uint32_t kEnd = 1;

  struct Node {
    std::optional<uint32_t> characters;  // an index into `classes`. It takes one of them, and then goes on
    std::vector<uint32_t> next;
  };

  // ECMAScript's syntax, without lookarounds, back references, word boundaries and Unicode properties. Throws
  // a GrammarError.
  static Pattern parse(std::string_view expression);

  std::vector<Characters> classes;
  std::vector<Node> nodes{2};
};

// The expression for a JSON Schema `format`, or empty if it is not known. It may leave out rare spellings.
std::string_view expression_of_format(std::string_view format);

}  // namespace moehub
