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

  // These three spend the sketch's work.
  bool matches(std::string_view text, Sketch& work) const;
  // Empty if no string of at most `most` characters is in both.
  std::optional<Pattern> in_common_with(const Pattern& other, Sketch& work,
                                        std::optional<uint64_t> most = {}) const;
  // The same strings, for a limit on the length, which repeats nodes. Only for a result of in_common_with().
  Pattern cheapest_to_repeat(Sketch& work) const;

  std::vector<Characters> classes;
  std::vector<Node> nodes{2};
  // These two save states under a limit on the length. Earlier nodes may then be kept to a string's start.
  uint32_t first_late_node = 0;
  uint64_t longest = UINT64_MAX;
};

}  // namespace moehub
