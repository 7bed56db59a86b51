#include "text/reasoning_effort.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "text/chat_template.h"

namespace moehub {
namespace {

using nlohmann::json;

// Other servers' switches, which change nothing for a model that does not reason.
Parsed<> refuse_other_switches(const json& body) {
  static const json kLacking = json::parse(R"({
    "enable_thinking": [], "thinking": [], "think": [], "reasoning.enabled": [], "reasoning.max_tokens": [],
    "thinking_token_budget": [-1], "thinking_budget": [], "reasoning_budget": [-1], "reasoning.exclude": [false],
    "include_reasoning": [true], "separate_reasoning": [true], "reasoning.context": ["auto", "current_turn"]})");
  return refuse_any_of(kLacking, body).map_error([](RequestError error) {
    error.message += "; `reasoning_effort` says how much the model reasons";
    return error;
  });
}

// A model that only has a switch, or always reasons, does so with the default effort.
std::vector<std::string> efforts_of(const ChatTemplate* chat, const ChatFormat& format) {
  const auto reads = [chat](const std::string& name) { return chat != nullptr && chat->reads(name); };
  const bool has_levels = reads("reasoning_effort");
  std::vector<std::string> efforts;
  if (reads("enable_thinking") || (!format.reasons && !has_levels)) efforts.emplace_back("none");
  for (const std::string level : {"minimal", "low", "medium", "high", "xhigh", "max"}) {
    // Harmony's template prints any word, but the model knows three.
    const bool is_known = format.calls == CallSyntax::kHarmony
                              ? level == "low" || level == "medium" || level == "high"
                              : reads(level);
    if (has_levels ? is_known : format.reasons && level == "medium") efforts.push_back(level);
  }
  return efforts;
}

}  // namespace

Parsed<> apply_reasoning_effort(const json& body, const Tokenizer& tokenizer, const ChatFormat& format,
                                jinja::Fields& variables) {
  if (Parsed<> known = format.reasons ? refuse_other_switches(body) : Parsed<>(); !known) return known;
  if (const json* options = find_field(body, "reasoning"); options != nullptr && !options->is_object())
    return refuse_field("reasoning", "invalid_type", "must be an object");
  for (const char* field : {"reasoning_effort", "reasoning.effort"}) {
    const json* effort = find_path(body, field);
    if (effort == nullptr) continue;
    const ChatTemplate* chat = tokenizer.chat_template();
    const json efforts = efforts_of(chat, format);
    if (std::find(efforts.begin(), efforts.end(), *effort) == efforts.end()) {
      return refuse_field(field, "unsupported_parameter",
                          fmt::format("is not supported by this model, except as one of {}", efforts.dump()));
    }
    jinja::Fields wanted{{"enable_thinking", *effort != "none"}};
    if (*effort != "none") wanted.emplace_back("reasoning_effort", effort->get<std::string>());
    for (const auto& [name, value] : wanted) {
      if (chat == nullptr || !chat->reads(name)) continue;
      if (const jinja::Value* given = find_in(variables, name);
          given != nullptr && is_given(*given) && !are_equal(*given, value))
        return refuse_field(field, "invalid_value",
                            fmt::format("contradicts the `{}` that the request also sets", name));
      set_in(variables, name, value);
    }
  }
  return {};
}

}  // namespace moehub
