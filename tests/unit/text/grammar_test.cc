// What schemas allow, byte by byte. tests/cluster/exact_answers/test_schemas.py has an independent validator
// judge answers.

#include <regex>

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <xxhash.h>
#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>

#include "unit/text/compiled_schemas.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::HasSubstr;

TEST(Grammar, AnyValueIsJson) {
  expect_answers(
      "{}",
      {R"({"a": [1,-2.50e-3, {"":null}],"b":"é\n\"😀"})", "[[[[]]]]", "{\n  \"a\": [\n    1,\n    2\n  ]\n}",
       "0", "true"},
      {"", "[1,]", "[}", "{1: 2}", "01", "1.", "[[]", "[]]", "\"\n\"", "\"\xC3\"", "\"\xED\xA0\x80\"",
       "\"\xC0\x80\"", R"("\x")", "[1,  2]", "[\n\n1]", "[\n" + std::string(17, ' ') + "1]"});
}

TEST(Grammar, PropertiesKeepTheirOrder) {
  expect_answers(
      R"({"properties": {"z": {"const": 1}, "a": {"const": 2}, "m": {"const": 3}}, "required": ["a"]})",
      {R"({"a":2})", R"({"z":1,"a":2})", R"({"a": 2, "m": 3})", R"({"z":1,"a":2,"m":3})"},
      {"{}", R"({"z":1})", R"({"a":2,"z":1})", R"({,"a":2})", R"({"a":2,})", R"({"a":2,"x":1})"});
  expect_answers(R"({"additionalProperties": {"type": "null"}, "propertyNames": {"maxLength": 1}})",
                 {"{}", R"({"x":null,"y":null})"}, {R"({"x":1})", R"({"xy":null})"});
}

TEST(Grammar, AlternativesAreToldApartAfterTheirBrackets) {
  expect_answers(
      R"({"anyOf": [{"type": "array", "prefixItems": [{"items": {"const": 1}}, {"const": "ones"}], "maxItems": 2},
                               {"type": "array", "prefixItems": [{"items": {"$ref": "#"}}, {"const": "own"}], "items": false}]})",
      {R"([[],"ones"])", R"([[],"own"])", R"([[1,1],"ones"])", R"([[[[1],"ones"]],"own"])"},
      {R"([[1],"own"])", R"([[[]],"ones"])", R"([[[[1],"own"]],"own"])"});
}

TEST(Grammar, CountsCharactersAndItems) {
  expect_answers(R"({"minLength": 2, "maxLength": 3, "minItems": 2})",
                 {R"("é😀")", R"("\n\\a")", "[1,2]", "[1,2,3,4]"}, {R"("😀")", R"("abcd")", "[]", "[1]"});
  expect_answers(R"({"type": "string", "enum": ["a", 1, "a\u0001"]})", {R"("a")", R"("a\u0001")"}, {"1"});
}

TEST(Grammar, KnowsFormats) {
  const std::array<std::string, 3> cases[] = {
      {"date", "2024-02-29", "2100-02-29"},
      {"date-time", "2027-01-31T23:59:00.5+01:00", "2027-04-31T00:00:00Z"},
      {"time", "08:15:00Z", "24:00:00Z"},
      {"duration", "P1Y2MT3H", "PT"},
      {"email", "a.b+c@d-e.example", "a..b@c.de"},
      {"hostname", "a.example", "-a.example"},
      {"ipv4", "192.0.2.255", "192.0.2.256"},
      {"ipv6", "2001:db8::1", "1::2::3"},
      {"uri", "https://a.example/b?c=%20#d", "a b"},
      {"uuid", "01234567-89ab-cdef-0123-456789abcdef", "0123"}};
  for (const auto& [format, valid, invalid] : cases)
    expect_answers(json{{"format", format}}.dump(), {json(valid).dump()}, {json(invalid).dump()});
}

