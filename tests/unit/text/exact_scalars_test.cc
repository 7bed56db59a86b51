// A string or number can be written if and only if it is valid, however it is spelt.

#include <cmath>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "text/grammar/formats.h"
#include "unit/text/compiled_schemas.h"

namespace moehub {
namespace {

using nlohmann::json;

struct Formatted {
  std::string format;
  std::string pattern;  // or empty
  size_t longest = 0;
  std::string sample;  // `*` stands for any number of copies of `filler`
  std::string filler;

  json schema() const {
    json rules{{"type", "string"}, {"format", format}, {"maxLength", longest}};
    if (!pattern.empty()) rules["pattern"] = pattern;
    return rules;
  }
  bool allows(const std::string& text) const {
    Sketch work;
    return text.size() <= longest && pattern_of_format(format).value().matches(text, work) &&
           Pattern::parse(pattern).matches(text, work);
  }
  // Often near the limit, and often with a mistake.
  std::string draw(std::mt19937& dice) const {
    const size_t length = dice() % 2 == 0 ? longest + 3 - dice() % 8 : dice() % longest;
    std::string middle;
    while (middle.size() + sample.size() <= length) middle += filler[middle.size() % filler.size()];
    std::string text = std::string(sample).replace(sample.find('*'), 1, middle);
    const size_t place = dice() % text.size();
    if (dice() % 3 == 0) text[place] = "a2.:/#%@-\" "[dice() % 11];
    return text;
  }
};

const Formatted kFormatted[] = {{"uri", "", 2083, "https://*@b.example", "a:"},
                                {"uri", "", 300, "http://[::2]/*", "b%2F/"},
                                {"uri", R"(\.pdf$)", 2083, "https://a/*.pdf", "b.pd"},
                                {"uri", "https?://.*", 254, "https://u@a.example:2/*?c#d", "b"},
                                {"uri", "", 9, "a:*", "b"},
                                {"email", "", 254, R"("a*"@[1.2.3.4])", R"(a\" )"},
                                {"email", R"(^\S+@\S+\.\S+$)", 100, "a.2@b*c.example", "-c"},
                                {"hostname", "", 255, "a*b", "b.c"},
                                {"hostname", "", 253, "a*b", std::string(62, 'a') + ".a"},
                                {"hostname", R"(\.example$)", 200, "a*b.example", "-2b.c"}};

void expect_no_dead_end(const Grammar& grammar, std::string_view text) {
  Matcher matcher(grammar, tokenizer());
  for (size_t i = 0; i < text.size(); ++i) {
    matcher.push(kFirstByte + static_cast<uint8_t>(text[i]));
    if (matcher.has_strayed()) return;
    EXPECT_TRUE(i + 20 < text.size() || !allowed_by(matcher).empty()) << text.substr(0, i + 1);
  }
}

TEST(CountedStrings, HaveTheirFormatPatternAndLengthWhereverTheyStand) {
  std::mt19937 dice(1);
  for (const Formatted& rules : kFormatted) {
    const json own = rules.schema();
    const Grammar alone = grammar_of(own.dump());
    const json list{{"prefixItems", {own}},
                    {"items", {{"additionalProperties", own}, {"propertyNames", own}}}};
    const Grammar shared = grammar_of(json{{"items", list}}.dump());
    int valid = 0;
    for (int round = 0; round < 100; ++round) {
      const std::string text = rules.draw(dice);
      const std::string quoted = json(text).dump();
      const bool is_valid = rules.allows(text);
      ASSERT_EQ(accepts(alone, quoted), is_valid) << own << quoted;
      const std::string nested = fmt::format("[[{0},{{{0}:{0}}}],[{0}\n],[{0}]]", quoted);
      ASSERT_EQ(accepts(shared, nested), is_valid) << own << quoted;
      for (const char* ending : {"", "]", "}]", "]}", "]]]", ":1]]"})
        ASSERT_FALSE(accepts(shared, "[[" + quoted + ending));
      expect_no_dead_end(alone, quoted);
      expect_no_dead_end(shared, nested);
      valid += is_valid;
    }
    EXPECT_GT(valid, 10) << own;
  }
}

TEST(CountedStrings, FitAndKeepTheirLimitsBesideALongerText) {
  std::mt19937 dice(5);
  for (const Formatted& rules : {Formatted{"hostname", "", 64, "a*b", "b.c"}, kFormatted[4], kFormatted[6]}) {
    json schema;
    for (const json& option : {rules.schema(), json{{"maxLength", 1000}}})
      schema["anyOf"].push_back({{"prefixItems", {option, {{"const", schema["anyOf"].size()}}}}});
    const Grammar grammar = grammar_of(schema.dump());
    for (int round = 0; round < 100; ++round) {
      const std::string text = rules.draw(dice);
      ASSERT_EQ(accepts(grammar, json::array({text, 0}).dump()), rules.allows(text)) << text;
      ASSERT_TRUE(accepts(grammar, json::array({text, 1}).dump())) << text;
      expect_no_dead_end(grammar, json::array({text, 0}).dump());
    }
  }
}

TEST(CountedStrings, ThatOverlapKeepTheirOwnLimits) {
  std::mt19937 dice(2);
  for (const auto& [i, j] : {std::pair{0, 1}, {1, 5}, {2, 6}, {3, 4}, {7, 9}, {8, 0}}) {
    const Formatted& one = kFormatted[i];
    const Formatted& other = kFormatted[j];
    json schema;
    for (const json& option : {one.schema(), other.schema(), json{{"maxLength", 20}}, json::object()})
      schema["anyOf"].push_back({{"prefixItems", {option, {{"const", schema["anyOf"].size()}}}}});
    const Grammar grammar = grammar_of(schema.dump());
    for (int round = 0; round < 60; ++round) {
      const std::string text = (round % 2 == 0 ? one : other).draw(dice);
      const bool is_valid[] = {one.allows(text), other.allows(text), text.size() <= 20, true};
      for (size_t option = 0; option < std::size(is_valid); ++option)
        ASSERT_EQ(accepts(grammar, json::array({text, option}).dump()), is_valid[option])
            << option << " " << text;
    }
  }
}

TEST(CountedStrings, ThatCannotFitAllowNothing) {
  for (const char* length : {R"("maxLength": 2)", R"("minLength": 9, "maxLength": 8)"})
    EXPECT_FALSE(compile(fmt::format(R"({{"type": "string", "format": "email", {}}})", length)));
  expect_answers(R"({"format": "hostname", "minLength": 3})", {R"("a.b")"}, {R"("ab")"});
}

TEST(CountedStrings, NeedNoCountForALimitThatNoAnswerReaches) {
  const std::string path(1000, 'x');
  json rules{{"format", "uri"}, {"maxLength", INT32_MAX}, {"pattern", "^https://[a-z]+/" + path + "$"}};
  expect_answers(rules.dump(), {json("https://a/" + path).dump()}, {R"("https://a/x")"});
  rules["maxLength"] = 1'000'000'000;
  EXPECT_FALSE(compile(rules.dump()));
}

TEST(Escapes, StandForTheirCharacters) {
  const std::vector<std::string> characters{"a",      "/",      "\x01", "é",  "ü",         "東",
                                            "\uD7FF", "\uE000", "😀",   "😁", "\U0010FFFF"};
  for (const char* pattern : {"", "^[a-zé😀]+$", "^[^é😀/]*$"}) {
    const json rules{{"pattern", pattern}, {"maxLength", 2}};
    const Grammar grammar = grammar_of(json{{"anyOf", {rules, {{"const", "\x01\x02"}}}}}.dump());
    std::mt19937 dice(3);
    for (int round = 0; round < 500; ++round) {
      std::string text;
      for (int i = 0; i <= round % 3; ++i) text += characters[dice() % characters.size()];
      Sketch work;
      const bool is_valid = round % 3 < 2 && Pattern::parse(pattern).matches(text, work);
      for (const bool only_ascii : {false, true})
        ASSERT_EQ(accepts(grammar, json(text).dump(-1, ' ', only_ascii)), is_valid) << pattern << " " << text;
    }
  }
  expect_answers("{}", {R"("\u00FC\u003c\/")"},
                 {R"("\ud83d")", R"("\ude00")", R"("\ud83d\u0041")", R"("\u00f")"});
}

TEST(Exponents, AreExactlyThoseWithinTheBounds) {
  std::mt19937 dice(4);
  const auto draw = [&] {
    const auto one_of = [&](std::vector<std::string> texts) { return texts[dice() % texts.size()]; };
    std::string text = one_of({"", "", "-"});
    text += one_of({"1", "1.0", "1.5", "1.49", "1.501", "9.99"});
    return text + one_of({"e0", "e-05", "E-5", "e-4", "e+1", "e2", "e10", "e100", "e-120", "e+308", "e309"});
  };
  const auto value_of = [](const std::string& text) { return std::strtod(text.c_str(), nullptr); };
  for (int round = 0; round < 150; ++round) {
    const double least = round % 3 == 0 ? 0 : value_of(draw());
    const double most = value_of(draw());
    if (least >= most || std::abs(least) > 1e12 || most < 1e-12) continue;
    const bool excludes = round % 2 == 0;
    json schema{{excludes ? "exclusiveMinimum" : "minimum", least}};
    if (std::isfinite(most)) schema[excludes ? "exclusiveMaximum" : "maximum"] = most;
    const Grammar grammar = grammar_of(schema.dump());
    for (int i = 0; i < 500; ++i) {
      const std::string text = draw();
      const double value = value_of(text);
      const bool is_within = excludes ? least < value && value < most : least <= value && value <= most;
      ASSERT_EQ(accepts(grammar, text), is_within && std::isfinite(value)) << schema << text;
    }
  }
  expect_answers(R"({"minimum": 1e23, "maximum": 1e23, "type": "number"})", {"1e23"}, {"1.1e23"});
  expect_answers(R"({"maximum": -0.5})", {"-5e-1", "-1e300"}, {"-4.9e-1", "1e-9"});
  expect_answers("{}", {"1e100", "5e-324", "1.0E-5", "-1.7976931348623157e+308", "18446744073709551615"},
                 {"1.8e308", "10e308", "1e1000"});
}

}  // namespace
}  // namespace moehub
