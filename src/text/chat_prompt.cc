#include "text/chat_prompt.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

// Empty if the field is not a string.
std::string_view text_of(const json& object, std::string_view field) {
  const json* value = find_field(object, field);
  return value != nullptr && value->is_string() ? value->get_ref<const std::string&>() : std::string_view();
}

Parsed<std::string> parse_content(const json& message, const std::string& field) {
  const json* content = find_field(message, "content");
  if (content == nullptr) return refuse_field(field, "missing_required_parameter", "is required");
  if (content->is_string()) return content->get<std::string>();
  if (!content->is_array()) return refuse_field(field, "invalid_type", "must be a string or a list of parts");
  std::string text;
  for (const json& part : *content) {
    const std::string_view type = text_of(part, "type");
    if (type != "text" && type != "input_text" && type != "output_text") {
      return refuse_field(field, "unsupported_parameter", "may have only text parts");
    }
    if (!part.value("text", json()).is_string()) {
      return refuse_field(field, "invalid_type", "has a part whose `text` is not a string");
    }
    if (&part != &content->front()) text += '\n';
    text += text_of(part, "text");
  }
  return text;
}

Parsed<std::string_view> parse_role(const json& message, const std::string& field) {
  const std::string_view role = text_of(message, "role");
  if (role == "developer") return "system";
  if (role == "system" || role == "user" || role == "assistant") return role;
  return refuse_field(field, "invalid_value", "must be system, developer, user or assistant");
}

}  // namespace

Parsed<std::vector<Token>> encode_chat(const json& messages, std::string_view field,
                                       const Tokenizer& tokenizer, const TokenLimits& limits,
                                       const Preamble& preamble) {
  if (!messages.is_array()) return refuse_field(field, "invalid_type", "must be a list of messages");
  if (messages.empty()) return refuse_field(field, "invalid_value", "must not be empty");
  std::vector<Token> prompt;
  const auto append = [&prompt](const std::vector<Token>& more) {
    prompt.insert(prompt.end(), more.begin(), more.end());
  };
  const auto append_turn = [&](std::string_view role, const std::string& text) {
    return encode_prompt(text, field, tokenizer, limits).map([&](const std::vector<Token>& tokens) {
      append(tokenizer.encode(fmt::format("{}:\n", role)));
      append(tokens);
      prompt.push_back(limits.eos_token);
    });
  };
  Parsed<> turns =
      preamble.instructions != nullptr ? append_turn("system", *preamble.instructions) : Parsed<>();
  append(preamble.earlier_turns);
  for (size_t i = 0; turns && i < messages.size(); ++i) {
    const json& message = messages[i];
    const std::string place = fmt::format("{}[{}]", field, i);
    if (!message.is_object()) return refuse_field(place, "invalid_type", "must be an object");
    if (const json* calls = find_field(message, "tool_calls"); calls != nullptr && !calls->empty()) {
      return refuse_field(place + ".tool_calls", "unsupported_parameter", "is not supported");
    }
    turns = parse_role(message, place + ".role").and_then([&](std::string_view role) {
      return parse_content(message, place + ".content").and_then([&](const std::string& text) {
        return append_turn(role, text);
      });
    });
  }
  if (!turns) return tl::unexpected(turns.error());
  append(tokenizer.encode("assistant:\n"));
  return prompt;
}

}  // namespace moehub
