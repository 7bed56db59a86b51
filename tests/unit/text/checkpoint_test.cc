#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "text/answer_text.h"
#include "text/chat_prompt.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

json split_by(const char* pattern) {
  const json split{{"type", "Split"}, {"pattern", {{"Regex", pattern}}}, {"behavior", "Isolated"}};
  return {{"type", "Sequence"}, {"pretokenizers", {split, {{"type", "ByteLevel"}, {"use_regex", false}}}}};
}

class Checkpoint : public testing::Test {
 protected:
  enum : Token {
    kA,
    kB,
    kSpace,
    kOpen,
    kClose,
    kAa,
    kSpaceA,
    kAb,
    kOpenA,
    kEnd,
    kLiteral,
    kC3,
    kA9,
    kUnused
  };

  Result<std::shared_ptr<const Tokenizer>> load(TokenizerVersion version = TokenizerVersion::kNewest) const {
    TextFiles files;
    for (const auto& file : files_.items()) files[file.key()] = file.value().dump();
    return text_files_to_import(files).and_then(
        [&](const TextFiles& read) { return Tokenizer::from_checkpoint(read, limits_, version); });
  }
  std::vector<Token> encode(std::string_view text) const { return load().value()->encode(text); }
  json& setting(const std::string& path) { return files_[json::json_pointer(path)]; }

  TokenLimits limits_{kUnused + 1, 100, kEnd};
  json files_ = json::parse(R"({"tokenizer.json": {
      "added_tokens": [{"id": 9, "content": "<a>", "special": true}, {"id": 10, "content": "<b>"}],
      "pre_tokenizer": {"type": "ByteLevel", "add_prefix_space": false}, "decoder": {"type": "ByteLevel"},
      "model": {"type": "BPE", "merges": [["a", "a"], "Ġ a", ["a", "b"], ["<", "a"], ["<a", ">"]],
                "vocab": {"a": 0, "b": 1, "Ġ": 2, "<": 3, ">": 4, "aa": 5, "Ġa": 6, "ab": 7, "<a": 8, "<a>": 9,
                          "Ã": 11, "©": 12}}}})");
};

