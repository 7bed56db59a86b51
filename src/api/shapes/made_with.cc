#include "api/shapes/made_with.h"

#include <xxhash.h>

#include "base/wire.h"

namespace moehub {

MadeWith MadeWith::of(const ModelConfig& model, const Tokenizer& tokenizer) {
  Bytes spelled;
  for (Token token = 0; token < tokenizer.size(); ++token) wire::encode(tokenizer.bytes_of(token), spelled);
  for (const auto& [token, name] : tokenizer.control_tokens()) {
    wire::encode(token, spelled);
    wire::encode(name, spelled);
  }
  return {model.name, XXH3_64bits(spelled.data(), spelled.size()), model.eos_token, model.other_end_tokens};
}

}  // namespace moehub
