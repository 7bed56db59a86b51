// Whatever a grammar lets a model write, AnswerParts reads as what was demanded.

#include "text/grammar/answer_grammar.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "support/grammar_walk.h"
#include "support/tagged_tokenizer.h"
#include "text/answer_parts.h"
#include "text/jinja/conversions.h"
#include "text/parameter_types.h"

namespace moehub {
namespace {

using nlohmann::json;
using Kind = AnswerPart::Kind;

const TokenLimits& kLimits = kTaggedLimits;

Demands::Schema schema_with(const char* key) {
  return {key, jinja::from_json(json{
                   {"type", "object"}, {"properties", {{key, {{"type", "string"}}}}}, {"required", {key}}}
                                    .dump())};
}

class AnswerGrammarTest : public testing::TestWithParam<CallSyntax> {
 protected:
  void check(const std::vector<AnswerPart>& parts, const Demands& demands) {
    size_t calls = 0;
    std::string text;
    for (const AnswerPart& part : parts) {
      ++seen_[part.kind];
      if (part.kind == Kind::kText) text += part.text;
      if (part.kind != Kind::kCall) continue;
      ++calls;
      EXPECT_TRUE(part.is_whole_call);
      EXPECT_THAT(part.tool, testing::AnyOf("get", "get_all"));
      const json arguments = json::parse(part.text, nullptr, false);
      EXPECT_TRUE(arguments.is_object()) << part.text;
      if (part.tool == "get" && demands.tools[0].arguments.value.is_defined()) {
        EXPECT_TRUE(arguments.size() == 1 && arguments.at("sku").is_string()) << part.text;
      }
    }
    EXPECT_GE(calls, demands.needs_call ? 1 : 0);
    EXPECT_LE(calls, demands.allows_several_calls ? SIZE_MAX : 1);
    if (demands.needs_call || (demands.text && calls > 0)) {
      EXPECT_EQ(text, "");
    } else if (demands.text) {
      EXPECT_TRUE(json::parse(text, nullptr, false).contains("boxes")) << text;
    }
  }