TEST(Grammar, FormatsAllowEverydayValues) {
  const std::string label(63, 'a');
  const std::string three = label + "." + label + "." + label;
  using Texts = std::vector<std::string>;
  const std::tuple<const char*, Texts, Texts> cases[] = {
      {"uri",
       {"http://localhost:11434/v1", "http://192.0.2.5", "s3://my_bucket/a.csv", "file:///a%c3%a9",
        "mailto:a@b.example", "https://a:b@xn--e1a.example#page=2", "urn:isbn:1", "magnet:?a=b",
        "http://[::1]:80/", "git+ssh://a/b?c"},
       {"a", "1a:b", "a://b:c", "a://b@c@d", "a:b#c#d", "a:%2", "http://[:]", "a:b c"}},
      {"hostname",
       {"my-production-database-01.example", "web-0.web.default.svc.cluster.local", "xn--e1a",
        "a.b.c.d." + label},
       {label + "a", "a-.b", "a..b", "a_b", three + "." + label}},
      {"email",
       {"o'brien@xn--e1a.example", "a=b@localhost", R"("a \"b"@c.example)", "a@[192.0.2.1]"},
       {R"("a"b"@c)", "a@[1]", "a@b@c", ".a@b", "a@b-"}},
      {"duration", {"PT604800S"}, {"P1S"}},
      {"date", {"0800-02-29", "0001-01-01"}, {"0000-01-01", "0100-02-29"}}};
  for (auto [format, valid, invalid] : cases) {
    for (Texts* texts : {&valid, &invalid}) {
      for (std::string& text : *texts) text = json(text).dump();
    }
    for (json schema :
         {json::object(), json{{"maxLength", 100}}, json{{"minLength", 1}, {"maxLength", 2083}}}) {
      schema["format"] = format;
      expect_answers(schema.dump(), valid, invalid);
    }
  }
  expect_answers(R"({"format": "hostname", "maxLength": 253})", {json(three).dump()}, {});
}

TEST(Grammar, AHostNameMayBeginWithManyLabelsOfOneCharacter) {
  for (std::string name = "ip6.arpa"; name.size() < 260; name.insert(0, "f.")) {
    static const Grammar kGrammar = grammar_of(R"({"format": "hostname"})");
    EXPECT_EQ(accepts(kGrammar, json(name).dump()), name.size() <= 253) << name;
  }
}

TEST(Grammar, AFormatHoldsBesideAChoice) {
  for (const char* choice :
       {R"("anyOf": [{"type": "string"}, {"type": "null"}])", R"("allOf": [{}])",
        R"("$ref": "#/$defs/a", "$defs": {"a": {}})", R"("enum": ["2024-02-29", "soon", null])"}) {
    expect_answers(fmt::format(R"({{"format": "date", {}}})", choice), {R"("2024-02-29")", "null"},
                   {R"("soon")"});
    expect_answers(fmt::format(R"({{"format": "int64", {}}})", choice), {R"("soon")"}, {});
  }
  EXPECT_FALSE(compile(R"({"format": "date", "anyOf": [{"format": "time"}]})"));
}

TEST(Grammar, AnyStringCanBeWritten) {
  const Grammar grammar = grammar_of(R"({"type": "string"})");
  for (int character = 0; character < 0x80; ++character) {
    const std::string text = json(std::string(1, static_cast<char>(character))).dump();
    EXPECT_TRUE(accepts(grammar, text)) << text;
  }
}

TEST(Grammar, APairOfSurrogatesIsOneCharacter) {
  expect_answers(R"({"pattern": "^[^\\uD83D\\uDE00]*$"})", {R"("a😁")"}, {R"("😀")"});
  expect_answers(R"({"pattern": "^\\uD83D\\uDE00+[\\uD800\\uDC00-\\uDBFF\\uDFFF]$"})", {R"("😀😀😁")"},
                 {R"("😀a")"});
}

TEST(Grammar, AReferenceMayHavePercentEscapes) {
  expect_answers(R"({"anyOf": [{"$ref": "#/$defs/a%3C%c3%a9%7E1"}, {"$ref": "#/$defs/b%20"}],
                     "$defs": {"a<é/": {"const": 1}, "b%20": {"const": 2}}})",
                 {"1", "2"}, {"3"});
}

