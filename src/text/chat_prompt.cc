#include "text/chat_prompt.h"

#include <algorithm>
#include <set>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "text/chat_template.h"
#include "text/jinja/conversions.h"
#include "text/jinja/strings.h"
#include "text/message_headers.h"
#include "text/parameter_types.h"
#include "text/reasoning_effort.h"
#include "text/response_format.h"
#include "text/template_messages.h"
#include "text/tools.h"

namespace moehub {
namespace {

using jinja::Fields;
using jinja::Value;
using nlohmann::json;
using Pieces = std::vector<ChatTemplate::Piece>;

// What follows the last turn.
enum class Ending : uint8_t { kNewAnswer, kNothing, kTurnGoesOn };

// Added to a turn that goes on, to find where the template has put its end. A template that trims a message
// takes the space.
constexpr std::string_view kGoesOn = "MOEHUB_GOES_ON_FROM_HERE ";

// What a request asks of the template, besides its turns.
struct Asked {
  ChatFormat format;
  Ending ending = Ending::kNewAnswer;
  std::vector<Value> tools;
  std::vector<FormedTool> formed_tools;
  Demands demands;
  Fields variables;
};

Parsed<Ending> parse_ending(const json& body) {
  return parse_flag(body, "continue_final_message").and_then([&](bool goes_on) {
    return parse_flag(body, "add_generation_prompt", !goes_on).and_then([&](bool opens) -> Parsed<Ending> {
      if (goes_on && opens)
        return refuse_field("add_generation_prompt", "invalid_value",
                            "must be false with `continue_final_message`");
      return goes_on ? Ending::kTurnGoesOn : opens ? Ending::kNewAnswer : Ending::kNothing;
    });
  });
}

Parsed<Fields> parse_kwargs(const Value& given, Ending ending, const ChatTemplate* chat) {
  static const std::set<std::string> kOurs{"messages", "bos_token", "eos_token", "pad_token", "unk_token"};
  if (!is_given(given) || chat == nullptr) return Fields();
  if (!given.is<jinja::Dictionary>())
    return refuse_field("chat_template_kwargs", "invalid_type", "must be an object");
  Fields variables = given.as<jinja::Dictionary>()->fields;
  // Templates ask whether a variable is defined.
  std::erase_if(variables, [](const auto& variable) { return variable.second.is_none(); });
  for (const auto& [name, value] : variables) {
    const bool opens = name == "add_generation_prompt";
    const bool goes_on = name == "continue_final_message";
    if (!opens && !goes_on && !kOurs.contains(name) && !chat->has_token_named(name)) continue;
    const bool as_it_is =
        (opens && ending == Ending::kNewAnswer) || (goes_on && ending == Ending::kTurnGoesOn);
    if (are_equal(value, as_it_is)) continue;
    return refuse_field(fmt::format("chat_template_kwargs.{}", name), "unsupported_parameter",
                        "cannot be changed");
  }
  return variables;
}

Parsed<> refuse_tool_turns(const Chat& chat) {
  const auto uses_tools = [](const Turn& turn) { return turn.role == "tool" || !turn.details.calls.empty(); };
  const auto turn = std::ranges::find_if(chat.turns, uses_tools);
  if (turn == chat.turns.end()) return {};
  // A response's turns are not its items.
  const std::string field = chat.field != "messages"
                                ? std::string(chat.field)
                                : fmt::format("messages[{}].{}", turn - chat.turns.begin(),
                                              turn->role == "tool" ? "role" : "tool_calls");
  return refuse_field(field, "unsupported_parameter",
                      "uses tools, and this model's way of calling them is not known");
}

// A template would print nothing of any other.
Parsed<> check_documents(const json& body) {
  const json* documents = find_field(body, "documents");
  const auto has_text = [](const json& document) { return find_field(document, "text") != nullptr; };
  if (documents == nullptr || documents->empty() ||
      (documents->is_array() && std::all_of(documents->begin(), documents->end(), has_text)))
    return {};
  return refuse_field("documents", "invalid_value", "must be a list of objects, each with a `text`");
}

Parsed<Asked> parse_asked(const Chat& chat, const json& body, const Tokenizer& tokenizer,
                          const TokenLimits& limits) {
  static const json kLacking{{"chat_template", json::array()}};
  const ChatTemplate* chat_template = tokenizer.chat_template();
  const Value ordered = in_order(body, chat.body_text);
  Asked asked{ChatFormat::of(tokenizer)};
  const auto pass_on = [&](const char* field) -> Parsed<> {
    const Value value = ordered.field(field);
    if (is_true(value) && (chat_template == nullptr || !chat_template->reads(field)))
      return refuse_field(field, "unsupported_parameter", "is not read by this model's chat template");
    if (is_given(value)) set_in(asked.variables, field, value);
    return {};
  };
  return refuse_any_of(kLacking, body)
      .and_then(
          [&] { return asked.format.calls == CallSyntax::kNone ? refuse_tool_turns(chat) : Parsed<>(); })
      .and_then([&] { return parse_ending(body); })
      .and_then([&](Ending ending) -> Parsed<Fields> {
        // Templates write them after the text, where the prompt is cut.
        if (ending == Ending::kTurnGoesOn && !chat.turns.back().details.calls.empty())
          return refuse_field("continue_final_message", "unsupported_parameter",
                              "needs a last message with no calls");
        asked.ending = ending;
        return parse_kwargs(ordered.field("chat_template_kwargs"), ending, chat_template);
      })
      .and_then([&](Fields kwargs) {
        asked.variables = std::move(kwargs);
        set_in(asked.variables, "add_generation_prompt", asked.ending == Ending::kNewAnswer);
        return pass_on("documents");
      })
      .and_then([&] { return check_documents(body); })
      .and_then([&] { return pass_on("controls"); })
      .and_then([&] { return apply_reasoning_effort(body, tokenizer, asked.format, asked.variables); })
      .and_then([&] { return parse_tools(body, ordered, asked.format.calls, chat.field == "input"); })
      .and_then([&](Tools tools) {
        asked.tools = std::move(tools.shown);
        asked.formed_tools = std::move(tools.formed);
        asked.demands = std::move(tools.demands);
        if (!asked.tools.empty()) set_in(asked.variables, "tools", asked.tools);
        return parse_response_format(ordered);
      })
      .and_then([&](std::optional<Demands::Schema> text) -> Parsed<Asked> {
        if (!asked.tools.empty() && limits.refuses_outdated_ids && runs_past_calls(tokenizer, limits))
          return refuse_field("tools", "unsupported_parameter",
                              "needs <|call|> among this model's end tokens; add it to the checkpoint's, and "
                              "run `moehub import` again");
        asked.demands.text = std::move(text);
        const std::string field = asked.demands.constraining_field();
        if (field.empty() || asked.ending == Ending::kNewAnswer) return std::move(asked);
        return refuse_field(field, "unsupported_parameter",
                            "can constrain only a new answer, not a turn that goes on");
      });
}

Pieces synthetic_pieces(const std::vector<Turn>& turns, Ending ending, Token end_token) {
  Pieces pieces;
  for (const Turn& turn : turns)
    pieces.insert(pieces.end(), {{turn.role + ":\n"}, {turn.content, end_token}});
  if (ending == Ending::kTurnGoesOn) pieces.back().control.reset();
  if (ending == Ending::kNewAnswer) pieces.push_back({"assistant:\n"});
  return pieces;
}

Parsed<> cut_where_turn_goes_on(Pieces& pieces) {
  for (; !pieces.empty(); pieces.pop_back()) {
    const std::string_view text = pieces.back().text;
    const size_t end = text.rfind(kGoesOn.substr(0, kGoesOn.size() - 1));
    if (end == text.npos) continue;
    const bool was_trimmed = !text.substr(end).starts_with(kGoesOn);
    pieces.back() = {std::string(jinja::without_spaces(text.substr(0, end), false, was_trimmed))};
    return {};
  }
  return refuse_field("continue_final_message", "invalid_value",
                      "needs a last message that the template shows");
}

// `tools` if the template fails on them even in the shortest chat.
std::string_view field_at_fault(const Chat& chat, const Asked& asked, const ChatTemplate& chat_template) {
  Fields variables = asked.variables;
  set_in(variables, "messages", std::vector<Value>{Fields{{"role", "user"}, {"content", "Hello"}}});
  if (asked.tools.empty() || chat_template.render(variables, chat.now_s)) return chat.field;
  set_in(variables, "tools", nullptr);
  return chat_template.render(variables, chat.now_s) ? "tools" : chat.field;
}

Parsed<ChatTemplate::Rendered> render(const Chat& chat, const Asked& asked, const Tokenizer& tokenizer,
                                      const TokenLimits& limits) {
  if (!tokenizer.is_from_checkpoint())
    return ChatTemplate::Rendered{synthetic_pieces(chat.turns, asked.ending, limits.eos_token)};
  const ChatTemplate* chat_template = tokenizer.chat_template();
  if (chat_template == nullptr) {
    return refuse_field(chat.field, "unsupported_parameter",
                        "needs a chat template, and this model has none; use /v1/completions");
  }
  std::vector<Turn> turns = chat.turns;
  const bool goes_on = asked.ending == Ending::kTurnGoesOn;
  if (goes_on) turns.back().content += kGoesOn;
  return template_messages(std::move(turns), asked.format, chat_template->reads("tool_calls"))
      .and_then([&](const Value& messages) {
        Fields variables = asked.variables;
        set_in(variables, "messages", messages);
        return chat_template->render(std::move(variables), chat.now_s).map_error([&](const Error& error) {
          return refuse_field(field_at_fault(chat, asked, *chat_template), "invalid_value",
                              "does not suit the model's chat template, which " + error.message)
              .value();
        });
      })
      .and_then([&](ChatTemplate::Rendered rendered) {
        return (goes_on ? cut_where_turn_goes_on(rendered.pieces) : Parsed<>()).map([&] {
          return std::move(rendered);
        });
      });
}

Parsed<std::vector<Token>> encode(const Pieces& pieces, std::string_view field, const Tokenizer& tokenizer,
                                  const TokenLimits& limits) {
  std::vector<Token> prompt;
  for (const auto& [text, control] : pieces) {
    const Parsed<std::vector<Token>> tokens = encode_prompt(text, field, tokenizer, limits);
    if (!tokens) return tokens;
    prompt.insert(prompt.end(), tokens->begin(), tokens->end());
    if (control) prompt.push_back(*control);
  }
  return prompt;
}

Parsed<> refuse_outdated_chat(const Chat& chat, const Asked& asked, std::span<const Token> ids,
                              const Tokenizer& tokenizer, const TokenLimits& limits) {
  const Tokenizer* newest = tokenizer.by_newest_rules();
  if (newest == nullptr || !limits.refuses_outdated_ids) return {};
  if (newest->chat_template() != nullptr) {
    return render(chat, asked, *newest, limits)
        .and_then([&](const auto& rendered) { return encode(rendered.pieces, chat.field, *newest, limits); })
        .and_then([&](const auto& newest_ids) {
          return refuse_outdated_ids(ids, newest_ids, chat.field, *newest);
        });
  }
  // The newest rules refuse this template, so they can judge only what it is given.
  std::string given = to_json(asked.variables);
  for (const Turn& turn : chat.turns) {
    const TurnDetails& details = turn.details;
    given +=
        details.name.value_or("") + details.reasoning.value_or("") + turn.content + details.answered_call;
    for (const ToolCall& call : details.calls) {
      const Value unescaped = jinja::from_json(call.arguments);
      given += call.id + call.name + call.arguments + jinja::printed(unescaped);
    }
  }
  return refuse_outdated_text(given, tokenizer.encode(given), chat.field, tokenizer, limits);
}

AnswerFormat::Start start_of_answer(const Chat& chat, Ending ending, const Pieces& pieces,
                                    const AnswerFormat& format) {
  using enum AnswerFormat::Start;
  if (ending == Ending::kTurnGoesOn) {
    const std::string_view text = jinja::without_spaces(chat.turns.back().content, true, false);
    return format.has_think_tags && text.starts_with("<think>") && text.find("</think>") == text.npos
               ? kInReasoning
               : kInText;
  }
  // Some templates open the reasoning themselves.
  std::string_view last = jinja::without_spaces(pieces.back().text, false, true);
  for (const auto& [token, name] : format.markers) {
    if (last.empty() && pieces.size() > 1 && pieces.end()[-2].control == token) last = name;
  }
  return format.has_think_tags && last.ends_with("<think>") ? kInReasoning : kFresh;
}

std::optional<AnswerFormat> format_of_answer(const Chat& chat, const Asked& asked, const Pieces& pieces,
                                             const Tokenizer& tokenizer) {
  AnswerFormat format{.has_think_tags = asked.format.has_think_tags,
                      .shows_one_call = !asked.demands.allows_several_calls,
                      .text_is_json = asked.demands.text || asked.demands.needs_call,
                      .keeps_strays = true,
                      .slips = AnswerFormat::Slips::kSealed,
                      .formed_tools = asked.formed_tools,
                      .has_grammar = !asked.demands.constraining_field().empty()};
  // With no tools on offer, what looks like a call is text. Harmony's markers are no text.
  if (!asked.tools.empty() || asked.format.calls == CallSyntax::kHarmony) format.calls = asked.format.calls;
  if (format.calls == CallSyntax::kNone && !format.has_think_tags) return {};
  format.markers = markers_of(format.calls, format.has_think_tags, tokenizer);
  format.start = start_of_answer(chat, asked.ending, pieces, format);
  if (has_bare_values(format.calls)) add_parameter_types(asked.tools, asked.demands, format);
  return format;
}

}  // namespace

Parsed<ChatPrompt> encode_chat(const Chat& chat, const json& body, const Tokenizer& tokenizer,
                               const TokenLimits& limits) {
  const Parsed<Asked> asked = parse_asked(chat, body, tokenizer, limits);
  if (!asked) return tl::unexpected(asked.error());
  const Parsed<ChatTemplate::Rendered> rendered = render(chat, *asked, tokenizer, limits);
  if (!rendered) return tl::unexpected(rendered.error());
  Parsed<std::vector<Token>> tokens = encode(rendered->pieces, chat.field, tokenizer, limits);
  if (!tokens) return tl::unexpected(tokens.error());
  std::optional<AnswerFormat> format = format_of_answer(chat, *asked, rendered->pieces, tokenizer);
  return refuse_outdated_chat(chat, *asked, *tokens, tokenizer, limits)
      .and_then([&]() -> Parsed<Bytes> {
        // No answer can follow it.
        if (tokens->size() > limits.context_limit) return Bytes();
        return answer_grammar(asked->demands, format.value_or(AnswerFormat()), tokenizer, limits,
                              chat.grammars);
      })
      .map([&](Bytes grammar) {
        AnswerRules rules{std::move(grammar), format ? framing_of(*format) : std::nullopt};
        return ChatPrompt{std::move(*tokens), rendered->tells_date, std::move(format), std::move(rules),
                          asked->ending == Ending::kTurnGoesOn};
      });
}

std::string_view text_between_parts(const Tokenizer& tokenizer) {
  return tokenizer.chat_template() != nullptr ? tokenizer.chat_template()->between_parts() : "\n";
}

bool is_for_length(const RequestError& error) {
  return error.code == "context_length_exceeded" ||
         (error.field != "tools" && error.message.find(jinja::Budget::kTooManySteps) != std::string::npos);
}

std::vector<Turn> synthetic_turns_in(std::span<const Token> prompt, bool last_turn_goes_on,
                                     const Tokenizer& tokenizer) {
  std::vector<Turn> turns;
  for (auto start = prompt.begin(); start != prompt.end();) {
    const auto end = std::find(start, prompt.end(), tokenizer.eos_token());
    const std::string text = tokenizer.decode({start, end});
    if (end == prompt.end() && text == "assistant:\n" && !last_turn_goes_on) break;
    const std::string role = text.substr(0, text.find(":\n"));
    const bool known = role != text && (role == "system" || role == "user" || role == "assistant");
    turns.push_back(known ? Turn{role, text.substr(role.size() + 2)} : Turn{"user", text});
    start = end == prompt.end() ? end : end + 1;
  }
  return turns;
}

}  // namespace moehub
