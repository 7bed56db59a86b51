#include "engine/hub/prefix_keys.h"

#include <openssl/sha.h>

namespace moehub {
namespace {

constexpr size_t kMostRecentKeys = 8192;

}  // namespace

void extend_prefix_keys(OwnerId owner, std::span<const Token> tokens, std::vector<PrefixKey>& keys) {
  Bytes input;
  while ((keys.size() + 1) * kPrefixBlock <= tokens.size()) {
    input.clear();
    wire::encode(owner, input);
    if (!keys.empty()) wire::encode(keys.back(), input);
    wire::encode(tokens.subspan(keys.size() * kPrefixBlock, kPrefixBlock), input);
    std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
    SHA256(input.data(), input.size(), digest.data());
    std::copy_n(digest.begin(), sizeof(PrefixKey), keys.emplace_back().begin());
  }
}

uint32_t RecentPrefixes::longest_repeated(const std::vector<PrefixKey>& keys) {
  uint32_t length = 0;
  for (uint32_t block = 0; block < keys.size(); ++block) {
    if (keys_.insert(keys[block]).second) {
      by_age_.push_back(keys[block]);
    } else {
      length = (block + 1) * kPrefixBlock;
    }
  }
  for (; by_age_.size() > kMostRecentKeys; by_age_.pop_front()) keys_.erase(by_age_.front());
  return length;
}

}  // namespace moehub
