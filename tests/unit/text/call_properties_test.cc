// A family's template, its grammar and its reader have one idea of a call.

#include <random>
#include <set>

#include <gmock/gmock.h>

#include "support/grammar_walk.h"
#include "support/tagged_tokenizer.h"
#include "text/answer_parts.h"
#include "text/chat_prompt.h"
#include "text/jinja/conversions.h"

namespace moehub {
namespace {

using nlohmann::json;
using enum CallSyntax;

struct Call {
  std::string tool;
  json arguments;

  bool operator==(const Call&) const = default;
};

void PrintTo(const Call& call, std::ostream* out) { *out << call.tool << call.arguments; }

// An answer, in pieces that a model might leave out or write twice.
class Printed {
 public:
  enum class Kind : uint8_t { kFixed, kSyntax, kControl };
  struct Piece {
    std::string text;
    Kind kind = Kind::kFixed;
  };

  // As the families' templates print them.
  Printed(CallSyntax syntax, const std::vector<Call>& calls) {
    for (const Call& call : calls) {
      const bool is_first = &call == calls.data();
      if (syntax == kList) add_listed(call, is_first, &call == &calls.back());
      if (syntax == kTagged) add_tagged(call, is_first);
      if (syntax == kPairs) add_paired(call);
      if (syntax == kXml) add_xml(call);
      if (syntax == kHarmony) add_message(call);
    }
  }

  std::string text() const {
    std::string all;
    for (const Piece& piece : pieces) all += piece.text;
    return all;
  }

  std::vector<Piece> pieces;

 private:
  void add(std::initializer_list<std::string> texts, Kind kind = Kind::kSyntax) {
    for (const std::string& text : texts) pieces.push_back({text, text == "\n" ? Kind::kFixed : kind});
  }
  void add_fixed(const std::string& text) { add({text}, Kind::kFixed); }

  void add_json(const json& value) {
    if (value.is_string()) {
      const std::string quoted = value.dump();
      add({"\""});
      add_fixed(quoted.substr(1, quoted.size() - 2));
      return add({"\""});
    }
    if (!value.is_structured()) return add_fixed(value.dump());
    add({value.is_object() ? "{" : "["});
    for (auto item = value.begin(); item != value.end(); ++item) {
      if (item != value.begin()) add({", "});
      if (value.is_object()) {
        add_json(item.key());
        add({": "});
      }
      add_json(*item);
    }
    add({value.is_object() ? "}" : "]"});
  }

  void add_object(const Call& call) {
    add({"{"});
    add_fixed(R"("name": ")" + call.tool + '"');
    add({", ", R"("arguments")", ": "});
    add_json(call.arguments);
    add({"}"});
  }

  void add_listed(const Call& call, bool is_first, bool is_last) {
    is_first ? add({"<tool_call>", "["}) : add({", "});
    add_object(call);
    if (is_last) add({"]"});
  }

  void add_tagged(const Call& call, bool is_first) {
    if (!is_first) add({"\n"});
    add({"<tool_call>", "\n"});
    add_object(call);
    add({"\n", "</tool_call>"});
  }

  static std::string bare(const json& value, bool as_python) {
    const jinja::Value parsed = jinja::from_json(value.dump());
    return value.is_string() || (as_python && !value.is_structured()) ? jinja::printed(parsed)
                                                                      : jinja::to_json(parsed);
  }

  void add_paired(const Call& call) {
    add({"\n", "<tool_call>"});
    add_fixed(call.tool + "\n");
    for (const auto& [key, value] : call.arguments.items()) {
      add({"<arg_key>"});
      add_fixed(key);
      add({"</arg_key>", "\n", "<arg_value>"});
      add_fixed(bare(value, false));
      add({"</arg_value>", "\n"});
    }
    add({"</tool_call>"});
  }

  void add_xml(const Call& call) {
    add({"<tool_call>", "\n", "<function="});
    add_fixed(call.tool + ">\n");
    for (const auto& [key, value] : call.arguments.items()) {
      add({"<parameter="});
      add_fixed(key + ">\n" + bare(value, true) + "\n");
      add({"</parameter>", "\n"});
    }
    add({"</function>", "\n", "</tool_call>", "\n"});
  }

