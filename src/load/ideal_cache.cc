#include "load/ideal_cache.h"

#include <algorithm>

namespace moehub {

size_t IdealCache::held(std::string_view key, std::span<const Token> tokens) {
  const std::scoped_lock lock(mutex_);
  return tokens.size() - follow(key, tokens).unheld.size();
}

size_t IdealCache::add(std::string_view key, std::span<const Token> tokens) {
  const std::scoped_lock lock(mutex_);
  const auto [run, offset, unheld] = follow(key, tokens);
  if (!unheld.empty())
    run->branches[{offset, unheld[0]}] = std::make_unique<Run>(std::vector(unheld.begin(), unheld.end()));
  return unheld.size();
}

IdealCache::Parting IdealCache::follow(std::string_view key, std::span<const Token> tokens) {
  for (Run* run = &roots_[std::string(key)];;) {
    const size_t offset = std::ranges::mismatch(tokens, run->tokens).in1 - tokens.begin();
    tokens = tokens.subspan(offset);
    const auto branch = tokens.empty() ? run->branches.end() : run->branches.find({offset, tokens[0]});
    if (branch == run->branches.end()) return {run, offset, tokens};
    run = branch->second.get();
  }
}

}  // namespace moehub
