#pragma once

// How a model reasons and calls tools. A checkpoint does not say so, but its template teaches it to the
// model.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "text/token_limits.h"
#include "text/tool_form.h"

namespace moehub {

class Tokenizer;

constexpr size_t kMaxToolNameBytes = 256;

// These are saved, so add only at the end.
enum class CallSyntax : uint8_t {
  kNone,
  kList,     // Granite: <|tool_call|>[{"name": N, "arguments": {...}}, ...]
  kTagged,   // Qwen3: <tool_call>{"name": N, "arguments": {...}}</tool_call>, for each call
  kPairs,    // GLM: <tool_call>N<arg_key>K</arg_key><arg_value>V</arg_value>...</tool_call>
  kHarmony,  // gpt-oss: a message to=functions.N. Its reasoning is on a channel of its own
  kXml,      // Qwen3-Coder: <tool_call><function=N><parameter=K>V</parameter>...</function></tool_call>
};

// Whether a string has no quotes in its calls.
constexpr bool has_bare_values(CallSyntax calls) {
  return calls == CallSyntax::kPairs || calls == CallSyntax::kXml;
}

struct ChatFormat {
  static ChatFormat of(const Tokenizer& tokenizer);

  CallSyntax calls = CallSyntax::kNone;
  bool has_think_tags = false;  // <think> and </think>
  bool reasons = false;
};

// Whether nothing ends Harmony's answer at a call, so that the model would go on and invent its result.
bool runs_past_calls(const Tokenizer& tokenizer, const TokenLimits& limits);

// All that it takes, besides its tokens, to find the reasoning and the calls in one answer. It is saved with
// the stream, so neither another model nor another template changes what a replay shows. Fields may only be
// appended.
struct AnswerFormat {
  // Where the prompt has left off.
  enum class Start : uint8_t { kFresh, kInReasoning, kInText };
  // What becomes of a call that lost arguments to a brace too many or a tag too few. New streams have the
  // last reading, and saved ones keep theirs.
  enum class Slips : uint8_t {
    kUnseen,
    kSeen,     // it is not whole
    kMarked,   // and its arguments gain a comma, even after text has followed. Only for a chat
    kAwaited,  // what follows its brace is held back until that is known
    // Any doubt makes it not whole, and no client can then run it. A custom call is held back until that is
    // known. 0.14.0 lacks it.
    kSealed,
  };
  struct Marker {
    Token token = 0;
    std::string name;
  };
  // Where a string has no quotes, only the schema tells it from a number.
  struct TextParameter {
    std::string tool;
    std::string name;
    bool may_be_null = false;
  };
  // Any other parameter. With no name, it stands for all that the tool's schema does not name.
  struct TypedParameter {
    std::string tool;
    std::optional<std::string> name;
    uint8_t types = 0;  // as json_schema::Types
  };

  CallSyntax calls = CallSyntax::kNone;
  bool has_think_tags = false;
  Start start = Start::kFresh;
  bool shows_one_call = false;
  std::vector<Marker> markers;  // the control tokens that are part of the syntax
  std::vector<TextParameter> text_parameters;
  bool text_is_json = false;  // if there is any, so a tag inside it opens no call
  // What does not fit a call's syntax is passed on too. Streams of 0.12.0 and earlier are read as they were.
  bool keeps_strays = false;
  std::vector<TypedParameter> typed_parameters;
  Slips slips = Slips::kUnseen;
  std::vector<FormedTool> formed_tools;  // those that are no plain functions
  bool has_grammar = false;              // which lets no tag slip

  bool seals_calls() const { return slips >= Slips::kSealed; }
  ToolForm form_of(std::string_view tool) const;
  // Null if it is not one.
  const TextParameter* find_text_parameter(std::string_view tool, std::string_view name) const;
  const TypedParameter* find_typed_parameter(std::string_view tool, std::string_view name) const;
};

std::vector<AnswerFormat::Marker> markers_of(CallSyntax calls, bool has_think_tags,
                                             const Tokenizer& tokenizer);

}  // namespace moehub
