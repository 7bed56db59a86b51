#include "text/chat_prompt.h"

#include <set>

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "text/chat_template.h"
#include "text/jinja/conversions.h"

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

using Pieces = std::vector<ChatTemplate::Piece>;

Pieces synthetic_pieces(const std::vector<Turn>& turns, Token end_token) {
  Pieces pieces;
  for (const Turn& turn : turns)
    pieces.insert(pieces.end(), {{turn.role + ":\n"}, {turn.content, end_token}});
  pieces.push_back({"assistant:\n"});
  return pieces;
}

Parsed<Pieces> template_pieces(const Chat& chat, const json& body, const ChatTemplate* chat_template) {
  if (chat_template == nullptr) {
    return refuse_field(chat.field, "unsupported_parameter",
                        "needs a chat template, and this model has none; use /v1/completions");
  }
  const json* given = find_field(body, "chat_template_kwargs");
  json variables = given != nullptr ? *given : json::object();
  if (!variables.is_object())
    return refuse_field("chat_template_kwargs", "invalid_type", "must be an object");
  static const std::set<std::string> kOurs{
      "messages", "add_generation_prompt", "continue_final_message", "bos_token", "eos_token", "pad_token",
      "unk_token"};
  for (const auto& item : variables.items()) {
    const std::string& name = item.key();
    if (!kOurs.contains(name) && !chat_template->has_token_named(name)) continue;
    if (item.value().is_null() || item.value() == (name == "add_generation_prompt")) continue;
    return refuse_field(fmt::format("chat_template_kwargs.{}", name), "unsupported_parameter",
                        "cannot be changed");
  }
  if (const json* documents = find_field(body, "documents")) variables["documents"] = *documents;
  json& messages = variables["messages"] = json::array();
  for (const Turn& turn : chat.turns) {
    json message{{"role", turn.role}, {"content", turn.content}};
    for (const char* detail : kMessageDetails) {
      const json* value =
          chat.messages != nullptr ? find_field(chat.messages->at(messages.size()), detail) : nullptr;
      if (value != nullptr) message[detail] = *value;
    }
    messages.push_back(std::move(message));
  }
  auto pieces =
      chat_template->render(jinja::from_json(variables.dump()).as<jinja::Dictionary>()->fields, chat.now_s);
  if (pieces) return std::move(pieces->pieces);
  return refuse_field(chat.field, "invalid_value",
                      "does not suit the model's chat template, which " + pieces.error().message);
}

// All that a template could show of the request, for when it cannot be asked.
Pieces everything_given(const Chat& chat, const json& body) {
  Pieces pieces;
  const auto add = [&](const json& object, const char* field) {
    if (const json* value = find_field(object, field)) pieces.push_back({value->dump()});
  };
  for (size_t turn = 0; turn < chat.turns.size(); ++turn) {
    pieces.push_back({chat.turns[turn].content});
    if (chat.messages == nullptr) continue;
    for (const char* detail : kMessageDetails) add(chat.messages->at(turn), detail);
  }
  add(body, "chat_template_kwargs");
  add(body, "documents");
  return pieces;
}

// An older folder must keep its ids, so there a user's text could end a turn and forge another. The newest
// rules tell the template's own control tokens from the rest of its text.
Parsed<> refuse_forged_control_tokens(const Chat& chat, const json& body, const Tokenizer& tokenizer,
                                      const TokenLimits& limits) {
  const auto& newest = tokenizer.newest_rules();
  if (!newest) return {};
  // The model's own such tokens are shown as text, and must be able to come back in a later turn.
  Chat checked = chat;
  json messages = chat.messages != nullptr ? *chat.messages : json();
  if (chat.messages != nullptr) checked.messages = &messages;
  const auto spare = [&](std::string& own) {
    for (const auto& [token, text] : newest->control_tokens) boost::replace_all(own, text, "x");
  };
  for (size_t turn = 0; turn < checked.turns.size(); ++turn) {
    if (checked.turns[turn].role != "assistant") continue;
    spare(checked.turns[turn].content);
    if (chat.messages == nullptr) continue;
    for (json& detail : messages.at(turn)) {
      if (detail.is_string()) spare(detail.get_ref<std::string&>());
    }
  }
  const Parsed<Pieces> pieces = newest->chat_template
                                    ? template_pieces(checked, body, newest->chat_template.get())
                                    : everything_given(checked, body);
  if (!pieces) return tl::unexpected(pieces.error());
  for (const ChatTemplate::Piece& piece : *pieces) {
    const Parsed<std::vector<Token>> tokens = encode_prompt(piece.text, chat.field, tokenizer, limits);
    if (!tokens) return tl::unexpected(tokens.error());
    for (const Token token : *tokens) {
      const auto control = newest->control_tokens.find(token);
      if (control == newest->control_tokens.end()) continue;
      return refuse_field(
          chat.field, "invalid_value",
          fmt::format("contains {}, which this model would take for a control token until it is "
                      "imported again",
                      control->second));
    }
  }
  return {};
}

}  // namespace