TEST(Grammar, RoundMultiplesAreExactlyThose) {
  std::mt19937_64 dice(4);
  for (const int64_t divisor : {997, 1000, 1024, 3600, 86400, 1000000}) {
    const Grammar grammar = grammar_of(json{{"type", "integer"}, {"multipleOf", divisor}}.dump());
    for (int i = 0; i < 1000; ++i) {
      const int64_t step = divisor / std::array{1, 2, 3, 5, 8, 10, 997}[dice() % 7];
      const int64_t number = (static_cast<int64_t>(dice() % 20000) - 10000) * step;
      ASSERT_EQ(accepts(grammar, std::to_string(number)), number % divisor == 0)
          << number << " by " << divisor;
    }
  }
}

TEST(Grammar, HasTheRoomThatTheManualGives) {
  const json url{{"type", "string"}, {"format", "uri"}, {"minLength", 1}, {"maxLength", 2083}};
  expect_answers(json{{"prefixItems", {url, url}}, {"items", false}}.dump(),
                 {json{"a:b", "https://a/" + std::string(2073, 'b')}.dump()}, {});
  EXPECT_TRUE(compile(R"({"type": "string", "maxLength": 9000})"));
}

TEST(Grammar, LongStringsThatAreAlikeShareTheirRoom) {
  const json url{{"type", "string"}, {"format", "uri"}, {"maxLength", 2083}};
  const json text{{"type", "string"}, {"maxLength", 300}};
  const json optional{{"anyOf", {url, {{"type", "null"}}}}};
  expect_answers(json{{"prefixItems", {url, url, text, text, optional, url}}, {"items", false}}.dump(),
                 {R"(["a:b", "c:d", "\"", "", null, "e:f"])"},
                 {R"(["a:b", "c"])", json{"a:b", "a:b", "", std::string(301, 'a')}.dump()});
  const json overlapping{{"anyOf", {text, {{"const", "a"}}}}};
  expect_answers(json{{"prefixItems", {text, overlapping}}, {"items", false}}.dump(), {R"(["a", "a"])"}, {});
}

TEST(Grammar, MultiplesWithBoundsAreExactlyThose) {
  for (const auto& [least, most] : {std::pair<int64_t, int64_t>{0, 999'999'999'999'999},
                                    {-123'456'789'012, 5'555'555'555},
                                    {54'321, 765'432}}) {
    const Grammar grammar =
        grammar_of(json{{"multipleOf", 999}, {"minimum", least}, {"maximum", most}}.dump());
    for (const int64_t middle : {least, least / 10, least * 10, most, most / 10, most * 10}) {
      for (int64_t number = middle - 1000; number <= middle + 1000; ++number)
        ASSERT_EQ(accepts(grammar, std::to_string(number)),
                  number % 999 == 0 && least <= number && number <= most)
            << number;
    }
  }
}

TEST(Grammar, EachVisitOfAPartPaysForWhatItReads) {
  const json zeros = std::vector(1000, 0);
  for (const json& leaf : {json{{"type", "null"}, {"const", zeros}, {"enum", json::array({zeros})}},
                           json{{"type", std::vector<json>(1000, "null")}}}) {
    json schema{{"$defs", {{"0", leaf}}}, {"anyOf", {{{"$ref", "#/$defs/6"}}, {{"type", "null"}}}}};
    for (int level = 1; level <= 6; ++level)
      schema["$defs"][std::to_string(level)]["anyOf"] =
          std::vector(4, json{{"$ref", fmt::format("#/$defs/{}", level - 1)}});
    EXPECT_FALSE(compile(schema.dump()));
  }
}

