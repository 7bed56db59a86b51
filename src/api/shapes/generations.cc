#include "api/shapes/generations.h"

#include <algorithm>

#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

Parsed<ParsedBody> parse_rest(const json& body, ChatPrompt prompt, const Served& served, FieldNames names) {
  return parse_generation(body, std::move(prompt.tokens), std::move(prompt.grammar), served.tokenizer,
                          served.limits, names)
      .map([&](ParsedGeneration parsed) {
        return ParsedBody{std::move(parsed), {.format = std::move(prompt.format)}, prompt.tells_date};
      });
}

Parsed<ChatPrompt> encode_input(const json& body, std::vector<Turn> turns, const Served& served) {
  turns = with_items_joined(std::move(turns));
  if (const json* instructions = find_field(body, "instructions")) {
    if (!instructions->is_string()) return refuse_field("instructions", "invalid_type", "must be a string");
    turns.insert(turns.begin(), {"system", *instructions});
  }
  return encode_chat({std::move(turns), "input", served.now_s, served.body_text}, body, served.tokenizer,
                     served.limits);
}

Parsed<ParsedBody> parse_response(const json& body, const Served& served, const Recalled& recalled) {
  const Parsed<std::vector<Turn>> all = conversation_of(body, recalled);
  if (!all) return tl::unexpected(all.error());
  const auto parse_from = [&](size_t first) {
    const auto turns = [&] { return std::vector<Turn>(all->begin() + first, all->end()); };
    Parsed<ParsedBody> parsed = encode_input(body, turns(), served).and_then([&](ChatPrompt prompt) {
      return parse_rest(body, std::move(prompt), served, {"input", "max_output_tokens"});
    });
    if (parsed && served.tokenizer.is_from_checkpoint()) parsed->presentation.turns = turns();
    return parsed;
  };
  const uint32_t answer_room = std::min(served.answer_room, served.limits.context_limit / 2);
  const auto lacks_room = [&](const Parsed<ParsedBody>& parsed) {
    if (!parsed) return parsed.error().code == "context_length_exceeded";
    return !limits_answer(body) && parsed->generation.max_tokens < answer_room;
  };
  Parsed<ParsedBody> whole = parse_from(0);
  if (!truncates(body) || !lacks_room(whole)) return whole;
  // Templates expect a conversation to begin with the user.
  std::vector<size_t> starts;
  for (size_t i = 1; i < all->size(); ++i) {
    if ((*all)[i].role == "user") starts.push_back(i);
  }
  if (starts.empty()) return whole;
  // The last turn stays, even if it leaves less room.
  return parse_from(*std::partition_point(starts.begin(), starts.end() - 1,
                                          [&](size_t first) { return lacks_room(parse_from(first)); }));
}

Parsed<ParsedBody> parse_by_shape(Shape shape, const json& body, const Served& served,
                                  const Recalled& recalled) {
  if (shape == Shape::kResponse) return parse_response(body, served, recalled);
  if (shape == Shape::kChat) {
    return parse_chat_prompt(body, served).and_then([&](ChatPrompt prompt) {
      return parse_rest(body, std::move(prompt), served, {"messages", "max_completion_tokens"});
    });
  }
  return parse_completion(body, served.tokenizer, served.limits, served.body_text)
      .map([](ParsedGeneration parsed) { return ParsedBody{std::move(parsed)}; });
}

}  // namespace

bool truncates(const json& body) { return body.value("truncation", json()) == "auto"; }

Parsed<ChatPrompt> parse_chat_prompt(const json& body, const Served& served) {
  const json* messages = find_field(body, "messages");
  if (messages == nullptr) return refuse_field("messages", "missing_required_parameter", "is required");
  return parse_turns(*messages, "messages", parse_message).and_then([&](std::vector<Turn> turns) {
    return encode_chat({std::move(turns), "messages", served.now_s, served.body_text}, body, served.tokenizer,
                       served.limits);
  });
}

Parsed<ChatPrompt> parse_response_prompt(const json& body, const Served& served, const Recalled& recalled) {
  return conversation_of(body, recalled).and_then([&](std::vector<Turn> turns) {
    return encode_input(body, std::move(turns), served);
  });
}

Parsed<ParsedBody> parse_body(Shape shape, const json& body, const Served& served, const Recalled& recalled) {
  Parsed<ParsedBody> parsed = parse_by_shape(shape, body, served, recalled);
  if (parsed) parsed->presentation.shape = shape;
  return parsed;
}

}  // namespace moehub
