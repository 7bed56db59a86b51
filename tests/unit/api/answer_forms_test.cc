// Every form of an answer agrees, for random tokens in each family's syntax, however the answer ends.

#include <random>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/byte_tokenizer.h"
#include "text/utf8.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::HasSubstr;

constexpr Token kEnd = 2;

struct Family {
  const char* teaches;
  std::vector<std::string> phrases;  // with a bar between tokens
};

const std::vector<Family>& families() {
  static const std::vector<Family> all{
      {"<|tool_call|>",
       {"<tool_call>|[|{\"arguments\": {\"a\"|: 1}, \"name\": |\"f\"}", ",", "]", "<tool_call>"}},
      {R"(<think><tool_call>"arguments")",
       {"<think>|\n|Hm.", "<think>So", "\n|</|think>|\n\n", "\n<tool_call>|{\"name\": |\"f\"", ", \"a\": 1",
        "}|</tool_call>"}},
      {"<think><tool_call><arg_key>",
       {"<think>|Hm.", "</think>", "<tool_call>|f", "<arg_key>|a|</arg_key><arg_value>|1|</arg_value>",
        "</tool_call>"}},
      {"<|channel|><|message|>",
       {"^channel|analysis|^message", "^channel|final|^message", "^end|^start|assistant",
        " to=f|^channel|commentary| |json|^message"}}};
  return all;
}

std::vector<std::string> words_of(const std::string& phrase) {
  std::vector<std::string> words;
  std::istringstream stream(phrase);
  for (std::string word; std::getline(stream, word, '|');) words.push_back(word);
  return words;
}

std::string spelt_by(const json& scores, size_t skipped_first = 0, size_t skipped_last = 0) {
  std::vector<std::string> words;
  for (const json& score : scores) {
    const auto bytes = score["bytes"].get<std::vector<uint8_t>>();
    if (!bytes.empty()) words.emplace_back(bytes.begin(), bytes.end());
  }
  std::string text;
  for (size_t i = skipped_first; i + skipped_last < words.size(); ++i) text += words[i];
  return valid_utf8(text);
}

std::string text_of(const json& item) {
  return item.contains("arguments") ? item["arguments"] : item["content"][0]["text"];
}

class AnswerForms : public ServerFixture, public testing::WithParamInterface<size_t> {
 protected:
  void SetUp() override {
    const Family& family = families()[GetParam()];
    phrases_.insert(phrases_.end(), family.phrases.begin(), family.phrases.end());
    json file = byte_tokenizer_file();
    file["model"]["vocab"]["Ã"] = ids_["\xC3"];
    for (const std::string name : {"return", "start", "channel", "message", "end"}) {
      const Token id = ids_["^" + name] = kEnd + file["added_tokens"].size();
      file["added_tokens"].push_back({{"id", id}, {"content", "<|" + name + "|>"}, {"special", true}});
    }
    for (const std::string& phrase : phrases_) {
      for (const std::string& word : words_of(phrase)) {
        if (ids_.emplace(word, 200 + ids_.size()).second)
          file["added_tokens"].push_back({{"id", ids_[word]}, {"content", word}});
      }
    }
    const std::string chat_template = fmt::format("{{% if tools %}}{}{{% endif %}}:", family.teaches);
    tokenizer_ =
        Tokenizer::from_checkpoint({{"tokenizer.json", file.dump()}, {"chat_template.jinja", chat_template}},
                                   find_preset("tiny").value())
            .value();
    start();
  }

  std::vector<Token> tokens_of(const std::string& phrase) {
    std::vector<Token> tokens;
    for (const std::string& word : words_of(phrase)) tokens.push_back(ids_.at(word));
    return tokens;
  }