  void add_message(const Call& call) {
    add_fixed(" to=functions." + call.tool);
    add({"<|channel|>"}, Kind::kControl);
    add_fixed("commentary json");
    add({"<|message|>"}, Kind::kControl);
    add_json(call.arguments);
  }
};

class CallProperties : public testing::TestWithParam<CallSyntax> {
 protected:
  enum class Mode : uint8_t { kFree, kStrict, kForced, kBesideFormat };
  static constexpr Mode kModes[] = {Mode::kFree, Mode::kStrict, Mode::kForced, Mode::kBesideFormat};

  // Only as much as tells the family.
  static std::string chat_template() {
    const std::map<CallSyntax, std::string> signs{{kList, "<|tool_call|>"},
                                                  {kTagged, R"(<tool_call>"arguments"<think></think>)"},
                                                  {kPairs, "<tool_call><arg_key><think></think>"},
                                                  {kXml, "<tool_call><function=<parameter="},
                                                  {kHarmony, "<|channel|><|message|>"}};
    return "{{ messages[0].content }}{{ 'tools' if tools }}" + signs.at(GetParam()) + ":";
  }

  void ask(Mode mode) {
    json function = json::parse(R"({"type": "function", "name": "f", "parameters": {"properties": {
        "a": {"type": "string"}, "b": {"type": ["string", "null"]}, "c": {"type": "boolean"},
        "d": {"type": "object"}, "e": {"type": ["integer", "null"]}, "z": {"type": "string"}}}})");
    function["strict"] = mode == Mode::kStrict;
    const json tools{function, {{"type", "custom"}, {"name", "c"}}};
    json body{{"tools", tools}};
    body["tools"].push_back({{"type", "namespace"}, {"name", "n"}, {"tools", tools}});
    if (mode == Mode::kForced) body["tool_choice"] = "required";
    if (mode == Mode::kBesideFormat) body["text"]["format"]["type"] = "json_object";
    const ChatPrompt prompt =
        encode_chat({{{"user", "Hi"}}, "input"}, body, *tokenizer_, kTaggedLimits).value();
    format_ = prompt.format.value();
    ASSERT_EQ(format_.calls, GetParam());
    grammar_ = Grammar::decode(prompt.rules.grammar, kTaggedLimits.vocabulary);
    ASSERT_EQ(grammar_.has_value(), mode != Mode::kFree);
  }

  // It is unclear if it has a tag that begins or ends an argument, other than as an element of XML.
  std::string random_text(bool may_be_unclear) {
    static const std::vector<std::string> kClear{"a",
                                                 "\n",
                                                 " ",
                                                 "\"",
                                                 "\\",
                                                 "}",
                                                 "]",
                                                 ",",
                                                 "<",
                                                 ">",
                                                 "None",
                                                 "null",
                                                 "True",
                                                 "12",
                                                 "<tool_call>",
                                                 "</tool_call>",
                                                 "</function>",
                                                 "<function=f>",
                                                 "</think>",
                                                 "<parameter>x</parameter>.",
                                                 "<parameter name=\"x\">\n</parameter>\n</function>\n</api>"};
    static const std::vector<std::string> kUnclear{"<parameter=z>", "</parameter>", "\n</parameter>\n",
                                                   "<parameter>",   "<arg_key>",    "</arg_key>",
                                                   "<arg_value>",   "</arg_value>"};
    std::string text;
    for (size_t count = dice_() % 5; count > 0; --count) {
      const auto& words = may_be_unclear && dice_() % 3 == 0 ? kUnclear : kClear;
      text += words[dice_() % words.size()];
    }
    return text;
  }

  Call random_call(bool may_be_unclear) {
    const std::string space = dice_() % 2 == 0 ? "" : "n__";
    if (dice_() % 3 == 0) return {space + "c", {{"input", random_text(may_be_unclear)}}};
    // With no quotes, a string that may be null cannot be spelt as null is.
    const json all{{"a", random_text(may_be_unclear)},
                   {"b", dice_() % 2 == 0 ? json() : json(random_text(may_be_unclear) + ".")},
                   {"c", dice_() % 2 == 0},
                   {"d", {{"k", {{"l", {1, true}}}}, {"m", nullptr}}},
                   {"e", dice_() % 2 == 0 ? json() : json(12)},
                   {"z", random_text(may_be_unclear)}};
    Call call{space + "f", json::object()};
    for (const auto& [key, value] : all.items()) {
      if (dice_() % 2 == 0) call.arguments[key] = value;
    }
    return call;
  }

  std::vector<Call> random_calls(bool may_be_unclear) {
    std::vector<Call> calls{random_call(may_be_unclear)};
    if (GetParam() != kHarmony && dice_() % 2 == 0) calls.push_back(random_call(may_be_unclear));
    return calls;
  }

  Token control(std::string_view name) const {
    return std::ranges::find(format_.markers, name, &AnswerFormat::Marker::name)->token;
  }

  // A tag may be one token or several.
  std::vector<Token> tokens_of(const Printed& printed) {
    std::vector<Token> tokens;
    for (const auto& [text, kind] : printed.pieces) {
      if (kind == Printed::Kind::kControl) {
        tokens.push_back(control(text));
      } else if (dice_() % 2 == 0) {
        std::ranges::copy(tokenizer_->encode(text), std::back_inserter(tokens));
      } else {
        tokens.insert(tokens.end(), text.begin(), text.end());
      }
    }
    tokens.push_back(GetParam() == kHarmony ? control("<|call|>") : kTaggedLimits.eos_token);
    return tokens;
  }

  std::vector<AnswerPart> read(std::span<const Token> tokens) const {
    const AnswerText text(tokenizer_.get(), kTaggedLimits,
                          {.max_tokens = static_cast<uint32_t>(tokens.size())});
    return read_parts(format_, text, tokens, true)->parts();
  }

  // A client heeds no status. It runs a custom call, and a function's whose arguments are JSON or empty.
  std::vector<Call> calls_run(const std::vector<AnswerPart>& parts) const {
    std::vector<Call> run;
    for (const AnswerPart& part : parts) {
      if (!std::set<std::string>{"f", "c", "n__f", "n__c"}.contains(part.tool)) continue;
      const json arguments = json::parse(part.text.empty() ? "{}" : part.text, nullptr, false);
      if (!arguments.is_object() && !(part.is_whole_call && format_.form_of(part.tool).is_custom)) continue;
      EXPECT_TRUE(part.is_whole_call) << part.text;
      run.push_back({part.tool, arguments});
    }
    return run;
  }

  void expect_none_wrong(std::span<const Token> tokens, const std::vector<Call>& meant) const {
    for (const Call& call : calls_run(read(tokens)))
      EXPECT_THAT(meant, testing::Contains(call))
          << tokenizer_->decode(tokens) << "\ngave " << call.arguments;
  }

  std::mt19937 dice_{1};
  const std::shared_ptr<const Tokenizer> tokenizer_ = tokenizer_with_tags(false, chat_template());
  AnswerFormat format_;
  std::optional<Grammar> grammar_;
};

