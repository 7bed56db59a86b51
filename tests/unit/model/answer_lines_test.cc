#include "model/answer_lines.h"

#include <sstream>

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "model/answer.h"
#include "model/presets.h"
#include "model/synthetic.h"

namespace moehub {
namespace {

using nlohmann::json;

class AnswerLinesTest : public testing::Test {
 protected:
  std::vector<json> answer(const std::string& input) {
    std::istringstream in(input);
    std::stringstream out;
    outcome_ = answer_lines(model_, in, out, {.threads = 4});
    std::vector<json> lines;
    for (std::string line; std::getline(out, line);) lines.push_back(json::parse(line));
    return lines;
  }

  ModelConfig config_ = *find_preset("tiny");
  ModelFolder model_{config_, 0, Tokenizer::synthetic(), std::make_shared<SyntheticWeights>(config_)};
  Result<> outcome_;
};

TEST_F(AnswerLinesTest, KeepsTheOrderAndTakesFilesAsEditorsSaveThem) {
  std::string input = "\xEF\xBB\xBF";
  for (int length = 40; length > 0; length -= 5) {
    input += fmt::format(
        "{{\"prompt\": [300], \"seed\": 3, \"max_tokens\": {}, \"ignore_eos\": true}}\r\n \r\n", length);
  }
  const std::vector<json> lines = answer(input);
  EXPECT_TRUE(outcome_);
  ASSERT_EQ(lines.size(), 8);
  const Answer longest =
      reference_answer(ReferenceModel(*model_.weights), nullptr, {{300}, {.seed = 3}, 40, true}).value();
  for (size_t index = 0; index < lines.size(); ++index) {
    const std::vector<Token> tokens(longest.tokens.begin(), longest.tokens.end() - 5 * index);
    EXPECT_EQ(lines[index], json({{"token_ids", tokens},
                                  {"text", model_.tokenizer->decode(tokens)},
                                  {"finish_reason", "length"}}));
  }
}

TEST_F(AnswerLinesTest, AStopStringEndsTheAnswer) {
  json request = {{"prompt", "Hello"}, {"max_tokens", 30}, {"ignore_eos", true}};
  const std::string whole = answer(request.dump()).at(0)["text"];
  request["stop"] = " ";
  const json stopped = answer(request.dump()).at(0);
  EXPECT_EQ(stopped["text"], whole.substr(0, whole.find(' ')));
  EXPECT_EQ(stopped["finish_reason"], "stop");
}

TEST_F(AnswerLinesTest, ExpectedTokensAreNotTakenOnTrust) {
  json request = {{"prompt", "Hello"}, {"max_tokens", 9}};
  const json right = answer(request.dump()).at(0);
  request["expected_token_ids"] = right["token_ids"];
  request["expected_token_ids"][4] = 7;
  EXPECT_EQ(answer(request.dump()).at(0), right);
  request["expected_token_ids"][4] = -1;
  EXPECT_TRUE(answer(request.dump()).empty());
  EXPECT_THAT(outcome_.error().message, testing::StartsWith("line 1: `expected_token_ids`"));
}

TEST_F(AnswerLinesTest, NamesABadLineAfterAnsweringThoseBefore) {
  const std::string good = "{\"prompt\": \"a\", \"max_tokens\": 2}\n";
  EXPECT_EQ(answer(good + "\n{\"prompt\": 5}\n" + good).size(), 1);
  EXPECT_THAT(outcome_.error().message, testing::StartsWith("line 3: `prompt`"));
}

}  // namespace
}  // namespace moehub
