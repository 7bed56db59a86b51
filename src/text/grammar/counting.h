#pragma once

// Limits a string's length without repeating each of its states for each place. The string is read in blocks,
// which all share their states: a block's first byte pushes the count so far, and its last byte pops it.

#include <vector>

#include "text/grammar/sketch.h"

namespace moehub {

// A grammar that ignores those limits, and what each of its states knows of them.
struct UncountedGrammar {
  Grammar grammar;
  std::vector<Sketch::Tally> tallies;
  std::vector<uint32_t> past_limit;  // the state without the strings that have the lowest limit
};

// It too has no dead end. Spends the sketch's work.
Grammar with_lengths_counted(const UncountedGrammar& uncounted, Sketch& work);

}  // namespace moehub