TEST_P(CallProperties, WhatTheTemplatePrintsIsAllowedAndComesBackUnchanged) {
  for (const Mode mode : kModes) {
    ask(mode);
    for (int round = 0; round < 300 && !HasFailure(); ++round) {
      const std::vector<Call> calls = random_calls(/*may_be_unclear=*/!has_bare_values(GetParam()));
      const Printed printed(GetParam(), calls);
      SCOPED_TRACE(printed.text());
      const std::vector<Token> tokens = tokens_of(printed);
      if (grammar_) {
        EXPECT_EQ(Matcher(*grammar_, *tokenizer_).would_allow(tokens), tokens.size());
      }
      const std::vector<AnswerPart> parts = read(tokens);
      EXPECT_EQ(calls_run(parts), calls);
      EXPECT_EQ(parts.size(), calls.size());
    }
  }
}

TEST_P(CallProperties, AValueWithTheSyntaxsOwnTagsIsRightOrNotWhole) {
  ask(Mode::kFree);
  for (int round = 0; round < 5000 && !HasFailure(); ++round) {
    const std::vector<Call> calls{random_call(/*may_be_unclear=*/true)};
    const Printed printed(GetParam(), calls);
    const std::vector<Token> tokens = tokens_of(printed);
    // No reader can tell a value from the start of the next argument or call, if it is spelt just so.
    std::string values;
    for (const json& value : calls[0].arguments)
      values += value.is_string() ? value.get<std::string>() + "|" : "";
    std::erase_if(values, [](char byte) { return byte == '\n' || byte == ' '; });
    const auto has = [&](const char* text) { return values.find(text) != values.npos; };
    if (has("</parameter><parameter=") || has("</arg_value><arg_key>") || has("</tool_call><tool_call>"))
      continue;
    expect_none_wrong(tokens, calls);
  }
}

