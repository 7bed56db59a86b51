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

// `last` is taken untried if no earlier one fits.
size_t first_that_fits(size_t first, size_t last, const auto& fits) {
  std::vector<size_t> ways(last - first);
  std::iota(ways.begin(), ways.end(), first);
  return first + (std::ranges::partition_point(ways, std::not_fn(fits)) - ways.begin());
}

// Decides which of a conversation's turns a response is given, and which it hands on.
class ResponseFitter {
 public:
  ResponseFitter(const json& body, const Served& served, std::span<const Turn> turns)
      : body_(body), served_(served), ways_(turns, truncates(body)) {}

  Parsed<ParsedBody> fit() const {
    const auto fits = [this](size_t way) { return !lacks_room(parse(way)); };
    // Nothing that was dropped may get a request refused.
    const auto is_served = [this](size_t way) {
      const Parsed<ParsedBody> longer = parse(way);
      return longer && !lacks_room(longer);
    };
    const size_t left = ways_.as_left();
    const size_t shortest = ways_.count() - 1;
    Parsed<ParsedBody> parsed = parse(left);
    const size_t taken = lacks_room(parsed) ? first_that_fits(std::min(left + 1, shortest), shortest, fits)
                                            : first_that_fits(0, left, is_served);
    if (taken != left) parsed = parse(taken);
    if (parsed && ways_.has_later_system_messages()) parsed->presentation.leading_turns = ways_.leading();
    if (parsed && (taken > 0 || left > 0)) hand_on(taken, *parsed);
    return parsed;
  }

 private:
  Parsed<ParsedBody> parse(size_t way) const {
    Parsed<ParsedBody> parsed = encode_input(body_, ways_.at(way), served_).and_then([&](ChatPrompt prompt) {
      FieldNames names{"input", "max_output_tokens"};
      if (prompt.format) names.default_max_tokens = served_.agents_max_tokens;
      return parse_rest(body_, std::move(prompt), served_, names);
    });
    if (parsed && served_.tokenizer.is_from_checkpoint())
      parsed->presentation.turns = as_prompted(ways_.at(way), *parsed);
    return parsed;
  }

  std::vector<Turn> as_prompted(std::vector<Turn> turns, const ParsedBody& parsed) const {
    if (parsed.presentation.last_turn_goes_on)
      trim_as_the_prompt_does(turns.back().content, parsed.generation.prompt, served_.tokenizer);
    return turns;
  }

  bool lacks_room(const Parsed<ParsedBody>& parsed) const {
    if (!parsed) return is_for_length(parsed.error());
    const uint32_t answer_room = std::min(served_.answer_room, served_.limits.context_limit / 2);
    const std::optional<std::vector<Turn>>& saved = parsed->presentation.turns;
    return (!limits_answer(body_) && parsed->generation.max_tokens < answer_room) ||
           (saved && bytes_of(*saved) > kMostBytesAfterTruncation);
  }

  // All that a follow-up could have room for, with no tools, no instructions and the shortest answer.
  void hand_on(size_t taken, ParsedBody& parsed) const {
    json bare = json::object();
    if (const json* variables = find_field(body_, "chat_template_kwargs"))
      bare["chat_template_kwargs"] = *variables;
    const size_t longest = first_that_fits(0, taken, [&](size_t way) {
      std::vector<Turn> turns = ways_.at(way);
      if (bytes_of(turns) > kMostBytesAfterTruncation) return false;
      const Parsed<ChatPrompt> prompt = encode_input(bare, std::move(turns), served_);
      return prompt && prompt->tokens.size() < served_.limits.context_limit;
    });
    std::vector<Turn> turns = ways_.at(longest, taken);
    if (std::ranges::any_of(turns, &Turn::was_truncated) && bytes_of(turns) <= kMostBytesAfterTruncation)
      parsed.presentation.handed_on = as_prompted(std::move(turns), parsed);
  }

  const json& body_;
  const Served& served_;
  const Shortenings ways_;
};

Parsed<ParsedBody> parse_response(const json& body, const Served& served, const Recalled& recalled) {
  return conversation_of(body, recalled, served.tokenizer).and_then([&](const std::vector<Turn>& turns) {
    return ResponseFitter(body, served, turns).fit();
  });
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

Parsed<std::vector<Token>> parse_response_prompt(const json& body, const Served& served,
                                                 const Recalled& recalled) {
  Parsed<std::vector<Turn>> turns = conversation_of(body, recalled, served.tokenizer);
  if (!turns) return tl::unexpected(turns.error());
  if (truncates(body) || std::ranges::any_of(*turns, &Turn::was_truncated)) {
    Parsed<ParsedBody> fitted = ResponseFitter(body, served, *turns).fit();
    if (fitted) return std::move(fitted->generation.prompt);
    if (truncates(body)) return tl::unexpected(fitted.error());
    std::erase_if(*turns, std::mem_fn(&Turn::was_truncated));
  }
  return encode_input(body, std::move(*turns), served).map([](ChatPrompt prompt) {
    return std::move(prompt.tokens);
  });
}

Parsed<ParsedBody> parse_body(Shape shape, const json& body, const Served& served, const Recalled& recalled) {
  Parsed<ParsedBody> parsed = parse_by_shape(shape, body, served, recalled);
  if (parsed) parsed->presentation.shape = shape;
  return parsed;
}

}  // namespace moehub
