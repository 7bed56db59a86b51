#include "text/request_parsing.h"

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "model/presets.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

Parsed<ParsedGeneration> parse_text(std::string_view text) {
  return parse_request_body(text).and_then(
      [](const json& body) { return parse_completion(body, *Tokenizer::synthetic(), *find_preset("tiny")); });
}

// With a three-token prompt, unless `fields` has its own.
Parsed<ParsedGeneration> parse(const std::string& fields) {
  return parse_text(R"({"prompt": [5, 6, 7], )" + fields + "}");
}

std::string prompt_of(size_t tokens) { return R"("prompt": )" + json(std::vector(tokens, 5)).dump(); }

TEST(RequestParsing, ResolvesEverySetting) {
  const ParsedGeneration request = parse(R"("max_tokens": 9.0, "temperature": 0.8, "top_p": 0.95, "top_k": 40,
                                            "seed": 0, "stop": ["x", "", "y"], "ignore_eos": true)")
                                       .value();
  EXPECT_EQ(request.generation, (Generation{{5, 6, 7}, {0, 52429, 62259, 40}, 9, true, {}, {"x", "y"}}));
  EXPECT_TRUE(request.seed_given);
}

TEST(RequestParsing, NullNeutralAndUnknownFieldsChangeNothing) {
  const ParsedGeneration request =
      parse(R"("max_tokens": null, "seed": null, "stop": null, "temperature": null,
      "top_k": -1, "n": 1, "frequency_penalty": 0.0, "logit_bias": {}, "logprobs": null, "echo": false,
      "response_format": {"type": "text"}, "user": "u", "something_new": [1])")
          .value();
  EXPECT_EQ(request.generation, (Generation{.prompt = {5, 6, 7}, .max_tokens = kDefaultMaxTokens}));
  EXPECT_FALSE(request.seed_given);
}

TEST(RequestParsing, TakesEveryFormOfOnePrompt) {
  const std::vector<Token> hello = Tokenizer::synthetic()->encode("Hello");
  EXPECT_EQ(parse(R"("prompt": "Hello")")->generation.prompt, hello);
  EXPECT_EQ(parse(R"("prompt": ["Hello"])")->generation.prompt, hello);
  EXPECT_THAT(parse(R"("prompt": [[0, 4095]])")->generation.prompt, ElementsAre(0, 4095));
}

TEST(RequestParsing, SeedsKeepAllTheirBits) {
  EXPECT_EQ(parse(R"("seed": 18446744073709551614)")->generation.sampling.seed, UINT64_MAX - 1);
  EXPECT_EQ(parse(R"("seed": -2)")->generation.sampling.seed, UINT64_MAX - 1);
}

TEST(RequestParsing, SeedMinusOneIsNoSeed) {
  EXPECT_FALSE(parse(R"("seed": -1)")->seed_given);
  EXPECT_EQ(parse(R"("seed": -1.0)")->generation, parse(R"("seed": null)")->generation);
  EXPECT_TRUE(parse(R"("seed": 18446744073709551615)")->seed_given);
}

TEST(RequestParsing, TakesToolsThatMayNotBeCalled) {
  EXPECT_TRUE(parse(R"("tools": [{"type": "function"}], "tool_choice": "none")"));
  EXPECT_TRUE(parse(R"("functions": [{"name": "f"}], "function_call": "none")"));
  EXPECT_EQ(parse(R"("tools": [{"type": "function"}], "tool_choice": "auto")").error().field, "tools");
}

TEST(RequestParsing, NamesAnUnpairedSurrogate) {
  for (const char* prompt : {R"("prompt": "Ferry \ud83d")", R"("prompt": "\ude00 Ferry")"}) {
    EXPECT_THAT(parse(prompt).error().message, HasSubstr("unpaired surrogate"));
  }
}

TEST(RequestParsing, ReadsExtrasInFixedPoint) {
  EXPECT_EQ(
      parse(R"("presence_penalty": -0.5, "frequency_penalty": 2, "repetition_penalty": 1.25, "min_p": 0.25,
                     "logit_bias": {"10": -100, "9": 1, "8": 0}, "logprobs": 0, "echo": true, "max_tokens": 0)")
          ->generation.extras.value(),
      (Extras{-32768, 131072, 81920, 16384, {{9, 65536}, {10, -6553600}}, 0, true, true}));
  EXPECT_EQ(parse(R"("logprobs": true, "top_logprobs": 3)")->generation.extras.value().top_logprobs, 3);
  EXPECT_FALSE(parse(R"("logprobs": false, "min_p": 0, "logit_bias": {"8": 0})")->generation.extras);
}

TEST(RequestParsing, ScoresMustFitInARecord) {
  EXPECT_TRUE(parse(R"("logprobs": 20, "max_tokens": 6241)"));
  EXPECT_THAT(parse(R"("logprobs": 20, "max_tokens": 6241, "echo": true)").error().message,
              HasSubstr("6241 tokens, but the request needs 6243"));
}

