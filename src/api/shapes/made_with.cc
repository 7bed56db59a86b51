#include "api/shapes/made_with.h"

#include <algorithm>

#include <xxhash.h>

#include "base/wire.h"

namespace moehub {

MadeWith MadeWith::of(const ModelConfig& model, const Tokenizer& tokenizer) {
  Bytes spelled;
  std::vector<Token> edges;
  for (Token token = 0; token < tokenizer.size(); ++token) {
    const auto named = tokenizer.control_tokens().find(token);
    const bool is_control = named != tokenizer.control_tokens().end();
    wire::encode(is_control ? std::string_view(named->second) : tokenizer.bytes_of(token), spelled);
    if (is_control != (edges.size() % 2 == 1)) edges.push_back(token);
  }
  return {model.name, XXH3_64bits(spelled.data(), spelled.size()), std::move(edges), model.eos_token,
          model.other_end_tokens};
}

bool MadeWith::is_control(Token token) const {
  return (std::ranges::upper_bound(control_edges, token) - control_edges.begin()) % 2 == 1;
}

}  // namespace moehub
