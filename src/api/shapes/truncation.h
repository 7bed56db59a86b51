#pragma once

// The ways in which `truncation: auto` may shorten a conversation.

#include <span>
#include <vector>

#include "text/turns.h"

namespace moehub {

// It keeps the leading system messages, and never parts a result from its call. First whole exchanges go,
// since templates expect a conversation to begin with the user. Then the rounds of calls after the user's
// last turn go, but for the last round. System messages straight after that turn stay with it.
class Truncations {
 public:
  // `items` must outlive this.
  explicit Truncations(std::span<const Turn> items);

  size_t count() const { return starts_.size(); }
  // The first has all the items, and each has fewer than the one before.
  std::vector<Turn> at(size_t index) const;

 private:
  bool keeps(size_t index, size_t item) const;

  std::span<const Turn> items_;
  size_t last_question_ = 0;
  size_t end_of_question_ = 0;
  std::vector<size_t> starts_;  // of the items that are kept to the end
};

}  // namespace moehub