  std::map<Kind, int> seen_;
};

TEST_P(AnswerGrammarTest, CountedStringsKeepTheirLimitsInACall) {
  const auto tokenizer = tokenizer_with_tags(true);
  const json email{{"type", "string"}, {"format", "email"}, {"maxLength", 12}};
  const json schema{{"type", "object"}, {"additionalProperties", email}, {"required", {"a", "b", "c"}}};
  const Demands::Schema demanded{"tools", jinja::from_json(schema.dump())};
  Demands demands{.text = demanded, .needs_call = GetParam() != CallSyntax::kNone};
  if (demands.needs_call) demands.tools = {{"get", demanded}};
  const AnswerFormat format{.calls = GetParam(),
                            .markers = markers_of(GetParam(), false, *tokenizer),
                            .text_parameters = {{"get", "a"}},
                            .text_is_json = true,
                            .keeps_strays = true,
                            .slips = AnswerFormat::Slips::kSealed,
                            .has_grammar = true};
  const Grammar grammar =
      Grammar::decode(answer_grammar(demands, format, *tokenizer, kLimits).value(), 300).value();
  std::mt19937 dice(1);
  for (int walk = 0; walk < 50; ++walk) {
    constexpr uint32_t kLongest = 100'000;
    const std::vector<Token> answer = random_walk(grammar, *tokenizer, dice, kLongest);
    ASSERT_TRUE(kLimits.ends_answer(answer.back())) << tokenizer->decode(answer);
    const auto read =
        read_parts(format, AnswerText(tokenizer.get(), kLimits, {.max_tokens = kLongest}), answer, true);
    const json arguments = json::parse(read->parts().back().text);
    for (const char* name : {"a", "b", "c"})
      EXPECT_THAT(arguments.at(name).get<std::string>(),
                  testing::AllOf(testing::HasSubstr("@"), testing::SizeIs(testing::Le(12))));
  }
}

TEST_P(AnswerGrammarTest, EveryFinishedAnswerMeetsTheDemands) {
  const CallSyntax calls = GetParam();
  std::mt19937 dice(1);
  for (int round = 0; round < 64 && !HasFailure(); ++round) {
    const auto bit = [round](int place) { return (round >> place & 1) != 0; };
    const auto tokenizer = tokenizer_with_tags(bit(0));
    Demands demands{.needs_call = bit(1) && calls != CallSyntax::kNone, .allows_several_calls = bit(2)};
    if (bit(3)) demands.text = schema_with("boxes");
    if (calls != CallSyntax::kNone) demands.tools = {{"get", schema_with("sku")}, {"get_all"}};
    if (demands.constraining_field().empty()) continue;
    AnswerFormat format{.calls = calls,
                        .has_think_tags = bit(4) && calls != CallSyntax::kHarmony,
                        .text_is_json = bit(3) || demands.needs_call,
                        .keeps_strays = true,
                        .slips = AnswerFormat::Slips::kSealed,
                        .has_grammar = true};
    if (format.has_think_tags && bit(5)) format.start = AnswerFormat::Start::kInReasoning;
    if (round % 3 > 0) format.text_parameters = {{"get", "sku"}};
    format.markers = markers_of(calls, format.has_think_tags, *tokenizer);
    const Grammar grammar =
        Grammar::decode(answer_grammar(demands, format, *tokenizer, kLimits).value(), 300).value();
    for (int walk = 0; walk < 30; ++walk) {
      constexpr uint32_t kLongest = 600;
      const std::vector<Token> answer = random_walk(grammar, *tokenizer, dice, kLongest);
      if (answer.size() == kLongest) continue;
      SCOPED_TRACE(testing::Message() << "round " << round << ": " << tokenizer->decode(answer));
      ASSERT_TRUE(kLimits.ends_answer(answer.back()));
      check(read_parts(format, AnswerText(tokenizer.get(), kLimits, {.max_tokens = kLongest}), answer, true)
                ->parts(),
            demands);
    }
  }
  EXPECT_GT(seen_[Kind::kText], 50);
  EXPECT_GT(seen_[Kind::kReasoning], 50);
  EXPECT_GE(seen_[Kind::kCall], calls == CallSyntax::kNone ? 0 : 50);
}

TEST_P(AnswerGrammarTest, ARedrawAllowsWhatTheFormatAloneWould) {
  const CallSyntax calls = GetParam();
  if (calls == CallSyntax::kNone) return;
  std::mt19937 dice(1);
  for (int round = 0; round < 32 && !HasFailure(); ++round) {
    const auto bit = [round](int place) { return (round >> place & 1) != 0; };
    const auto tokenizer = tokenizer_with_tags(bit(0));
    // A counted string has the states numbered anew.
    const Demands::Schema other{"other",
                                jinja::from_json(bit(2) ? R"({"format": "email", "maxLength": 40})" : "{}")};
    const Demands demands{.text = bit(1) ? schema_with("boxes") : other,
                          .tools = {{"get", schema_with("sku")}}};
    AnswerFormat format{
        .calls = calls, .has_think_tags = bit(3) && calls != CallSyntax::kHarmony, .text_is_json = true};
    if (format.has_think_tags && bit(4)) format.start = AnswerFormat::Start::kInReasoning;
    format.markers = markers_of(calls, format.has_think_tags, *tokenizer);
    const auto grammar_of = [&](const Demands& demanded) {
      return Grammar::decode(answer_grammar(demanded, format, *tokenizer, kLimits).value(), 300).value();
    };
    const Grammar grammar = grammar_of(demands);
    const Grammar no_calls = grammar_of({.text = demands.text});
    ASSERT_FALSE(no_calls.fork);
    for (int walk = 0; walk < 20; ++walk) {
      Matcher with(grammar, *tokenizer);
      Matcher without(no_calls, *tokenizer);
      for (const Token token : random_walk(no_calls, *tokenizer, dice, 100)) {
        const std::vector<Token> alone = allowed_by(without);
        ASSERT_TRUE(std::ranges::includes(allowed_by(with), alone)) << round;
        if (allowed_by(with) != alone && alone.size() > 1) {
          ASSERT_TRUE(with.mask_for(/*is_redraw=*/false).empty()) << round;
        }
        const std::span<const uint64_t> mask = with.mask_for(/*is_redraw=*/true);
        for (const Token each : alone) {
          // The tag that opens reasoning begins as a call's does.
          const std::string_view bytes = tokenizer->bytes_of(each);
          if (bytes.starts_with('<') || bytes == "t") continue;
          ASSERT_NE(mask[each / 64] >> each % 64 & 1, 0) << round;
        }
        with.push(token);
        without.push(token);
      }
    }
  }
}

TEST(AnswerGrammar, TextBesideAStrictToolMayBeAnythingThatIsNotReasoning) {
  const auto tokenizer = tokenizer_with_tags(false);
  const Parsed<Bytes> bytes =
      answer_grammar({.tools = {{"get", schema_with("sku")}}},
                     {.calls = CallSyntax::kTagged, .has_think_tags = true}, *tokenizer, kLimits);
  const Grammar grammar = Grammar::decode(bytes.value(), 300).value();
  const auto allows = [&](std::string_view text) {
    Matcher matcher(grammar, *tokenizer);
    for (const Token token : tokenizer->encode(text)) matcher.push(token);
    matcher.push(kLimits.eos_token);
    return !matcher.has_strayed();
  };
  for (const char* text :
       {"", "<", "<html>", "\n<thin>", "<<think>", "<think></think>", "<think></think><think>"})
    EXPECT_TRUE(allows(text)) << text;
  for (const char* text : {"<think>a", "\n<think>a", "\n\n\n<think>a", "<tool_call>a", "<th<tool_call>a"})
    EXPECT_FALSE(allows(text)) << text;
}

TEST(AnswerGrammar, ARequestsSchemaIsTranslatedOnce) {
  const auto tokenizer = tokenizer_with_tags(false);
  KnownGrammars known;
  const auto grammar_with = [&](const char* key) {
    return answer_grammar({.text = schema_with(key)}, {}, *tokenizer, kLimits, &known).value();
  };
  grammar_with("a");
  known.begin()->second = Bytes{1};
  EXPECT_EQ(grammar_with("a"), Bytes{1});
  EXPECT_NE(grammar_with("b"), Bytes{1});
}

TEST(AnswerGrammar, AToolThatCannotBeCalledIsNamedThoughTextWouldDo) {
  const Demands demands{
      .tools = {{"get", schema_with("sku")}, {"put", {"second", jinja::from_json(R"({"type": "string"})")}}}};
  const Parsed<Bytes> grammar =
      answer_grammar(demands, {.calls = CallSyntax::kTagged}, *tokenizer_with_tags(false), kLimits);
  ASSERT_FALSE(grammar);
  EXPECT_EQ(grammar.error().message, "`second` allows no answer");
}

TEST(TextParameters, AReferenceThatCannotBeFollowedHidesNoType) {
  const jinja::Value tool = jinja::from_json(R"({"function": {"name": "f", "parameters": {"properties": {
      "a": {"type": "string", "$ref": "other.json"},
      "b": {"anyOf": [{"type": "string", "$ref": "#/gone"}, {"type": "null"}]},
      "c": {"$ref": "other.json"}}, "$ref": "base.json"}}})");
  AnswerFormat format;
  add_parameter_types({tool}, {}, format);
  EXPECT_THAT(format.text_parameters,
              testing::ElementsAre(testing::FieldsAre("f", "a", false), testing::FieldsAre("f", "b", true)));
}

INSTANTIATE_TEST_SUITE_P(Syntaxes, AnswerGrammarTest,
                         testing::Values(CallSyntax::kNone, CallSyntax::kList, CallSyntax::kTagged,
                                         CallSyntax::kPairs, CallSyntax::kHarmony, CallSyntax::kXml));

}  // namespace
}  // namespace moehub