  // Each choice gets these tokens, with scores.
  ClientPtr answered(const std::string& route, json body, std::vector<Token> tokens, Finish finish) {
    body.update(
        json::parse(R"({"input": "hi", "messages": [{"role": "user", "content": "hi"}], "logprobs": true,
                                "tools": [{"type": "function", "name": "f"}], "stop": ["Note:", ">\n\n!"]})"));
    body["max_tokens"] = tokens.size() + (finish == Finish::kLength ? 0 : 2);
    if (finish == Finish::kStop) tokens.push_back(kEnd);
    std::vector<uint32_t> words;
    for (const Token token : tokens) words.insert(words.end(), {~static_cast<uint32_t>(words.size()), token});
    control_.clear();
    ClientPtr client = call("POST", "/v1/" + route, body);
    for (size_t i = 0; i < control_.count<Submit>(); ++i) {
      const Submit submit = control_.all<Submit>()[i];
      reply(Opened{submit.reader, submit.id, submit.request, 0});
    }
    for (const Submit& submit : control_.all<Submit>())
      reply(Delivered{submit.reader, 0, words, is_complete(finish) ? finish : Finish::kNone});
    for (const Submit& submit : control_.all<Submit>())
      reply(Ended{submit.reader, finish, static_cast<uint32_t>(tokens.size())});
    return client;
  }

  static void check_scores(const json& message) {
    const std::string text = message["text"];
    const json& scores = message["logprobs"];
    EXPECT_THAT(spelt_by(scores), HasSubstr(text));
    if (text.empty()) {
      EXPECT_EQ(spelt_by(scores), "");
    } else if (text.find("\uFFFD") == std::string::npos) {
      EXPECT_THAT(spelt_by(scores, 1, 0), Not(HasSubstr(text)));
      EXPECT_THAT(spelt_by(scores, 0, 1), Not(HasSubstr(text)));
    }
  }

  // Returns what was held back.
  static std::string check_events(const std::vector<json>& events, const json& output) {
    std::string streamed;
    std::string whole;
    json streamed_scores = json::array();
    json whole_scores = json::array();
    for (const json& event : events) {
      if (!event.contains("delta")) continue;
      streamed += event["delta"].get<std::string>();
      for (const json& score : event.value("logprobs", json())) streamed_scores.push_back(score);
    }
    for (const json& item : output) {
      whole += text_of(item);
      if (item["type"] != "message") continue;
      check_scores(item["content"][0]);
      for (const json& score : item["content"][0]["logprobs"]) whole_scores.push_back(score);
    }
    std::string held = events.back().contains("error") ? events.back()["error"].value("held_text", "") : "";
    EXPECT_EQ(streamed + held, whole);
    if (held.empty()) {
      EXPECT_EQ(streamed_scores, whole_scores);
    }
    return held;
  }

  // Reasoning, text and arguments.
  using Said = std::array<std::string, 3>;

  static void add_message(const json& message, Said& said) {
    said[0] += message.value("reasoning", "");
    if (message.value("content", json()).is_string()) said[1] += message["content"].get<std::string>();
    for (const json& call : message.value("tool_calls", json()))
      said[2] += call["function"]["arguments"].get<std::string>();
  }

  void check_all_forms(const std::vector<Token>& tokens, Finish finish) {
    const json output = answered("responses", {}, tokens, finish)->json().at("output");
    const std::string held =
        check_events(answered("responses", {{"stream", true}}, tokens, finish)->events(), output);
    Said expected;
    for (const json& item : output)
      expected[item["type"] == "reasoning" ? 0 : item["type"] == "message" ? 1 : 2] += text_of(item);
    std::array<Said, 3> streamed;
    for (const json& chunk :
         answered("chat/completions", {{"stream", true}, {"n", 3}}, tokens, finish)->events()) {
      if (chunk.contains("choices"))
        add_message(chunk["choices"][0]["delta"], streamed.at(chunk["choices"][0]["index"]));
      if (!chunk.contains("error")) continue;
      EXPECT_EQ(chunk["error"].value("held_text", ""), held);
    }
    EXPECT_THAT(streamed, testing::Each(held.empty() ? expected : streamed[0]));
    if (!is_complete(finish)) return;
    Said whole;
    add_message(
        answered("chat/completions", {{"n", 3}}, tokens, finish)->json().at("choices").at(2)["message"],
        whole);
    EXPECT_EQ(whole, expected);
  }

