// Any schema is refused, or gives a grammar that has no dead end and whose every answer is JSON. Any bytes
// that decode as a grammar are safe to follow.

#include <random>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "support/grammar_walk.h"
#include "text/grammar/answer_grammar.h"
#include "text/jinja/conversions.h"
#include "text/utf8.h"

namespace moehub {
namespace {

void check_schema(std::string_view text) {
  const auto tokenizer = Tokenizer::synthetic();
  std::mt19937 dice(text.size());
  if (auto grammar =
          Grammar::decode({reinterpret_cast<const uint8_t*>(text.data()), text.size()}, tokenizer->size()))
    random_walk(*grammar, *tokenizer, dice, 20);

  const jinja::Value schema = jinja::from_json(text);
  if (!schema.is_defined()) return;
  const TokenLimits limits{.eos_token = tokenizer->eos_token()};
  const Parsed<Bytes> bytes =
      answer_grammar({.text = Demands::Schema{"schema", schema}}, {}, *tokenizer, limits);
  if (!bytes) {
    MOEHUB_CHECK(valid_utf8(bytes.error().message) == bytes.error().message);
    return;
  }
  constexpr size_t kLongest = 60;
  const std::vector<Token> answer =
      random_walk(Grammar::decode(*bytes, tokenizer->size()).value(), *tokenizer, dice, kLongest);
  MOEHUB_CHECK(!answer.empty());
  MOEHUB_CHECK(answer.back() == limits.eos_token ? nlohmann::json::accept(tokenizer->decode(answer))
                                                 : answer.size() == kLongest);
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_schema({data, size});
  return 0;
}
