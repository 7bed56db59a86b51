#include "api/shapes/generations.h"

#include <algorithm>
#include <numeric>

#include <nlohmann/json.hpp>

#include "api/shapes/truncation.h"
#include "text/jinja/strings.h"
#include "text/request_check.h"

namespace moehub {
namespace {

using nlohmann::json;

// Templates drop earlier turns' reasoning, so the context does not bound what is saved of them. The rest is
// left for the prompt's ids, and for the answer, which a follow-up adds.
constexpr size_t kMostBytesAfterTruncation = kMaxRequestBytes / 2;

Parsed<ParsedBody> parse_rest(const json& body, ChatPrompt prompt, const Served& served, FieldNames names) {
  return parse_generation(body, std::move(prompt.tokens), std::move(prompt.rules), served.tokenizer,
                          served.limits, names)
      .map([&](ParsedGeneration parsed) {
        return ParsedBody{std::move(parsed),
                          {.format = std::move(prompt.format), .last_turn_goes_on = prompt.last_turn_goes_on},
                          prompt.tells_date};
      });
}

Parsed<ChatPrompt> encode_input(const json& body, std::vector<Turn> turns, const Served& served) {
  turns = with_items_joined(std::move(turns));
  if (const json* instructions = find_field(body, "instructions")) {
    if (!instructions->is_string()) return refuse_field("instructions", "invalid_type", "must be a string");
    turns.insert(turns.begin(), {"system", *instructions});
  }
  return encode_chat({std::move(turns), "input", served.now_s, served.body_text, served.grammars.get()}, body,
                     served.tokenizer, served.limits);
}

size_t bytes_of(const std::vector<Turn>& turns) {
  return std::transform_reduce(turns.begin(), turns.end(), size_t{0}, std::plus(), std::mem_fn(&Turn::bytes));
}

// A template may trim the turn that goes on, and the answer then brings its own space.
void trim_as_the_prompt_does(std::string& text, std::span<const Token> prompt, const Tokenizer& tokenizer) {
  constexpr size_t kMostTokensOfACharacter = 4;
  const std::string end = tokenizer.decode(prompt.last(std::min(prompt.size(), kMostTokensOfACharacter)));
  if (jinja::without_spaces(end, false, true) == end)
    text.resize(jinja::without_spaces(text, false, true).size());
}

Parsed<ParsedBody> parse_response(const json& body, const Served& served, const Recalled& recalled) {
  const Parsed<std::vector<Turn>> all = conversation_of(body, recalled, served.tokenizer);
  if (!all) return tl::unexpected(all.error());
  const Truncations truncations(*all);
  const auto parse = [&](size_t truncation) {
    Parsed<ParsedBody> parsed =
        encode_input(body, truncations.at(truncation), served).and_then([&](ChatPrompt prompt) {
          return parse_rest(body, std::move(prompt), served, {"input", "max_output_tokens"});
        });
    if (!parsed || !served.tokenizer.is_from_checkpoint()) return parsed;
    std::vector<Turn>& saved = parsed->presentation.turns.emplace(truncations.at(truncation));
    if (parsed->presentation.last_turn_goes_on)
      trim_as_the_prompt_does(saved.back().content, parsed->generation.prompt, served.tokenizer);
    return parsed;
  };
  const uint32_t answer_room = std::min(served.answer_room, served.limits.context_limit / 2);
  const auto lacks_room = [&](const Parsed<ParsedBody>& parsed) {
    if (!parsed) return is_for_length(parsed.error());
    const std::optional<std::vector<Turn>>& saved = parsed->presentation.turns;
    return (!limits_answer(body) && parsed->generation.max_tokens < answer_room) ||
           (saved && bytes_of(*saved) > kMostBytesAfterTruncation);
  };
  Parsed<ParsedBody> whole = parse(0);
  if (!truncates(body) || truncations.count() == 1 || !lacks_room(whole)) return whole;
  std::vector<size_t> shorter(truncations.count() - 1);
  std::iota(shorter.begin(), shorter.end(), 1);
  // The shortest is taken even if it leaves less room.
  return parse(*std::partition_point(shorter.begin(), shorter.end() - 1,
                                     [&](size_t each) { return lacks_room(parse(each)); }));
}

Parsed<ParsedBody> parse_by_shape(Shape shape, const json& body, const Served& served,
                                  const Recalled& recalled) {
  if (shape == Shape::kResponse) return parse_response(body, served, recalled);
  if (shape == Shape::kChat) {
    return parse_chat_prompt(body, served).and_then([&](ChatPrompt prompt) {
      return parse_rest(body, std::move(prompt), served, {"messages", "max_completion_tokens"});
    });
  }
  return parse_completion(body, served.tokenizer, served.limits, served.body_text, served.grammars.get())
      .map([](ParsedGeneration parsed) { return ParsedBody{std::move(parsed)}; });
}

}  // namespace

bool truncates(const json& body) { return body.value("truncation", json()) == "auto"; }

Parsed<ChatPrompt> parse_chat_prompt(const json& body, const Served& served) {
  const json* messages = find_field(body, "messages");
  if (messages == nullptr) return refuse_field("messages", "missing_required_parameter", "is required");
  return parse_messages(*messages, text_between_parts(served.tokenizer))
      .and_then([&](std::vector<Turn> turns) {
        return encode_chat(
            {std::move(turns), "messages", served.now_s, served.body_text, served.grammars.get()}, body,
            served.tokenizer, served.limits);
      });
}

Parsed<ChatPrompt> parse_response_prompt(const json& body, const Served& served, const Recalled& recalled) {
  return conversation_of(body, recalled, served.tokenizer).and_then([&](std::vector<Turn> turns) {
    return encode_input(body, std::move(turns), served);
  });
}

Parsed<ParsedBody> parse_body(Shape shape, const json& body, const Served& served, const Recalled& recalled) {
  Parsed<ParsedBody> parsed = parse_by_shape(shape, body, served, recalled);
  if (parsed) parsed->presentation.shape = shape;
  return parsed;
}

}  // namespace moehub
