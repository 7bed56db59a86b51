#include "engine/hub/prefix_keys.h"

#include <openssl/sha.h>

namespace moehub {
namespace {

constexpr size_t kMostRecentKeys = 8192;

// So that no salt can be spelt like a key and a block.
enum class Hashed : uint8_t { kScope, kBlock };

PrefixKey key_of(Hashed kind, const auto&... values) {
  Bytes input;
  wire::encode(kind, input);
  (wire::encode(values, input), ...);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(input.data(), input.size(), digest.data());
  PrefixKey key;
  std::copy_n(digest.begin(), key.size(), key.begin());
  return key;
}

}  // namespace

PrefixKey first_prefix_key(OwnerId owner, std::string_view cache_salt) {
  return key_of(Hashed::kScope, owner, cache_salt);
}

void extend_prefix_keys(const PrefixKey& first, std::span<const Token> tokens, std::vector<PrefixKey>& keys) {
  while ((keys.size() + 1) * kPrefixBlock <= tokens.size()) {
    keys.push_back(key_of(Hashed::kBlock, keys.empty() ? first : keys.back(),
                          tokens.subspan(keys.size() * kPrefixBlock, kPrefixBlock)));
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