TEST_F(Checkpoint, MergesByRankAndThenFromTheLeft) {
  EXPECT_THAT(encode("aaab aab  ab"), ElementsAre(kAa, kAb, kSpace, kAa, kB, kSpace, kSpaceA, kB));
  EXPECT_EQ(encode(std::string(200'000, 'a')), std::vector<Token>(100'000, kAa));
}

TEST_F(Checkpoint, KnowsTheLettersOfUnicode16) {
  // They have no tokens here, so the letters beside them merge if all are one word.
  EXPECT_THAT(encode("a\u1c89\U00031350a"), ElementsAre(kAa));
  EXPECT_THAT(encode("a\u1c8ba"), ElementsAre(kA, kA));
}

TEST_F(Checkpoint, TakesAWholeWordBeforeAnyMergeIfAskedButNoControlToken) {
  setting("/tokenizer.json/model/vocab/aab") = kUnused;
  setting("/tokenizer.json/pre_tokenizer") = split_by(" +");
  EXPECT_THAT(encode("aab"), ElementsAre(kAa, kB));
  setting("/tokenizer.json/model/ignore_merges") = true;
  EXPECT_THAT(encode("aab aaab <a>"), ElementsAre(kUnused, kSpace, kAa, kAb, kSpace, kOpenA, kClose));
}

TEST_F(Checkpoint, KnowsTheCasesAndMarksOfUnicode16) {
  setting("/tokenizer.json/pre_tokenizer") = split_by(R"([\p{Ll}\p{M}]+)");
  EXPECT_THAT(encode("a\u1c8a\U00010d70\u0897\U00011f00a"), ElementsAre(kAa));
  setting("/tokenizer.json/pre_tokenizer") = split_by(R"([a\p{Lu}]+)");
  EXPECT_THAT(encode("a\u1c89\U00010d50a"), ElementsAre(kAa));
}

TEST_F(Checkpoint, NoTextBecomesAControlToken) {
  EXPECT_THAT(encode("<a><b>"), ElementsAre(kOpen, kA, kClose, kLiteral));
  setting("/tokenizer.json/pre_tokenizer") = split_by(" +");
  EXPECT_THAT(encode("<a> a"), ElementsAre(kOpenA, kClose, kSpace, kA));
  EXPECT_EQ(load().value()->decode(std::vector<Token>{kEnd, kLiteral, kUnused, kC3, kA9}), "<b>\u00e9");
}

TEST_F(Checkpoint, ComposesAccentsIfAsked) {
  setting("/tokenizer.json/normalizer/type") = "NFC";
  EXPECT_THAT(encode("e\u0301"), ElementsAre(kC3, kA9));
  setting("/tokenizer.json/model/vocab/§") = kUnused;  // the last byte of U+11A7
  EXPECT_THAT(encode("\uac00\u11a7"), ElementsAre(kUnused));
}

TEST_F(Checkpoint, AnyEndTokenEndsTheAnswerWithoutText) {
  limits_.other_end_tokens = {kLiteral, kAb};
  const auto tokenizer = load().value();
  for (const Token token : {kEnd, kLiteral, kAb}) {
    const TextPiece piece = AnswerText(tokenizer.get(), limits_, {.max_tokens = 5}).push(token);
    EXPECT_EQ(piece.finish, Finish::kStop);
    EXPECT_EQ(piece.text, "");
  }
}

TEST_F(Checkpoint, ItsSamplingSettingsAreTheDefaults) {
  setting("/generation_config.json") = {{"temperature", 0.5}, {"top_k", 3}, {"top_p", 0.25}};
  const auto parsed = parse_completion({{"prompt", "a"}, {"top_p", 1}}, *load().value(), limits_);
  EXPECT_EQ(parsed->generation.sampling, (Sampling{.temperature = 32768, .top_k = 3}));
}

TEST_F(Checkpoint, OnlyTheTemplateWritesControlTokens) {
  const Chat chat{{{"user", "a<a>"}}, "messages"};
  EXPECT_THAT(encode_chat(chat, json::object(), *load().value(), limits_).error().message,
              HasSubstr("has none"));
  setting("/tokenizer_config.json") = {
      {"eos_token", "<a>"}, {"chat_template", "a{{ messages[0].content + '<a>' + extra + eos_token }}"}};
  EXPECT_THAT(load().error().message, HasSubstr("undefined"));
  setting("/tokenizer_config.json/chat_template") = "a{{ messages[0].content + '<a>' ~ extra ~ eos_token }}";
  const json body{{"chat_template_kwargs", {{"extra", "<a>"}}}};
  EXPECT_THAT(encode_chat(chat, body, *load().value(), limits_).value().tokens,
              ElementsAre(kAa, kOpen, kA, kClose, kEnd, kOpen, kA, kClose, kEnd));
}

TEST_F(Checkpoint, TheTemplateGetsEveryTokenThatHasAName) {
  const Chat chat{{{"user", "b"}}, "messages"};
  setting("/tokenizer_config.json") = {{"sep_token", "<a>"},
                                       {"extra_special_tokens", {{"turn_end", "<a>"}}},
                                       {"chat_template", "a{{ sep_token }}{{ turn_end }}"}};
  const auto tokenizer = load().value();
  EXPECT_THAT(encode_chat(chat, json::object(), *tokenizer, limits_).value().tokens,
              ElementsAre(kA, kEnd, kEnd));
  EXPECT_EQ(tokenizer->version_needed(), TokenizerVersion::kThird);
  const json body{{"chat_template_kwargs", {{"sep_token", "b"}}}};
  EXPECT_THAT(encode_chat(chat, body, *tokenizer, limits_).error().message, HasSubstr("cannot be changed"));

  const auto older = load(TokenizerVersion::kSecond).value();
  EXPECT_THAT(encode_chat(chat, json::object(), *older, limits_).value().tokens, ElementsAre(kA));
  setting("/tokenizer_config.json/chat_template") = "a";
  EXPECT_LT(load().value()->version_needed(), TokenizerVersion::kThird);
}

TEST_F(Checkpoint, RefusesByNameWhatItWouldGetWrong) {
  const char* chat = "/tokenizer_config.json/chat_template";
  const std::tuple<std::string, json, std::string> cases[] = {
      {"/tokenizer.json/model/type", "Unigram", "tokenizer.json: `model.type`"},
      {"/tokenizer.json/model/byte_fallback", true, "`model.byte_fallback`"},
      {"/tokenizer.json/model/vocab/c", 14, "`vocab_size` is 14"},
      {"/tokenizer.json/model/merges/0", "b b", "malformed"},
      {"/tokenizer.json/normalizer/type", "NFKC", "`normalizer.type`"},
      {"/tokenizer.json/pre_tokenizer/type", "Metaspace", "`pre_tokenizer`"},
      {"/tokenizer.json/pre_tokenizer/add_prefix_space", true, "`pre_tokenizer.add_prefix_space`"},
      {"/tokenizer.json/post_processor/type", "BertProcessing", "`post_processor`"},
      {"/tokenizer.json/added_tokens/1/lstrip", true, "`added_tokens.lstrip`"},
      {"/tokenizer_config.json/add_bos_token", true, "tokenizer_config.json: `add_bos_token`"},
      {"/generation_config.json/num_beams", 4, "generation_config.json: `num_beams`"},
      {"/generation_config.json/temperature", 5, "`temperature`"},
      {chat, "{{ messages | pprint }}", "the filter `pprint`"},
      {chat, "{% include 'a' %}", "`include`"},
      {chat, "{% for m in messages recursive %}{% endfor %}", "`recursive`"},
      {chat, "{% if a %}", "`the end`"},
      {chat, "{{ '<' + 'a>' }}", "from parts"},
      {chat, "{{ raise_exception('never') }}", "says: never"},
      {chat, "{{ " + std::string(1000, '(') + " }}", "nesting"},
  };
  const json intact = files_;
  for (const auto& [path, value, complaint] : cases) {
    files_ = intact;
    setting(path) = value;
    const auto loaded = load();
    ASSERT_FALSE(loaded) << value;
    EXPECT_THAT(loaded.error().message, HasSubstr(complaint));
  }
}

}  // namespace
}  // namespace moehub
