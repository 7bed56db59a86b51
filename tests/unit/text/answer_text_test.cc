#include "text/answer_text.h"

#include <algorithm>
#include <random>

#include <gmock/gmock.h>

#include "model/presets.h"
#include "text/utf8.h"

namespace moehub {
namespace {

using testing::ElementsAre;

class AnswerTextTest : public testing::Test {
 protected:
  AnswerText start(const Generation& generation) { return {tokenizer_.get(), config_, generation}; }

  // Pushes tokens until one finishes the answer.
  std::vector<std::string> pieces(const Generation& generation, const std::vector<Token>& tokens) {
    AnswerText text = start(generation);
    AnswerText finish_only = start(generation);
    std::vector<std::string> texts;
    for (const Token token : tokens) {
      const TextPiece piece = text.push(token);
      EXPECT_EQ(finish_only.push_for_finish(token), piece.finish);
      texts.push_back(piece.text);
      finish_ = piece.finish;
      if (finish_ != Finish::kNone) break;
    }
    return texts;
  }

  std::vector<Token> encode(std::string_view text) { return tokenizer_->encode(text); }

  std::shared_ptr<const Tokenizer> tokenizer_ = Tokenizer::synthetic();
  ModelConfig config_ = *find_preset("tiny");
  Finish finish_ = Finish::kNone;
};

TEST_F(AnswerTextTest, HoldsAnUnfinishedCharacter) {
  EXPECT_THAT(pieces({.max_tokens = 9}, encode("a日b")), ElementsAre("a", "", "", "日", "b"));
  EXPECT_EQ(finish_, Finish::kNone);
  EXPECT_THAT(pieces({.max_tokens = 2}, encode("a日b")), ElementsAre("a", "\uFFFD"));
  EXPECT_EQ(finish_, Finish::kLength);
}

TEST_F(AnswerTextTest, TheEndTokenStopsUnlessIgnoredAndWinsOverLength) {
  const std::vector<Token> tokens = {encode("a")[0], config_.eos_token, encode("b")[0]};
  EXPECT_THAT(pieces({.max_tokens = 2}, tokens), ElementsAre("a", ""));
  EXPECT_EQ(finish_, Finish::kStop);
  EXPECT_THAT(pieces({.max_tokens = 3, .ignore_eos = true}, tokens), ElementsAre("a", "", "b"));
  EXPECT_EQ(finish_, Finish::kLength);
}

TEST_F(AnswerTextTest, HoldsAPossibleStopStringAndReleasesAFalseStart) {
  EXPECT_THAT(pieces({.max_tokens = 9, .stop = {"he mark"}}, encode(" the data the market grew")),
              ElementsAre(" t", "he data", " t", ""));
  EXPECT_EQ(finish_, Finish::kStop);
  EXPECT_THAT(pieces({.max_tokens = 1, .stop = {"he mark"}}, encode(" the")), ElementsAre(" the"));
}

TEST_F(AnswerTextTest, FlushGivesWhatWasHeld) {
  AnswerText text = start({.max_tokens = 9, .stop = {"ab"}});
  EXPECT_EQ(text.push(encode("a")[0]).text, "");
  EXPECT_EQ(text.push(encode("日")[0]).text, "");
  EXPECT_EQ(text.flush(), "a\uFFFD");
  EXPECT_EQ(text.flush(), "");
}

TEST_F(AnswerTextTest, WorksWithoutATokenizer) {
  AnswerText text(nullptr, config_, {.max_tokens = 2, .stop = {"a"}});
  EXPECT_EQ(text.push(encode("a")[0]).finish, Finish::kNone);
  EXPECT_EQ(text.push(encode("a")[0]).finish, Finish::kLength);
}

TEST_F(AnswerTextTest, AgreesWithSearchingTheWholeText) {
  std::mt19937 random(1);
  const auto random_text = [&](size_t characters) {
    std::string text;
    while (characters-- > 0) text += std::array{"a", "n", " ", "日"}[random() % 4];
    return text;
  };
  for (int round = 0; round < 3000; ++round) {
    const std::vector<Token> tokens = encode(random_text(40));
    const Generation generation{.max_tokens = static_cast<uint32_t>(tokens.size()),
                                .stop = {random_text(2 + random() % 4), random_text(2 + random() % 4)}};
    size_t count = 0;
    size_t cut = std::string::npos;
    std::string whole;
    while (count < tokens.size() && cut == std::string::npos) {
      whole = tokenizer_->decode(std::span(tokens).first(++count));
      cut = std::min(whole.find(generation.stop[0]), whole.find(generation.stop[1]));
    }
    const std::vector<std::string> texts = pieces(generation, tokens);
    std::string joined;
    for (const std::string& text : texts) append_valid_utf8(text, /*more_may_follow=*/false, joined);
    ASSERT_EQ(joined, whole.substr(0, cut));
    ASSERT_EQ(texts.size(), count);
    ASSERT_EQ(finish_, cut == std::string::npos ? Finish::kLength : Finish::kStop);
  }
}

TEST_F(AnswerTextTest, AStopStringMatchesOnlyWhatIsSaidWithinOneMessage) {
  using enum Framing::Role;
  // Ids 0 and 1 have no text. In a script they are a bar and a colon.
  const Extras extras{.framing = Framing{.marks = {{0, kBeforeName}, {1, kBeforeBody}}}};
  const auto text_until = [&](const std::string& stop, std::string_view script) {
    std::vector<Token> tokens;
    for (const char letter : script)
      tokens.push_back(letter == '|' ? 0 : letter == ':' ? 1 : encode({&letter, 1}).at(0));
    Generation generation{.max_tokens = static_cast<uint32_t>(tokens.size()), .stop = {stop}};
    generation.extras = extras;
    std::string text;
    for (const std::string& piece : pieces(generation, tokens)) text += piece;
    return text;
  };
  EXPECT_EQ(text_until("ab", "|ab:a|ab:bab"), "abaabb");
  EXPECT_EQ(text_until("t", " to=t|t t:at"), " to=tt ta");
  EXPECT_EQ(text_until("t", "|t today"), "t ");
  EXPECT_EQ(text_until("b", "no body"), "no ");
}

}  // namespace
}  // namespace moehub