TEST_P(CallProperties, AfterOneSlipACallIsRightOrNotRun) {
  ask(Mode::kFree);
  for (int round = 0; round < 60 && !HasFailure(); ++round) {
    const std::vector<Call> calls = random_calls(/*may_be_unclear=*/false);
    const Printed printed(GetParam(), calls);
    const Printed::Piece early_end{GetParam() == kXml     ? "</function>"
                                   : GetParam() == kPairs ? "</tool_call>"
                                                          : "}"};
    for (size_t at = 0; at < printed.pieces.size(); ++at) {
      if (printed.pieces[at].kind == Printed::Kind::kFixed) continue;
      Printed lacking = printed;
      lacking.pieces.erase(lacking.pieces.begin() + at);
      expect_none_wrong(tokens_of(lacking), calls);
      Printed doubled = printed;
      doubled.pieces.insert(doubled.pieces.begin() + at, printed.pieces[at]);
      expect_none_wrong(tokens_of(doubled), calls);
      const std::string& next = printed.pieces[at].text;
      if (next != ", " && next != "<parameter=" && next != "<arg_key>") continue;
      Printed closed = printed;
      for (int count = 0; count < 3; ++count) {
        closed.pieces.insert(closed.pieces.begin() + at, early_end);
        expect_none_wrong(tokens_of(closed), calls);
      }
    }
  }
}

TEST_P(CallProperties, AForcedCallThatLacksAClosingTagOrQuotesAKeyIsRight) {
  ask(Mode::kForced);
  for (int round = 0; round < 100 && !HasFailure(); ++round) {
    Call call{"f", {{"a", random_text(/*may_be_unclear=*/false)}, {"c", true}, {"z", ""}}};
    if (round % 2 == 0)
      call.arguments["z"] = "It begins:\n<parameter=NAME> or <arg_key>NAME</arg_key><arg_value>";
    Printed printed(GetParam(), {call});
    const auto closing = std::ranges::find_if(printed.pieces, [](const Printed::Piece& piece) {
      return piece.text == "</parameter>" || piece.text == "</arg_value>";
    });
    if (has_bare_values(GetParam())) printed.pieces.erase(closing, closing + (GetParam() == kXml ? 2 : 1));
    const std::vector<Token> tokens = tokens_of(printed);
    EXPECT_EQ(Matcher(*grammar_, *tokenizer_).would_allow(tokens), tokens.size()) << printed.text();
    EXPECT_EQ(calls_run(read(tokens)), std::vector{call}) << printed.text();
  }
}

TEST_P(CallProperties, AForcedCallMayQuoteItsOwnKeysInPairsAndLackAnyClosingTags) {
  ask(Mode::kForced);
  for (int round = 0; round < 400 && !HasFailure(); ++round) {
    const auto text = [&] {
      const char key = "acz"[dice_() % 3];
      const std::string pair =
          GetParam() == kXml ? std::string("\n<parameter=") + key + ">\n/etc/hosts\n</parameter>\n"
                             : std::string("<arg_key>") + key + "</arg_key><arg_value>/etc/hosts</arg_value>";
      return "Example:" + (dice_() % 2 == 0 ? pair : "") + (dice_() % 2 == 0 ? "That is all." : "");
    };
    const Call call{"f", {{"a", text()}, {"b", text()}, {"c", true}, {"z", text()}}};
    Printed printed(GetParam(), {call});
    size_t closing_tags = 0;
    for (size_t at = 0; closing_tags < 3 && at < printed.pieces.size(); ++at) {
      Printed::Piece& piece = printed.pieces[at];
      if (piece.text != "</parameter>" && piece.text != "</arg_value>") continue;
      ++closing_tags;
      // A quoted pair and then a key read as two arguments, whatever the model meant.
      if (dice_() % 2 == 0 || printed.pieces[at - 1].text.find("That is all.") == std::string::npos) continue;
      piece.text.clear();
      if (GetParam() == kXml) printed.pieces[at + 1].text.clear();
    }
    EXPECT_EQ(calls_run(read(tokens_of(printed))), std::vector{call}) << printed.text();
  }
}

TEST_P(CallProperties, AForcedCallNeverGivesAnArgumentTwice) {
  ask(Mode::kForced);
  const Call call{
      "f", {{"a", "notes.md"}, {"z", "Write\n<parameter=a> or <arg_key>a</arg_key><arg_value> first"}}};
  const Call reversed{"f",
                      {{"a", "Write\n<parameter=z> or <arg_key>z</arg_key><arg_value> last"},
                       {"c", true},
                       {"z", "notes.md"}}};
  for (const Call& each : {call, reversed})
    EXPECT_EQ(calls_run(read(tokens_of(Printed(GetParam(), {each})))), std::vector{each});
}

