#include "text/template_messages.h"

#include <algorithm>

#include "text/jinja/conversions.h"
#include "text/jinja/strings.h"
#include "text/rounds.h"

namespace moehub {
namespace {

using jinja::Fields;
using jinja::Value;

// Templates expect an object. A call that was cut short has none, and must not make the next turn fail.
Value function_of(const ToolCall& call, CallSyntax syntax) {
  Value arguments = jinja::from_json(call.arguments);
  if (call.arguments.empty()) arguments = Fields();
  if (!arguments.is<jinja::Dictionary>())
    arguments = has_bare_values(syntax) ? Value(Fields{{"arguments", call.arguments}}) : call.arguments;
  return Fields{{"name", call.name}, {"arguments", arguments}};
}

// Unless told the reasoning, a template takes all before the last closing tag for it.
void keep_quoted_tag(Turn& turn) {
  constexpr std::string_view kOpening = "<think>";
  constexpr std::string_view kClosing = "</think>";
  const std::string_view text = jinja::without_spaces(turn.content, true, false);
  const size_t closing = text.find(kClosing);
  if (turn.details.reasoning || closing == text.npos) return;
  if (!text.starts_with(kOpening)) {
    turn.details.reasoning = "";
  } else if (turn.role == "assistant" && closing != text.rfind(kClosing)) {
    turn.details.reasoning = text.substr(kOpening.size(), closing - kOpening.size());
    turn.content = std::string(text.substr(text.find_first_not_of('\n', closing + kClosing.size())));
  }
}

Value message_of(Turn turn, const ChatFormat& format, bool template_reads_calls) {
  const CallSyntax syntax = format.calls;
  TurnDetails& details = turn.details;
  if (format.has_think_tags) keep_quoted_tag(turn);
  std::vector<Value> calls;
  for (const ToolCall& call : details.calls) {
    const Value function = function_of(call, syntax);
    calls.push_back(template_reads_calls
                        ? Fields{{"id", call.id}, {"type", "function"}, {"function", function}}
                        : function);
  }
  // Granite 3.1's template shows only the content, so the calls go there, as the model writes them.
  if (!calls.empty() && !template_reads_calls)
    turn.content += "<tool_call>" + to_json(std::exchange(calls, {}));
  // Harmony's takes only one text before a call, and shows either as reasoning.
  if (!calls.empty() && syntax == CallSyntax::kHarmony && !turn.content.empty() &&
      !details.reasoning.value_or("").empty())
    *details.reasoning += "\n\n" + std::exchange(turn.content, {});
  Fields message{{"role", turn.role}, {"content", std::move(turn.content)}};
  if (details.name) message.emplace_back("name", *details.name);
  if (details.reasoning) {
    const Value reasoning = std::move(*details.reasoning);
    for (const char* name : kReasoningNames) message.emplace_back(name, reasoning);
  }
  if (!calls.empty()) message.emplace_back("tool_calls", std::move(calls));
  if (turn.role == "tool") message.emplace_back("tool_call_id", details.answered_call);
  return message;
}

void join_system_messages(std::vector<Turn>& turns) {
  const auto rest =
      std::ranges::stable_partition(turns, [](const Turn& turn) { return turn.role == "system"; }).begin();
  if (rest == turns.begin()) return;
  std::for_each(turns.begin() + 1, rest,
                [&](const Turn& turn) { turns[0].content += "\n\n" + turn.content; });
  turns.erase(turns.begin() + 1, rest);
}

}  // namespace

Parsed<Value> template_messages(std::vector<Turn> turns, const ChatFormat& format,
                                bool template_reads_calls) {
  const bool is_harmony = format.calls == CallSyntax::kHarmony;
  // Harmony's template shows a system message only if it is the first.
  if (is_harmony) join_system_messages(turns);
  // It also shows only a turn's first call, and names a result after the latest.
  return with_results_placed(std::move(turns),
                             is_harmony ? ResultPlace::kAfterItsCall : ResultPlace::kInOrderOfCalls)
      .map([&](std::vector<Turn> placed) {
        std::vector<Value> messages;
        messages.reserve(placed.size());
        for (Turn& turn : placed)
          messages.push_back(message_of(std::move(turn), format, template_reads_calls));
        return Value(std::move(messages));
      });
}

}  // namespace moehub
