#pragma once

// The ways in which `truncation: auto` may shorten a conversation.

#include <span>
#include <vector>

#include "text/turns.h"

namespace moehub {

// It keeps the leading system messages, and never parts a result from its call. First whole exchanges go,
// since templates expect a conversation to begin with the user. Then the rounds of calls after the user's
// last turn go, but for the last round. System messages straight before or after a user's turn stay with it.
class Truncations {
 public:
  Truncations(std::span<const Turn> items, size_t leading);

  size_t count() const { return starts_.size(); }
  // The first has all the items, and each has fewer than the one before.
  bool keeps(size_t index, size_t item) const;

 private:
  size_t last_question_ = 0;
  size_t end_of_question_ = 0;
  std::vector<size_t> starts_;  // of the items that are kept to the end
};

// The ways to shorten a conversation that earlier responses have truncated. What they dropped goes first, so
// it never displaces an item that they kept. The rest may go only with `drops_any`.
class Shortenings {
 public:
  // `items` must outlive this.
  Shortenings(std::span<const Turn> items, bool drops_any);
  Shortenings(const Shortenings&) = delete;
  Shortenings& operator=(const Shortenings&) = delete;

  size_t count() const { return as_left() + (drops_any_ ? of_left_.count() : 1); }
  // The one that has just what the earlier responses left.
  size_t as_left() const { return left_.size() < items_.size() ? of_all_.count() : 0; }
  // The first has all the items, and none has more than the one before.
  std::vector<Turn> at(size_t index) const { return at(index, index); }
  // Those that the later one `taken` drops are marked as truncated.
  std::vector<Turn> at(size_t index, size_t taken) const;

  size_t leading() const { return leading_; }
  bool has_later_system_messages() const;

 private:
  std::span<const Turn> items_;
  bool drops_any_;
  size_t leading_;
  std::vector<Turn> left_;
  Truncations of_all_;
  Truncations of_left_;
};

}  // namespace moehub