TEST_P(CallProperties, AfterACutACallIsRightOrNotRun) {
  ask(Mode::kFree);
  for (int round = 0; round < 30 && !HasFailure(); ++round) {
    const std::vector<Call> calls = random_calls(/*may_be_unclear=*/false);
    Printed printed(GetParam(), calls);
    // Also if the model had closed it too soon, and was about to go on.
    const auto is_between_arguments = [](const Printed::Piece& piece) {
      return piece.text == ", " || piece.text == "<parameter=";
    };
    auto last = std::ranges::find_if(printed.pieces.rbegin(), printed.pieces.rend(), is_between_arguments);
    if (round % 2 == 0 && last != printed.pieces.rend())
      printed.pieces.insert(last.base() - 1, {GetParam() == kXml ? "</function>" : "}}"});
    const std::vector<Token> tokens = tokens_of(printed);
    for (size_t length = 1; length < tokens.size(); ++length)
      expect_none_wrong(std::span(tokens).first(length), calls);
  }
}

// The model follows a call for a while, or one call and then another. From there on it wants only prose, and
// takes whatever it is then given.
TEST_P(CallProperties, AGrammarNeverForcesACallThatTheModelDidNotBegin) {
  for (const Mode mode : {Mode::kStrict, Mode::kForced, Mode::kBesideFormat}) {
    ask(mode);
    const Call call{"f", {{"c", true}}};
    Printed printed(GetParam(), GetParam() == kHarmony ? std::vector{call} : std::vector{call, call});
    for (int round = 0; round < 8 && !HasFailure(); ++round) {
      if (GetParam() == kHarmony && round == 4)
        printed.pieces = {{"<|channel|>", Printed::Kind::kControl}, {"commentary to=functions.f"}};
      const std::vector<Token> tokens = tokens_of(printed);
      for (size_t length = 0; length < tokens.size(); ++length) {
        std::vector<Token> answer(tokens.begin(), tokens.begin() + length);
        const std::string said = tokenizer_->decode(answer);
        size_t begun = 0;
        const std::string_view opening = GetParam() == kHarmony ? "to="
                                         : GetParam() == kList  ? ", {"
                                                                : "<tool_call>";
        for (size_t at = said.find(opening); at != said.npos; at = said.find(opening, at + 1)) ++begun;
        if (GetParam() == kList && said.starts_with("<tool_call>")) ++begun;
        Matcher matcher(*grammar_, *tokenizer_);
        for (const Token token : answer) matcher.push(token);
        while (answer.size() < length + 300 &&
               (answer.empty() || !kTaggedLimits.ends_answer(answer.back()))) {
          matcher.find_allowed();
          const std::span<const uint64_t> mask = matcher.mask_for(/*is_redraw=*/true);
          std::vector<Token> choices;
          for (Token token = 0; token < kTaggedLimits.vocabulary; ++token) {
            if ((mask[token / 64] >> token % 64 & 1) != 0) choices.push_back(token);
          }
          // Where text is free, so is the end.
          const bool may_end =
              std::ranges::count(choices, kTaggedLimits.eos_token) > 0 && choices.size() > 50;
          std::vector<Token> closing;
          std::ranges::copy_if(choices, std::back_inserter(closing), [&](Token token) {
            return token >= 200 || tokenizer_->bytes_of(token).find_first_of("\"]}</>") != std::string::npos;
          });
          if (!closing.empty() && dice_() % 2 == 0) choices = closing;
          answer.push_back(may_end ? kTaggedLimits.eos_token : choices.at(dice_() % choices.size()));
          matcher.push(answer.back());
        }
        SCOPED_TRACE(said + " became " + tokenizer_->decode(answer));
        const std::vector<AnswerPart> parts = read(answer);
        const size_t calls = std::ranges::count(parts, AnswerPart::Kind::kCall, &AnswerPart::kind);
        EXPECT_LE(calls, std::max<size_t>(begun, mode == Mode::kForced ? 1 : 0));
        if (mode == Mode::kStrict || !kTaggedLimits.ends_answer(answer.back())) continue;
        for (const AnswerPart& part : parts) {
          if (part.kind != AnswerPart::Kind::kText) continue;
          EXPECT_TRUE(calls == 0 && json::accept(part.text)) << part.text;
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Syntaxes, CallProperties, testing::Values(kList, kTagged, kPairs, kXml, kHarmony));

}  // namespace
}  // namespace moehub