TEST(RequestParsing, UnusedExtrasLeaveTheStoredBytesAsTheyWere) {
  struct Released {
    std::vector<Token> prompt;
    Sampling sampling;
    uint32_t max_tokens;
    bool ignore_eos;
    std::vector<std::string> stop;
  };
  Bytes released;
  wire::encode(Released{{5, 6, 7}, {}, 9, false, {"x"}}, released);
  for (const bool extras : {false, true}) {
    const Generation generation =
        parse(std::string(R"("max_tokens": 9, "stop": "x", "min_p": )") + (extras ? "0.5" : "0"))->generation;
    Bytes bytes;
    wire::encode(generation, bytes);
    EXPECT_EQ(bytes != released, extras);
    Generation read;
    ASSERT_TRUE(wire::decode(bytes, read));
    EXPECT_EQ(read, generation);
  }
}

TEST(RequestParsing, RefusalsNameTheField) {
  const std::tuple<std::string, std::string, std::vector<std::string>> cases[] = {
      {"prompt", "missing_required_parameter", {"null"}},
      {"prompt", "invalid_type", {"5", "{}", "[1.5]", "[1, \"a\"]", "[[[1]]]"}},
      {"prompt", "invalid_value", {"\"\"", "[]", "[4096]", "[-1]", "[4294967297]"}},
      {"prompt", "unsupported_parameter", {R"(["a", "b"])"}},
      {"max_tokens", "invalid_type", {"\"5\"", "1.5", "true", "1e300"}},
      {"max_tokens", "invalid_value", {"0", "-1"}},
      {"max_tokens", "context_length_exceeded", {"32766", "4294967297", "18446744073709551615"}},
      {"temperature", "invalid_value", {"-0.1", "2.1"}},
      {"temperature", "invalid_type", {"\"hot\""}},
      {"top_p", "invalid_value", {"1.01", "-1"}},
      {"top_k", "invalid_value", {"-2"}},
      {"seed", "invalid_type", {"0.5", "\"1\"", "18446744073709551616"}},
      {"stop", "invalid_type", {"1", "[1]", "{}"}},
      {"stop",
       "invalid_value",
       {json(std::string(kMaxStopBytes + 1, 'x')).dump(),
        json(std::vector<std::string>(kMaxStopStrings + 1, "x")).dump()}},
      {"ignore_eos", "invalid_type", {"1"}},
      {"n", "unsupported_parameter", {"2"}},
      {"logprobs", "invalid_value", {"-1", "21"}},
      {"logprobs", "invalid_type", {"\"yes\"", "0.5"}},
      {"top_logprobs", "invalid_value", {"21"}},
      {"logit_bias", "invalid_type", {"[]", R"({"5": "1"})"}},
      {"logit_bias", "invalid_value", {R"({"5": 101})", R"({"4096": 1})", R"({"a": 1})", R"({"05": 1})"}},
      {"presence_penalty", "invalid_value", {"2.1"}},
      {"frequency_penalty", "invalid_value", {"-2.1"}},
      {"repetition_penalty", "invalid_value", {"0", "11"}},
      {"min_p", "invalid_value", {"1.1"}},
      {"echo", "invalid_type", {"1"}},
  };
  for (const auto& [field, code, values] : cases) {
    for (const std::string& value : values) {
      const auto request = parse(json(field).dump().append(": ").append(value));
      ASSERT_FALSE(request) << field << " " << value;
      EXPECT_EQ(request.error().field, field) << value;
      EXPECT_EQ(request.error().code, code) << field << " " << value;
      EXPECT_THAT(request.error().message, HasSubstr(field));
    }
  }
}

TEST(RequestParsing, PromptAndAnswerShareTheContext) {
  EXPECT_EQ(parse(R"("max_tokens": 32765)")->generation.max_tokens, 32765);
  EXPECT_THAT(parse(R"("max_tokens": 40000)").error().message, AllOf(HasSubstr("32768"), HasSubstr("40003")));
  EXPECT_EQ(parse(prompt_of(32767))->generation.max_tokens, 1);
  EXPECT_EQ(parse(prompt_of(32768)).error().field, "prompt");
  EXPECT_EQ(parse(R"("prompt": ")" + std::string(1 << 20, 'a') + '"').error().code,
            "context_length_exceeded");
}

TEST(RequestParsing, RefusesBadJsonWithoutQuotingIt) {
  for (const std::string& text :
       {std::string(), std::string("[]"), std::string(R"({"prompt": "private)"),
        std::string("{\"prompt\": \"private\xFF\"}"), std::string(R"({"prompt": "private\ud800"})"),
        std::string("{}\0private", 10), std::string(R"({"seed": 1e999})")}) {
    const RequestError error = parse_text(text).error();
    EXPECT_EQ(error.code, "invalid_json");
    EXPECT_THAT(error.message, testing::Not(HasSubstr("private")));
  }
  EXPECT_THAT(parse_text(std::string(1 << 20, '[')).error().message, HasSubstr("32 levels"));
  EXPECT_THAT(parse(prompt_of(kMaxJsonValues)).error().message, HasSubstr("262144 values"));
}

}  // namespace
}  // namespace moehub
