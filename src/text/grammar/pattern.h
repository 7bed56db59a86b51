#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "text/grammar/characters.h"
#include "text/grammar/sketch.h"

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

  // These three build one from parts. `expression` has no anchor and no outermost `|`. Returns the node after
  // it.
  uint32_t add(uint32_t from, std::string_view expression);
  uint32_t add_node();
  void link(uint32_t from, uint32_t to) { nodes[from].next.push_back(to); }

  // These two spend the sketch's work.
  bool matches(std::string_view text, Sketch& work) const;
  // Empty if no string of at most `most` characters is in both.
  std::optional<Pattern> in_common_with(const Pattern& other, Sketch& work,
                                        std::optional<uint64_t> most = {}) const;

  std::vector<Characters> classes;
  std::vector<Node> nodes{2};
  // Then a limit on its length is counted in blocks. Other patterns are repeated for each place, which keeps
  // the quick masks of those that take all characters alike.
  bool is_costly_to_repeat = false;
  uint64_t longest = UINT64_MAX;  // a limit on the length of such a one, which its nodes do not enforce
};

}  // namespace moehub
