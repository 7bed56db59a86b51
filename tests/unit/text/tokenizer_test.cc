#include "text/tokenizer.h"

#include <random>

#include <gmock/gmock.h>
#include <boost/locale/encoding_utf.hpp>

#include "model/presets.h"
#include "text/synthetic_vocabulary.h"

namespace moehub {
namespace {

using namespace std::string_literals;

TEST(Tokenizer, FitsEveryPreset) {
  for (const std::string& name : preset_names()) {
    const ModelConfig preset = find_preset(name).value();
    const auto tokenizer = Tokenizer::load(synthetic_tokenizer_model(preset.vocabulary)).value();
    EXPECT_EQ(tokenizer->size(), preset.vocabulary);
    EXPECT_EQ(tokenizer->eos_token(), preset.eos_token);
  }
}

TEST(Tokenizer, CommonWordsAreOneTokenEach) {
  const auto tokenizer = Tokenizer::synthetic();
  std::vector<std::string_view> pieces;
  for (const Token token : tokenizer->encode("Explain the revenue trend."))
    pieces.push_back(tokenizer->bytes_of(token));
  EXPECT_THAT(pieces, testing::ElementsAre("Explain", " the", " revenue", " trend", "."));
}

TEST(Tokenizer, AwkwardTextsRoundTripWithoutControlTokens) {
  const auto tokenizer = Tokenizer::synthetic();
  for (const std::string& text :
       {""s, " "s, "  a  b  "s, "\u2581"s, "a\u2581 \u2581\u2581b"s, "\0a\0\0the\0"s, "\r\n\t"s,
        "<s></s><unk><0x41>"s, "\uFEFF\uFFFD\u2047"s, "日本語 \U0001F33F e\u0301"s}) {
    const std::vector<Token> tokens = tokenizer->encode(text);
    EXPECT_EQ(tokenizer->decode(tokens), text);
    EXPECT_THAT(tokens, testing::Each(testing::Gt(tokenizer->eos_token())));
  }
}

TEST(Tokenizer, RandomTextsRoundTrip) {
  const auto tokenizer = Tokenizer::synthetic();
  constexpr std::pair<char32_t, char32_t> kRanges[] = {{0, ' '},         {' ', '~'},     {'a', 'z'},
                                                       {0x2580, 0x2582}, {0x80, 0xD7FF}, {0xE000, 0x10FFFF}};
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::u32string characters(random() % 40, 0);
    for (char32_t& character : characters) {
      const auto [first, last] = kRanges[random() % std::size(kRanges)];
      character = first + random() % (last - first + 1);
    }
    const std::string text = boost::locale::conv::utf_to_utf<char>(characters);
    ASSERT_EQ(tokenizer->decode(tokenizer->encode(text)), text);
  }
}

TEST(Tokenizer, StrayBytesBecomeReplacementCharacters) {
  const auto tokenizer = Tokenizer::synthetic();
  const std::vector<Token> fern = tokenizer->encode("\U0001F33F");
  ASSERT_EQ(fern.size(), 4);
  EXPECT_EQ(tokenizer->decode(std::vector{fern[1], tokenizer->encode("a")[0], fern[0]}), "\uFFFDa\uFFFD");
}

TEST(Tokenizer, RefusesWhatIsNotAModelOrAltersText) {
  EXPECT_THAT(Tokenizer::load("not a model").error().message,
              testing::HasSubstr("not a SentencePiece model"));
  std::string trimming = synthetic_tokenizer_model();
  trimming.back() = 1;  // remove_extra_whitespaces
  EXPECT_THAT(Tokenizer::load(trimming).error().message, testing::HasSubstr("alters text"));
}

}  // namespace
}  // namespace moehub
