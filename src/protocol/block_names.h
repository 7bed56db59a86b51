#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/request.h"
#include "protocol/blocks.h"

namespace moehub {

// Who may share a block: the keys of one team, or else one key, and of those only requests with one salt.
struct SharingScope {
  OwnerId owner = 0;
  std::string_view team;
  std::string_view cache_salt;
};

// `before` is the name of the block before, or that of the scope.
BlockName name_of_block(const BlockName& before, std::span<const Token> tokens);

// What runners call a block in a CacheEra. Other groups know only its name in era 0.
inline BlockName in_era(const BlockName& name, uint64_t era) { return {name[0] ^ era, name[1]}; }
std::vector<BlockName> in_era(std::vector<BlockName> names, uint64_t era);

// The names of a stream's whole blocks. Each is a cryptographic hash of the one before, so no prompt or salt
// can be made to match the rows of another scope.
class BlockNames {
 public:
  BlockNames() = default;
  BlockNames(uint64_t model_fingerprint, const SharingScope& scope, uint64_t era = 0);

  // `tokens` begin with all that it was given before.
  void extend(std::span<const Token> tokens);
  const std::vector<BlockName>& all() const { return names_; }
  // What the next block's name is made from.
  const BlockName& last() const { return last_; }
  uint64_t era() const { return era_; }

 private:
  BlockName last_{};
  uint64_t era_ = 0;
  std::vector<BlockName> names_;
};

// The blocks after which a stream with these `saved` words could start.
std::vector<BlockName> reusable_blocks(uint64_t model_fingerprint, const SharingScope& scope,
                                       const Generation& generation, std::span<const Token> saved = {});

}  // namespace moehub
