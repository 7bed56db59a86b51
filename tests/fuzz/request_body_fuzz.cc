// Any request body is refused, or gives a Generation that is safe to save and to run.

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "model/presets.h"
#include "text/answer_text.h"
#include "text/request_parsing.h"

namespace moehub {
namespace {

// Dumping throws on a string that is not valid UTF-8.
void check_utf8(const std::string& text) { MOEHUB_CHECK(!nlohmann::json(text).dump().empty()); }

void check_body(std::string_view text) {
  static const ModelConfig config = *find_preset("tiny");
  const auto tokenizer = Tokenizer::synthetic();
  const auto body = parse_request_body(text);
  if (!body) return check_utf8(body.error().message);
  const auto request = parse_completion(*body, *tokenizer, config, text);
  if (!request) return check_utf8(request.error().message);

  const Generation& generation = request->generation;
  MOEHUB_CHECK(!generation.prompt.empty() && generation.max_tokens > 0);
  MOEHUB_CHECK(generation.prompt.size() + generation.max_tokens <= config.context_limit);
  MOEHUB_CHECK(generation.sampling.top_p > 0 && generation.sampling.top_p <= Sampling::kOne);
  if (body->at("prompt").is_string())
    MOEHUB_CHECK(body->at("prompt") == tokenizer->decode(generation.prompt));

  // The prompt stands in for an answer, to meet the stop strings.
  AnswerText answer(tokenizer.get(), config, generation);
  for (const Token token : generation.prompt) {
    const TextPiece piece = answer.push(token);
    check_utf8(piece.text);
    if (piece.finish != Finish::kNone) break;
  }
  check_utf8(answer.flush());
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_body({data, size});
  return 0;
}
