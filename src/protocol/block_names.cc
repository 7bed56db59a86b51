#include "protocol/block_names.h"

#include <cstring>

#include <openssl/sha.h>

#include "base/answer_layout.h"
#include "kernels/layouts.h"

namespace moehub {
namespace {

// So that none can be spelt like another. Chains that began with 0 or 1 may have rows that no parity ever
// covered, and must not be found again.
enum class Hashed : uint8_t { kBlock = 2, kOwner, kTeam };

BlockName name_of(Hashed kind, const auto&... values) {
  Bytes input;
  wire::encode(kind, input);
  (wire::encode(values, input), ...);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(input.data(), input.size(), digest.data());
  BlockName name;
  std::memcpy(name.data(), digest.data(), sizeof name);
  return name;
}

}  // namespace

BlockName name_of_block(const BlockName& before, std::span<const Token> tokens) {
  return name_of(Hashed::kBlock, before, tokens);
}

std::vector<BlockName> in_era(std::vector<BlockName> names, uint64_t era) {
  for (BlockName& name : names) name = in_era(name, era);
  return names;
}

BlockNames::BlockNames(uint64_t model_fingerprint, const SharingScope& scope, uint64_t era)
    : last_(scope.team.empty() ? name_of(Hashed::kOwner, model_fingerprint, scope.owner, scope.cache_salt)
                               : name_of(Hashed::kTeam, model_fingerprint, scope.team, scope.cache_salt)),
      era_(era) {}

void BlockNames::extend(std::span<const Token> tokens) {
  while ((names_.size() + 1) * kBlockRows <= tokens.size()) {
    last_ = name_of_block(last_, tokens.subspan(names_.size() * kBlockRows, kBlockRows));
    names_.push_back(in_era(last_, era_));
  }
}

std::vector<BlockName> reusable_blocks(uint64_t model_fingerprint, const SharingScope& scope,
                                       const Generation& generation, std::span<const Token> saved) {
  const AnswerLayout layout(generation);
  std::vector<Token> tokens = generation.prompt;
  std::ranges::copy(layout.answer_in(saved), std::back_inserter(tokens));
  // The row that gives the next token or score is always computed.
  tokens.resize(std::max(layout.position_after(saved.size()), 1U) - 1);
  BlockNames names(model_fingerprint, scope);
  names.extend(tokens);
  return names.all();
}

}  // namespace moehub