TEST(Grammar, NumbersAreExactlyThoseWithinTheirBounds) {
  std::mt19937 dice(1);
  const auto random_number = [&] {
    const auto digits = [&](size_t count) {
      std::string text;
      while (text.size() < count) text += "0159"[dice() % 4];
      return text;
    };
    const std::string whole = std::to_string(std::stoi(digits(1 + dice() % 3)));
    return (dice() % 2 == 0 ? "-" : "") + whole + (dice() % 2 == 0 ? "" : "." + digits(1 + dice() % 2));
  };
  for (int round = 0; round < 200; ++round) {
    std::array bounds{random_number(), random_number()};
    std::ranges::sort(bounds, {}, [](const std::string& text) { return std::stod(text); });
    const bool is_whole = round % 2 == 0;
    const bool is_open = round % 3 == 0;
    const Grammar grammar = grammar_of(fmt::format(R"({{"type": ["number", "null"], "{}": {}, "{}": {} {}}})",
                                                   is_open ? "exclusiveMinimum" : "minimum", bounds[0],
                                                   is_open ? "exclusiveMaximum" : "maximum", bounds[1],
                                                   is_whole ? R"(, "multipleOf": 3)" : ""));
    for (size_t i = 0; i < 100; ++i) {
      const std::string text = i < 2 ? bounds[i] : random_number();
      const auto [number, least, most] =
          std::array{std::stod(text), std::stod(bounds[0]), std::stod(bounds[1])};
      const bool is_within = is_open ? least < number && number < most : least <= number && number <= most;
      const bool is_multiple = text.find('.') == text.npos && std::stoi(text) % 3 == 0;
      ASSERT_EQ(accepts(grammar, text), is_within && (!is_whole || is_multiple))
          << text << " in round " << round;
    }
  }
}

std::string random_expression(std::mt19937& dice, int depth) {
  constexpr std::array kAtoms{"a", "b", ".", "[^a]", R"(\d)", R"([\W1])", R"(\\)", "[\"-a]"};
  constexpr std::array kQuantifiers{"", "", "", "*", "+", "?", "{2}", "{0,2}", "{2,}", "{0}", "+?"};
  std::string expression;
  for (size_t left = 1 + dice() % 3; left > 0; --left) {
    if (depth > 0 && dice() % 3 == 0) {
      expression += "(" + random_expression(dice, depth - 1);
      expression += "|" + random_expression(dice, depth - 1) + ")";
    } else {
      expression += kAtoms[dice() % kAtoms.size()];
    }
    expression += kQuantifiers[dice() % kQuantifiers.size()];
  }
  return expression;
}

TEST(Grammar, PatternsAgreeWithTheStandardLibrarys) {
  std::mt19937 dice(2);
  for (int round = 0; round < 300; ++round) {
    const std::string expression =
        (round % 4 > 0 ? "^" : "") + random_expression(dice, 1) + (round % 3 > 0 ? "$" : "");
    const Grammar grammar =
        grammar_of(json{{"type", {"string", "null"}}, {"pattern", expression}, {"maxLength", 5}}.dump());
    const std::regex peer(expression);
    for (int i = 0; i < 60; ++i) {
      std::string text(dice() % 7, ' ');
      for (char& letter : text) letter = "aab1\\\"\n"[dice() % 7];
      ASSERT_EQ(accepts(grammar, json(text).dump()), text.size() <= 5 && std::regex_search(text, peer))
          << expression << " on " << json(text);
    }
  }
}

