#pragma once

#include <deque>
#include <set>
#include <span>
#include <vector>

#include "protocol/steps.h"

namespace moehub {

// Extends `keys` to name every whole block of `tokens`. The hash is cryptographic and covers the owner, so no
// prompt can be made to match another owner's rows.
void extend_prefix_keys(OwnerId owner, std::span<const Token> tokens, std::vector<PrefixKey>& keys);

// The prefixes that a hub lane has seen lately. One seen twice is worth a copy of its rows.
class RecentPrefixes {
 public:
  // Notes the keys, and returns the length of the longest that was already there.
  uint32_t longest_repeated(const std::vector<PrefixKey>& keys);

 private:
  std::set<PrefixKey> keys_;
  std::deque<PrefixKey> by_age_;
};

}  // namespace moehub
