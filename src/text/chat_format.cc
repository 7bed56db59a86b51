#include "text/chat_format.h"

#include <algorithm>

#include "text/chat_template.h"
#include "text/tokenizer.h"

namespace moehub {
namespace {

std::vector<std::string_view> marker_names(CallSyntax calls) {
  switch (calls) {
    case CallSyntax::kList:
      return {"<|tool_call|>", "<tool_call>"};
    case CallSyntax::kTagged:
    case CallSyntax::kXml:
      return {"<tool_call>", "</tool_call>"};
    case CallSyntax::kPairs:
      return {"<tool_call>", "</tool_call>", "<arg_key>", "</arg_key>", "<arg_value>", "</arg_value>"};
    case CallSyntax::kHarmony:
      return {"<|start|>", "<|channel|>", "<|constrain|>", "<|message|>",
              "<|end|>",   "<|call|>",    "<|return|>"};
    default:
      return {};
  }
}

CallSyntax call_syntax_of(const ChatTemplate& chat, const Tokenizer& tokenizer) {
  const auto writes_control = [&](std::string_view name) {
    return chat.writes(name) && std::ranges::any_of(tokenizer.control_tokens(),
                                                    [&](const auto& each) { return each.second == name; });
  };
  if (writes_control("<|channel|>") && writes_control("<|message|>")) return CallSyntax::kHarmony;
  if (!chat.reads("tools")) return CallSyntax::kNone;
  if (chat.writes("<|tool_call|>")) return CallSyntax::kList;
  if (!chat.writes("<tool_call>")) return CallSyntax::kNone;
  if (chat.writes("<arg_key>")) return CallSyntax::kPairs;
  if (chat.writes("<function=") && chat.writes("<parameter=")) return CallSyntax::kXml;
  return chat.writes("\"arguments\"") ? CallSyntax::kTagged : CallSyntax::kNone;
}

}  // namespace

ChatFormat ChatFormat::of(const Tokenizer& tokenizer) {
  const ChatTemplate* chat = tokenizer.chat_template();
  if (chat == nullptr) return {};
  ChatFormat format{call_syntax_of(*chat, tokenizer), chat->writes("<think>") || chat->writes("</think>")};
  format.reasons =
      format.has_think_tags || format.calls == CallSyntax::kHarmony || chat->reads("enable_thinking");
  return format;
}

bool runs_past_calls(const Tokenizer& tokenizer, const TokenLimits& limits) {
  return std::ranges::any_of(
      markers_of(ChatFormat::of(tokenizer).calls, false, tokenizer),
      [&](const auto& marker) { return marker.name == "<|call|>" && !limits.ends_answer(marker.token); });
}

ToolForm AnswerFormat::form_of(std::string_view tool) const {
  const auto found = std::ranges::find(formed_tools, tool, &FormedTool::shown_name);
  return found == formed_tools.end() ? ToolForm() : found->form;
}

const AnswerFormat::TextParameter* AnswerFormat::find_text_parameter(std::string_view tool,
                                                                     std::string_view name) const {
  const TextParameter* last = nullptr;
  for (const TextParameter& parameter : text_parameters) {
    if (parameter.name == name && parameter.tool == tool) last = &parameter;
  }
  return last;
}

const AnswerFormat::TypedParameter* AnswerFormat::find_typed_parameter(std::string_view tool,
                                                                       std::string_view name) const {
  const auto last = std::find_if(
      typed_parameters.rbegin(), typed_parameters.rend(),
      [&](const TypedParameter& each) { return each.tool == tool && (!each.name || each.name == name); });
  return last != typed_parameters.rend() ? &*last : nullptr;
}

std::vector<AnswerFormat::Marker> markers_of(CallSyntax calls, bool has_think_tags,
                                             const Tokenizer& tokenizer) {
  std::vector<std::string_view> names = marker_names(calls);
  if (has_think_tags) names.insert(names.end(), {"<think>", "</think>"});
  std::vector<AnswerFormat::Marker> markers;
  for (const auto& [token, name] : tokenizer.control_tokens()) {
    if (std::ranges::count(names, name) > 0) markers.push_back({token, name});
  }
  return markers;
}

}  // namespace moehub
