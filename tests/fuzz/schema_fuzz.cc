// Any schema is refused, or gives a grammar that has no dead end and whose every answer or call is JSON. Any
// bytes that decode as a grammar are safe to follow.

#include <random>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "support/grammar_walk.h"
#include "text/answer_parts.h"
#include "text/grammar/answer_grammar.h"
#include "text/jinja/conversions.h"
#include "text/parameter_types.h"
#include "text/utf8.h"

namespace moehub {
namespace {

constexpr uint32_t kLongest = 100;

// Empty if the demands are refused, or the answer goes on for too long.
std::vector<Token> random_answer(const Demands& demands, const AnswerFormat& format,
                                 const Tokenizer& tokenizer, std::mt19937& dice) {
  const Parsed<Bytes> bytes =
      answer_grammar(demands, format, tokenizer, {.eos_token = tokenizer.eos_token()});
  if (!bytes) {
    MOEHUB_CHECK(valid_utf8(bytes.error().message) == bytes.error().message);
    return {};
  }
  std::vector<Token> answer =
      random_walk(Grammar::decode(*bytes, tokenizer.size()).value(), tokenizer, dice, kLongest);
  MOEHUB_CHECK(!answer.empty());
  if (answer.back() == tokenizer.eos_token()) return answer;
  MOEHUB_CHECK(answer.size() == kLongest);
  return {};
}

void check_as_bare_values(const jinja::Value& schema, AnswerFormat format, const Tokenizer& tokenizer,
                          std::mt19937& dice) {
  const jinja::Value tool = jinja::Fields{{"function", jinja::Fields{{"name", "f"}, {"parameters", schema}}}};
  const Demands demands{.tools = {{"f", {"tools", schema}}}, .needs_call = true};
  add_parameter_types({tool}, demands, format);
  const std::vector<Token> answer = random_answer(demands, format, tokenizer, dice);
  if (answer.empty()) return;
  const AnswerText text(&tokenizer, {.eos_token = tokenizer.eos_token()}, {.max_tokens = kLongest});
  const auto read = read_parts(format, text, answer, true);
  MOEHUB_CHECK(read->asks_for_tools());
  for (const AnswerPart& call : read->parts()) MOEHUB_CHECK(nlohmann::json::accept(call.text));
}

void check_schema(std::string_view text) {
  const auto tokenizer = Tokenizer::synthetic();
  std::mt19937 dice(text.size());
  if (auto grammar =
          Grammar::decode({reinterpret_cast<const uint8_t*>(text.data()), text.size()}, tokenizer->size()))
    random_walk(*grammar, *tokenizer, dice, 20);

  const jinja::Value schema = jinja::from_json(text);
  if (!schema.is_defined()) return;
  const std::vector<Token> answer =
      random_answer({.text = Demands::Schema{"schema", schema}}, {}, *tokenizer, dice);
  MOEHUB_CHECK(answer.empty() || nlohmann::json::accept(tokenizer->decode(answer)));
  // Token 0 has no text.
  check_as_bare_values(schema, {.calls = CallSyntax::kPairs, .markers = {{0, "</arg_value>"}}}, *tokenizer,
                       dice);
  check_as_bare_values(schema, {.calls = CallSyntax::kXml}, *tokenizer, dice);
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_schema({data, size});
  return 0;
}