  std::vector<std::string> phrases_{"No", "te", ". ", "\n", "<", "\xC3|\xA9"};
  std::map<std::string, Token> ids_{{"\xC3", 0xC3}, {"\xA9", 0xA9}};
};

TEST_P(AnswerForms, AgreeWhereverAnAnswerIsCut) {
  std::mt19937 dice(GetParam());
  for (int round = 0; round < 12; ++round) {
    std::string script = round % 2 == 0 ? families()[GetParam()].phrases[0] + "|" : "";
    for (int i = 0; i < 7; ++i) script += phrases_[dice() % phrases_.size()] + "|";
    std::vector<Token> tokens = tokens_of(script);
    for (; !tokens.empty() && !HasFailure(); tokens.pop_back()) {
      for (const Finish finish : {Finish::kStop, Finish::kLength, Finish::kCancelled}) {
        SCOPED_TRACE(fmt::format("{} after {} of {}", name_of(finish), tokens.size(), script));
        check_all_forms(tokens, finish);
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Families, AnswerForms, testing::Range<size_t>(0, 4));

class TaggedAnswer : public AnswerForms {};

TEST_P(TaggedAnswer, ALaterChoiceStreamsItsFirstTokenOnce) {
  const std::vector<Token> tokens = tokens_of("<think>So");
  std::array<Said, 3> streamed;
  for (const json& chunk :
       answered("chat/completions", {{"stream", true}, {"n", 3}}, tokens, Finish::kStop)->events()) {
    if (chunk.contains("choices"))
      add_message(chunk["choices"][0]["delta"], streamed.at(chunk["choices"][0]["index"]));
  }
  EXPECT_THAT(streamed, testing::Each(Said{"So"}));
}

TEST_P(TaggedAnswer, TokensThatAStopStringHeldAfterTheReasoningAreNotReasoning) {
  const json response =
      answered("responses", {}, tokens_of("<think>|Hm.|</|think>|\n|\n|te"), Finish::kStop)->json();
  EXPECT_EQ(response["usage"]["output_tokens_details"]["reasoning_tokens"], 4);
}

TEST_P(TaggedAnswer, ALargeItemIsClosedLikeALargeAnswer) {
  std::vector<Token> tokens(1000, ids_.at("te"));
  answered("responses", {{"stream", true}}, tokens, Finish::kStop);
  EXPECT_EQ(std::exchange(answers_worded_away_, 0), 1);
  std::ranges::copy(tokens_of("\n<tool_call>|{\"name\": |\"f\"|}|</tool_call>"), std::back_inserter(tokens));
  const std::vector<json> events = answered("responses", {{"stream", true}}, tokens, Finish::kStop)->events();
  EXPECT_EQ(answers_worded_away_, 2);
  for (size_t i = 0; i + 1 < events.size(); ++i) ASSERT_EQ(events[i]["sequence_number"], i);
  check_events(events, events.end()[-2]["response"]["output"]);
}

INSTANTIATE_TEST_SUITE_P(Families, TaggedAnswer, testing::Values(1));

class HarmonysAnswer : public AnswerForms {};

TEST_P(HarmonysAnswer, StopsSkipHeadersEvenInANewGroup) {
  reply(GroupTable{.groups = {{.store_format = 5}}});
  call("POST", "/v1/responses", {{"input", "hi"}, {"stop", "assistant"}});
  EXPECT_TRUE(last<Submit>().request.generation.extras.value().framing);
}

TEST_P(HarmonysAnswer, AMarkerWithinABodyShiftsNoScore) {
  check_all_forms(tokens_of("^channel|final|^message|te|^message|. |No|. "), Finish::kStop);
}

TEST_P(HarmonysAnswer, AMarkerWithinACharacterLosesNoScore) {
  for (const char* script : {"^channel|final|^message|\xC3|^message|^message|\xA9|No", "\xC3|^end|No"})
    check_all_forms(tokens_of(script), Finish::kStop);
}

INSTANTIATE_TEST_SUITE_P(Families, HarmonysAnswer, testing::Values(3));

}  // namespace
}  // namespace moehub