Parsed<std::vector<Turn>> parse_turns(const json& messages, std::string_view field) {
  if (!messages.is_array()) return refuse_field(field, "invalid_type", "must be a list of messages");
  if (messages.empty()) return refuse_field(field, "invalid_value", "must not be empty");
  std::vector<Turn> turns;
  for (const json& message : messages) {
    const std::string place = fmt::format("{}[{}]", field, turns.size());
    if (!message.is_object()) return refuse_field(place, "invalid_type", "must be an object");
    for (const char* call : {"tool_calls", "function_call"}) {
      if (const json* given = find_field(message, call); given != nullptr && !given->empty())
        return refuse_field(fmt::format("{}.{}", place, call), "unsupported_parameter", "is not supported");
    }
    const Parsed<std::string_view> role = parse_role(message, place + ".role");
    if (!role) return tl::unexpected(role.error());
    Parsed<std::string> content = parse_content(message, place + ".content");
    if (!content) return tl::unexpected(content.error());
    turns.push_back({std::string(*role), std::move(*content)});
  }
  return turns;
}

Parsed<> refuse_details_in(const json& body, const std::vector<Turn>& turns, const Tokenizer& tokenizer) {
  const json& input = body.at("input");
  if (tokenizer.chat_template() == nullptr || !input.is_array()) return {};
  json details(turns.size(), json::object());
  // Truncation may have dropped the first of them.
  const size_t kept = turns.size() - (find_field(body, "instructions") != nullptr ? 1 : 0);
  std::string first;
  for (size_t i = input.size() - std::min(input.size(), kept); i < input.size(); ++i) {
    for (const char* detail : kMessageDetails) {
      const json* value = find_field(input[i], detail);
      if (value == nullptr) continue;
      details[turns.size() + i - input.size()][detail] = *value;
      if (first.empty()) first = fmt::format("input[{}].{}", i, detail);
    }
  }
  const auto prompt_with = [&](const json* messages) {
    return template_pieces({turns, "input", 0, messages}, body, tokenizer.chat_template()).value_or(Pieces{});
  };
  if (first.empty() || prompt_with(&details) == prompt_with(nullptr)) return {};
  return refuse_field(first, "unsupported_parameter", "is only for /v1/chat/completions");
}

std::vector<Turn> synthetic_turns_in(std::span<const Token> prompt, const Tokenizer& tokenizer) {
  std::vector<Turn> turns;
  for (auto start = prompt.begin(); start != prompt.end();) {
    const auto end = std::find(start, prompt.end(), tokenizer.eos_token());
    const std::string text = tokenizer.decode({start, end});
    if (end == prompt.end() && text == "assistant:\n") break;
    const std::string role = text.substr(0, text.find(":\n"));
    const bool known = role != text && (role == "system" || role == "user" || role == "assistant");
    turns.push_back(known ? Turn{role, text.substr(role.size() + 2)} : Turn{"user", text});
    start = end == prompt.end() ? end : end + 1;
  }
  return turns;
}

Parsed<std::vector<Token>> encode_chat(const Chat& chat, const json& body, const Tokenizer& tokenizer,
                                       const TokenLimits& limits) {
  if (const Parsed<> genuine = refuse_forged_control_tokens(chat, body, tokenizer, limits); !genuine)
    return tl::unexpected(genuine.error());
  const Parsed<Pieces> pieces = tokenizer.is_from_checkpoint()
                                    ? template_pieces(chat, body, tokenizer.chat_template())
                                    : synthetic_pieces(chat.turns, limits.eos_token);
  if (!pieces) return tl::unexpected(pieces.error());
  std::vector<Token> prompt;
  for (const auto& [text, control] : *pieces) {
    const Parsed<std::vector<Token>> tokens = encode_prompt(text, chat.field, tokenizer, limits);
    if (!tokens) return tl::unexpected(tokens.error());
    prompt.insert(prompt.end(), tokens->begin(), tokens->end());
    if (control) prompt.push_back(*control);
  }
  return prompt;
}

}  // namespace moehub
