#pragma once

// JSON's strings and numbers, written into a sketch.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "text/grammar/pattern.h"
#include "text/grammar/sketch.h"

namespace moehub {

// Of a string's characters or an array's items.
struct Count {
  uint64_t least = 0;
  std::optional<uint64_t> most;

  // Counts that make no difference any more are all the same. Empty if there are too many.
  std::optional<uint64_t> after(uint64_t count) const {
    if (most) return count < *most ? std::optional(count + 1) : std::nullopt;
    return std::min(count + 1, least);
  }
};

struct StringForm {
  bool is_quoted = true;  // then a character is escaped if it must be
  // ASCII that it never contains. Its first character is not repeated in it.
  std::string_view forbidden;
};

// Whether its length is counted in blocks.
inline bool is_counted(const Pattern& pattern, Count length) {
  return pattern.is_costly_to_repeat && (length.most || pattern.longest != UINT64_MAX);
}

// Without the quotation marks.
void add_string(Sketch& sketch, Sketch::State from, const Pattern& pattern, Count length, StringForm form,
                Sketch::State to);

// The JSON of a scalar. A numbered escape in it has brackets, as in any other string that is possible there.
void add_scalar(Sketch& sketch, Sketch::State from, std::string_view json, Sketch::State to);

struct NumberRules {
  struct Bound {
    std::string decimal;  // with no exponent
    bool is_upper = false;
    bool is_exclusive = false;
  };

  bool is_whole = false;
  uint64_t multiple_of = 1;  // of a whole number
  std::vector<Bound> bounds;
};

void add_number(Sketch& sketch, Sketch::State from, const NumberRules& rules, Sketch::State to);

}  // namespace moehub