TEST(Grammar, ARefusalNamesItsCause) {
  std::string wide;
  for (int i = 0; i < 20000; ++i) wide += fmt::format(R"("p{}": true,)", i);
  const std::pair<std::string, std::string> cases[] = {
      {R"({"properties": {"a": {"oneOf": []}}})", "#/properties/a/oneOf is not supported"},
      {R"({"items": {"$ref": "#/$defs/a"}})", "#/items/$ref points to nothing"},
      {R"({"$ref": "other.json"})", "must point into this schema"},
      {R"({"$ref": "#"})", "refers to itself"},
      {R"({"enum": [1], "minimum": 2})", "#/minimum is not supported beside `enum`"},
      {R"({"type": "text"})", "#/type is not a type"},
      {R"({"format": "colour"})", "#/format is not a supported format"},
      {R"-({"pattern": "(?=a)"})-", "#/pattern has a lookaround"},
      {R"({"pattern": "\\1"})", "#/pattern has the escape `\\1`"},
      {R"({"multipleOf": 0.5})", "#/multipleOf must be a whole number"},
      {R"({"type": "integer", "minimum": 2, "maximum": 1})", "allows no answer"},
      {R"({"type": "object", "properties": {"a": {"$ref": "#"}}, "required": ["a"]})", "allows no answer"},
      {R"({"pattern": "a[ab]{40}$"})", "too large"},
      {R"({"maxLength": 1000000000})", "too large"},
      {R"({"items": {"multipleOf": 1000003}})", "ran out at #/items"},
      {R"({"minItems": 1000000000, "items": false})", "too large"},
      {R"({"properties": {)" + wide + R"("z": true}})", "too large"}};
  for (const auto& [schema, cause] : cases) {
    const Parsed<Bytes> bytes = compile(schema);
    EXPECT_THAT(bytes ? "taken" : bytes.error().message, HasSubstr(cause));
  }
}

// The slow twin of the tries and the ready-made masks.
TEST(Matcher, AllowsJustTheTokensThatItCanFollow) {
  std::mt19937 dice(3);
  for (const char* schema :
       {R"({"type": "object"})", R"({"type": "array", "items": {"type": "string", "maxLength": 5}})",
        R"({"type": "string", "pattern": "^.{2}[a-m é]*$"})"}) {
    const Grammar grammar = grammar_of(schema);
    std::vector<Token> answer;
    while (answer.size() < 12) answer = random_walk(grammar, tokenizer(), dice, 12);
    Matcher matcher(grammar, tokenizer());
    for (const Token next : answer) {
      std::vector<Token> expected;
      for (Token token = 0; token < tokenizer().size(); ++token) {
        Matcher tried = matcher;
        tried.push(token);
        if (!tried.has_strayed()) expected.push_back(token);
      }
      ASSERT_EQ(allowed_by(matcher), expected) << schema;
      matcher.push(next);
    }
  }
}

// Keyed requests' ids and seeds follow from the grammar, so a change of translation needs an upgrade step.
TEST(Grammar, TheTranslationIsTheReleasedOne) {
  const Bytes bytes =
      compile(R"({"properties": {"a": {"format": "date"}, "b": {"items": {"$ref": "#"}, "minimum": 0.5}}})")
          .value();
  EXPECT_EQ(XXH3_64bits(bytes.data(), bytes.size()), 350717564710268531U);
}

// In the encoding of 0.10.0, for lists of lists and of strings of one character. Its masks must never change.
TEST(Matcher, ASavedGrammarKeepsItsMasks) {
  Bytes saved;
  boost::algorithm::unhex(
      std::string(
          "01000000020000000e000000000000000300000005000000090000000a0000000b0000000d0000000e00000010000000"
          "1100000012000000120000001600000019000000190000002200220000010000005b005b000102000000000200020006"
          "00000061007a000003000000c300c30000040000002200220000050000005b005b0001020000005d005d000200020000"
          "000200020007000000220022000006000000a900a900000300000061007a000008000000c300c3000009000000000100"
          "01000a0000002c002c00000b0000005d005d000200020000220022000007000000a900a900000800000020002000000c"
          "0000002200220000050000005b005b0001020000000002000200070000002200220000050000005b005b000102000000"
          "000200020007000000"),
      std::back_inserter(saved));
  Matcher matcher(Grammar::decode(saved, tokenizer().size()).value(), tokenizer());
  std::vector<std::string> masks;
  for (const uint8_t byte : std::string_view(R"([[], "é"])")) {
    matcher.push(kFirstByte + byte);
    std::set<std::string> spellings;
    for (const Token token : allowed_by(matcher))
      spellings.emplace(token == kEnd ? "END" : tokenizer().bytes_of(token));
    masks.push_back(fmt::format("{}", fmt::join(spellings, "|")));
  }
  EXPECT_THAT(masks, testing::ElementsAre("\"|[|]", "\"|[|]", ",|]", " | \"| [|\"|[", "\"|[",
                                          "a|b|c|d|e|f|g|h|i|j|k|l|m|n|o|p|q|r|s|t|u|v|w|x|y|z|\xC3|é",
                                          "\xA9", "\"", ",|]", "END"));
}

}  // namespace
}  // namespace moehub
