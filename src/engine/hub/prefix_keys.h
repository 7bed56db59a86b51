#pragma once

#include <deque>
#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "protocol/steps.h"

namespace moehub {

// Names the empty prefix of those who share rows. Each later key is a cryptographic hash of the one before,
// so no prompt or salt can be made to match the rows of another owner or salt.
PrefixKey first_prefix_key(OwnerId owner, std::string_view cache_salt);
// Extends `keys` to name every whole block of `tokens`.
void extend_prefix_keys(const PrefixKey& first, std::span<const Token> tokens, std::vector<PrefixKey>& keys);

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
