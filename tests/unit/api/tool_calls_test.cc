// Reasoning and calls in both APIs: streamed, whole and resumed answers agree.

#include <random>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/byte_tokenizer.h"
#include "text/custom_input.h"
#include "text/grammar/matcher.h"
#include "unit/api/server_fixture.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::EndsWith;

constexpr Token kEnd = 2;
constexpr const char* kTemplate =
    "{{ tools | tojson if tools }}{% for m in messages %}{{ m.role }}:"
    "{% if m.reasoning_content %}<think>{{ m.reasoning_content }}</think>{% endif %}{{ m.content }}"
    "{% for c in m.tool_calls %}<tool_call>{{ c.function.name }} \"arguments\" {{ c.function.arguments | "
    "tojson }}{% endfor %};"
    "{% endfor %}assistant:{{ '<think>' if opens }}";
constexpr const char* kAnswer =
    "<think>\nHm.\n</think>\n\nChecking. <tool_call>\n{\"name\": \"stock\", \"arguments\": {\"sku\": "
    "\"A-17\"}}\n</tool_call>\n"
    "<tool_call>\n{\"name\": \"stock\", \"arguments\": {\"sku\": \"B-40\"}}\n</tool_call>";

// A token for each ASCII character, and one that ends a call's name and begins its arguments.
std::shared_ptr<const Tokenizer> ascii_tokenizer() {
  json file = byte_tokenizer_file();
  file["added_tokens"] = json::parse(R"([{"id": 2, "content": "<|end|>", "special": true},
                                         {"id": 200, "content": "\", \"arguments\": {\"s"}])");
  return Tokenizer::from_checkpoint({{"tokenizer.json", file.dump()}, {"chat_template.jinja", kTemplate}},
                                    find_preset("tiny").value())
      .value();
}

class ToolCallsTest : public ServerFixture {
 protected:
  void SetUp() override {
    tokenizer_ = ascii_tokenizer();
    start();
    tokens_ = tokenizer_->encode(kAnswer);
    tokens_.push_back(kEnd);
  }

  ClientPtr ask(const std::string& route, const json& extra = json::object()) {
    json body = json::parse(R"({"input": "hi", "messages": [{"role": "user", "content": "hi"}],
                                "tools": [{"type": "function", "name": "stock"}]})");
    body.update(extra);
    return call("POST", "/v1/" + route, body);
  }

  // The model writes the first `length` tokens.
  ClientPtr answered(const std::string& route, json extra, size_t length = SIZE_MAX) {
    length = std::min(length, tokens_.size());
    extra["max_tokens"] = length;
    ClientPtr client = ask(route, extra);
    submit_ = accept();
    finish_with(submit_.reader, {tokens_.begin(), tokens_.begin() + length},
                length == tokens_.size() ? Finish::kStop : Finish::kLength);
    return client;
  }

  ClientPtr read_again(const std::string& target, size_t length = SIZE_MAX) {
    length = std::min(length, tokens_.size());
    ClientPtr client = call("GET", fmt::format(fmt::runtime(target), submit_.id.to_string()));
    replay(submit_, {tokens_.begin(), tokens_.begin() + length},
           length == tokens_.size() ? Finish::kStop : Finish::kLength);
    return client;
  }

  std::string last_prompt() { return tokenizer_->decode(last<Submit>().request.generation.prompt); }

  std::vector<Token> tokens_;
  Submit submit_;
};

// As a client joins them, but with no ids.
json message_of(const std::vector<json>& chunks) {
  json message = json::object();
  for (const json& chunk : chunks) {
    if (!chunk.contains("token_index")) continue;
    const json& delta = chunk["choices"][0]["delta"];
    for (const char* field : {"content", "reasoning", "reasoning_content"}) {
      if (delta.contains(field)) message[field] = message.value(field, "") + delta[field].get<std::string>();
    }
    for (const json& call : delta.value("tool_calls", json::array())) {
      json& function = message["tool_calls"][call.at("index").get<size_t>()]["function"];
      EXPECT_EQ(call.contains("id"), function.is_null());
      EXPECT_EQ(call["function"].contains("name"), function.is_null());
      if (function.is_null()) function = {{"name", call["function"]["name"]}, {"arguments", ""}};
      function["arguments"].get_ref<std::string&>() += call["function"]["arguments"].get<std::string>();
    }
  }
  return message;
}

TEST_F(ToolCallsTest, AChatHasReasoningTextAndCalls) {
  const json chat = answered("chat/completions", {})->json();
  const json& message = chat["choices"][0]["message"];
  EXPECT_EQ(chat["choices"][0]["finish_reason"], "tool_calls");
  EXPECT_EQ(message["reasoning"], "Hm.");
  EXPECT_EQ(message["content"], "Checking. ");
  EXPECT_EQ(message["tool_calls"][1]["function"],
            (json{{"name", "stock"}, {"arguments", R"({"sku": "B-40"})"}}));
  EXPECT_NE(message["tool_calls"][0]["id"], message["tool_calls"][1]["id"]);
  EXPECT_EQ(chat["usage"]["completion_tokens_details"]["reasoning_tokens"],
            std::string(">\nHm.\n</think>").size());
  EXPECT_EQ(answered("chat/completions", {{"parallel_tool_calls", false}})
                ->json()["choices"][0]["message"]["tool_calls"]
                .size(),
            1);
  EXPECT_THAT(answered("chat/completions", {{"tool_choice", "none"}})
                  ->json()["choices"][0]["message"]["content"]
                  .get<std::string>(),
              EndsWith("</tool_call>"));
}

TEST_F(ToolCallsTest, ATemplateMayOpenTheReasoning) {
  tokens_.erase(tokens_.begin(), tokens_.begin() + std::string("<think>").size());
  const json chat = answered("chat/completions", {{"chat_template_kwargs", {{"opens", true}}}})->json();
  EXPECT_EQ(chat["choices"][0]["message"]["reasoning"], "Hm.");
}

TEST_F(ToolCallsTest, AChatThatIsCutAnywhereAgreesWithItsStreamAndCanGoOn) {
  for (size_t length = 1; length <= tokens_.size(); ++length) {
    const json choice = answered("chat/completions", {}, length)->json()["choices"][0];
    const std::vector<json> chunks = read_again("/v1/streams/{}", length)->events();
    EXPECT_EQ(choice["finish_reason"], length < tokens_.size() ? "length" : "tool_calls");
    EXPECT_EQ(chunks.at(length - 1)["choices"][0]["finish_reason"], choice["finish_reason"]);
    json whole = choice["message"];
    for (const char* field : {"role", "refusal"}) whole.erase(field);
    if (whole["content"].is_null() || whole["content"] == json("")) whole.erase("content");
    for (size_t i = 0; i < whole.value("tool_calls", json()).size(); ++i)
      whole["tool_calls"][i] = {{"function", whole["tool_calls"][i]["function"]}};
    EXPECT_EQ(message_of(chunks), whole) << length;
    control_.clear();
    ask("chat/completions", {{"messages", {{{"role", "user"}, {"content", "hi"}}, choice["message"]}}});
    ASSERT_EQ(control_.count<Submit>(), 1) << length;
    finish_with(accept().reader, {kEnd}, Finish::kStop);
  }
}

TEST_F(ToolCallsTest, BothApisResumeAtEveryTokenWithTheSameEvents) {
  for (const char* route : {"chat/completions", "responses"}) {
    const std::vector<json> all = answered(route, {{"stream", true}, {"return_token_ids", true}})->events();
    for (size_t from = 1; from < tokens_.size(); ++from) {
      const auto seen = std::find_if(all.rbegin(), all.rend(), [&](const json& event) {
        return event.is_object() &&
               (event.value("token_index", from) < from || event.value("type", "") == "response.in_progress");
      });
      ASSERT_EQ(read_again(fmt::format("/v1/streams/{{}}?from={}", from))->events(),
                std::vector(seen.base(), all.end()))
          << from;
    }
  }
}

TEST_F(ToolCallsTest, AResponseResumesAfterEveryEvent) {
  const std::vector<json> all =
      answered("responses", {{"stream", true}, {"return_token_ids", true}})->events();
  std::vector<Token> ids;
  for (size_t last = 0; last + 1 < all.size(); ++last) {
    ASSERT_EQ(all[last]["sequence_number"], last);
    for (const Token id : all[last].value("token_ids", json::array())) ids.push_back(id);
    ASSERT_EQ(read_again(fmt::format("/v1/responses/{{}}?stream=true&starting_after={}", last))->events(),
              std::vector(all.begin() + last + 1, all.end()));
  }
  EXPECT_EQ(ids, tokens_);
}

TEST_F(ToolCallsTest, AResponseThatIsCutAnywhereAgreesWithItsEvents) {
  for (size_t length = 1; length <= tokens_.size(); ++length) {
    const json response = answered("responses", {}, length)->json();
    EXPECT_EQ(response["status"], length < tokens_.size() ? "incomplete" : "completed");
    json done = json::array();
    std::string text;
    std::vector<json> events = read_again("/v1/streams/{}", length)->events();
    events.pop_back();
    for (const json& event : events) {
      if (event.contains("output_index")) {
        ASSERT_EQ(event["output_index"], done.size());
      }
      if (event.contains("item_id")) {
        EXPECT_EQ(event["item_id"], response["output"][done.size()]["id"]);
      }
      text += event.value("delta", "");
      if (event["type"] != "response.output_item.done") continue;
      done.push_back(event["item"]);
      EXPECT_EQ(json(std::exchange(text, {})), done.back().contains("arguments")
                                                   ? done.back()["arguments"]
                                                   : done.back()["content"][0]["text"]);
    }
    EXPECT_EQ(done, response["output"]) << length;
    EXPECT_EQ(events.back()["response"], response);
  }
}

TEST_F(ToolCallsTest, AChatAndAResponseAgreeOnEveryCallWhateverFollowsItsBrace) {
  const std::vector<std::string> words{",", "\"",       "}",          " ",  "\n",
                                       "]", "\"b\": 2", "{\"c\": 3}", "so", "</tool_call>"};
  std::mt19937 dice(1);
  for (int round = 0; round < 200; ++round) {
    std::string answer;
    for (size_t calls = 1 + dice() % 2; calls > 0; --calls) {
      answer += R"(<tool_call>{"name": "stock", "arguments": {"sku": 1}})";
      for (size_t count = dice() % 4; count > 0; --count) answer += words[dice() % words.size()];
    }
    SCOPED_TRACE(answer);
    tokens_ = tokenizer_->encode(answer);
    tokens_.push_back(kEnd);
    control_.clear();
    const json choice = answered("chat/completions", {})->json()["choices"][0];
    const json& calls = choice["message"]["tool_calls"];
    const std::vector<json> events = answered("responses", {{"stream", true}})->events();
    json done = json::array();
    size_t seen = 0;
    bool all_are_whole = true;
    for (const json& event : std::span(events).first(events.size() - 1)) {
      if (event["type"] != "response.output_item.done") continue;
      const json& item = done.emplace_back(event["item"]);
      if (item["type"] != "function_call") continue;
      ASSERT_EQ(item["arguments"], calls.at(seen++)["function"]["arguments"]);
      ASSERT_EQ(item["status"] == "completed", json::accept(item["arguments"].get<std::string>()));
      all_are_whole &= item["status"] == "completed";
    }
    ASSERT_EQ(seen, calls.size());
    ASSERT_EQ(choice["finish_reason"] == "tool_calls", all_are_whole);
    ASSERT_EQ(done, events.end()[-2]["response"]["output"]);
  }
}

TEST_F(ToolCallsTest, AStopStringAfterABraceLeavesACallWholeOnlyIfItClosesTheCall) {
  for (const std::string stop : {R"(, "day")", "\n</tool_call>"}) {
    const ClientPtr client = ask("chat/completions", {{"stop", stop}});
    const std::string call = R"(<tool_call>{"name": "stock", "arguments": {"sku": 1}})";
    finish_with(accept().reader, tokenizer_->encode(call + stop), Finish::kStop);
    EXPECT_EQ(client->json()["choices"][0]["finish_reason"], stop[0] == ',' ? "stop" : "tool_calls");
  }
}

TEST_F(ToolCallsTest, EveryKindOfToolIsServedWhileAGroupHasNeverStarted) {
  reply(GroupTable{.groups = {{.store_format = 7}, {.group = 1}}});
  ask("responses", json::parse(R"({"tools": [{"type": "custom", "name": "stock"}],
                                   "text": {"format": {"type": "json_object"}}})"));
  EXPECT_TRUE(
      Grammar::decode(last<Submit>().request.generation.extras.value().grammar, UINT32_MAX).value().fork);
}

TEST_F(ToolCallsTest, OnlyAStreamThatMayHaveCallsIsKeptFromTheReleaseBefore) {
  constexpr char kItsNewestVersion = 3;
  ask("responses");
  EXPECT_GT(last<Submit>().request.presentation.at(0), kItsNewestVersion);
  ask("responses", {{"tool_choice", "none"}});
  EXPECT_LE(last<Submit>().request.presentation.at(0), kItsNewestVersion);
}

TEST_F(ToolCallsTest, AFollowUpIsTheSameHoweverItNamesTheEarlierTurn) {
  const json first = answered("responses", {})->json();
  const json user{{"role", "user"}, {"content", "hi"}};
  const json result{
      {"type", "function_call_output"}, {"call_id", first["output"][2]["call_id"]}, {"output", "7"}};
  json items = json::array({user});
  json references = items;
  for (const json& item : first["output"]) {
    items.push_back(item);
    references.push_back({{"type", "item_reference"}, {"id", item["id"]}});
  }
  items.push_back(result);
  references.push_back(result);
  const std::pair<json, int> follow_ups[] = {
      {{{"input", items}}, 0},
      {{{"input", references}}, 4},
      {{{"input", json::array({result})}, {"previous_response_id", first["id"]}}, 1}};
  for (const auto& [fields, mentions] : follow_ups) {
    control_.clear();
    ask("responses", fields);
    for (int i = 0; i < mentions; ++i) replay(submit_, tokens_, Finish::kStop);
    EXPECT_THAT(
        last_prompt(),
        EndsWith(
            R"(user:hi;assistant:<think>Hm.</think>Checking. <tool_call>stock "arguments" {"sku": "A-17"})"
            R"(<tool_call>stock "arguments" {"sku": "B-40"};tool:7;assistant:)"));
  }
  submit_ = accept();
  std::vector<std::string> types;
  const json listed = read_again("/v1/responses/{}/input_items?order=asc")->json();
  for (const json& item : listed["data"]) types.push_back(item["type"]);
  EXPECT_THAT(types, ElementsAre("message", "reasoning", "message", "function_call", "function_call",
                                 "function_call_output"));
}

TEST_F(ToolCallsTest, ACancelShowsWhatWasHeldBack) {
  const ClientPtr client = ask("chat/completions", {{"stream", true}, {"stop", "ol!"}});
  finish_with(accept().reader, tokenizer_->encode("So <tool"), Finish::kCancelled);
  EXPECT_EQ(message_of(client->events())["content"], "So ");
  EXPECT_EQ(client->events().back()["error"]["held_text"], "<tool");
}

TEST_F(ToolCallsTest, AFollowUpLeavesOutWhatACancelLeftHeldBack) {
  const std::vector<Token> tokens = tokenizer_->encode("So <tool");
  const ClientPtr client = ask("responses", {{"stop", "ol!"}});
  submit_ = accept();
  finish_with(submit_.reader, tokens, Finish::kCancelled);
  const json item{{"id", client->json()["output"][0]["id"]}};
  for (const json& fields :
       {json{{"previous_response_id", client->json()["id"]}}, json{{"input", json::array({item})}}}) {
    ask("responses", fields);
    replay(submit_, tokens, Finish::kCancelled);
    EXPECT_THAT(last_prompt(), testing::HasSubstr("assistant:So ;"));
  }
}

// As Codex CLI offers them.
class FormedToolsTest : public ToolCallsTest {
 protected:
  void SetUp() override {
    ToolCallsTest::SetUp();
    tokens_ = tokenizer_->encode(
        R"(<tool_call>{"name": "patch", "arguments": {"input": "a\n\"b\" \ud83d\ude00"}}</tool_call>)"
        R"(<tool_call>{"name": "notes__find", "arguments": {"word": "c"}}</tool_call>)"
        R"(<tool_call>{"name": "notes__add", "arguments": {"input": "d"}}</tool_call>)");
    tokens_.push_back(kEnd);
  }

  const json tools_ = json::parse(R"({"tools": [
      {"type": "custom", "name": "patch", "format": {"type": "grammar", "syntax": "lark", "definition": "start: /.+/"}},
      {"type": "namespace", "name": "notes", "description": "My notes.", "tools": [
          {"type": "function", "name": "find", "description": "Finds one."}, {"type": "custom", "name": "add"}]}]})");
};

TEST_F(FormedToolsTest, AreShownAsFunctionsAndCalledInTheirOwnForms) {
  json output = answered("responses", tools_)->json()["output"];
  const std::string prompt = tokenizer_->decode(submit_.request.generation.prompt);
  EXPECT_THAT(prompt, testing::HasSubstr("start: /.+/"));
  EXPECT_THAT(prompt,
              testing::HasSubstr(R"("name": "notes__find", "description": "My notes.\n\nFinds one.")"));
  for (json& item : output) {
    for (const char* field : {"id", "call_id", "status"}) item.erase(field);
  }
  EXPECT_EQ(output, json::parse(R"([
      {"type": "custom_tool_call", "name": "patch", "input": "a\n\"b\" \ud83d\ude00"},
      {"type": "function_call", "namespace": "notes", "name": "find", "arguments": "{\"word\": \"c\"}"},
      {"type": "custom_tool_call", "namespace": "notes", "name": "add", "input": "d"}])"));
}

TEST_F(FormedToolsTest, AResponseThatIsCutAnywhereAgreesWithItsEventsAndResumesAlike) {
  for (size_t length = 1; length <= tokens_.size(); ++length) {
    const json output = answered("responses", tools_, length)->json()["output"];
    const std::vector<json> events = read_again("/v1/streams/{}", length)->events();
    std::vector<std::string> texts(output.size());
    for (const json& event : events) {
      if (!event.contains("item_id")) continue;
      const json& item = output[event["output_index"].get<size_t>()];
      EXPECT_EQ(event["type"].get<std::string>().starts_with("response.custom_tool_call_input."),
                item.contains("input"));
      texts[event["output_index"]] += event.value("delta", "");
      EXPECT_EQ(event.value("input", item.value("input", "")), item.value("input", ""));
    }
    for (size_t i = 0; i < output.size(); ++i) {
      if (output[i]["type"] == "message") continue;
      EXPECT_EQ(texts[i], output[i].value("input", output[i].value("arguments", ""))) << length;
    }
    const size_t seen = events.size() / 2;
    ASSERT_EQ(
        read_again(fmt::format("/v1/responses/{{}}?stream=true&starting_after={}", seen), length)->events(),
        std::vector(events.begin() + seen + 1, events.end()));
  }
}

TEST_F(FormedToolsTest, AFollowUpIsTheSameWithItemsOrAnIdAndListsThem) {
  const json first = answered("responses", tools_)->json();
  json results = json::array();
  for (const json& call : first["output"])
    results.push_back({{"type", call["type"].get<std::string>() + "_output"},
                       {"call_id", call["call_id"]},
                       {"output", "7"}});
  json items = json::array({{{"role", "user"}, {"content", "hi"}}});
  items.insert(items.end(), first["output"].begin(), first["output"].end());
  items.insert(items.end(), results.begin(), results.end());
  ask("responses", {{"input", items}});
  const std::string by_items = last_prompt();
  EXPECT_THAT(by_items, testing::HasSubstr(R"(notes__add "arguments" {"input": "d"})"));
  control_.clear();
  ask("responses", {{"input", results}, {"previous_response_id", first["id"]}});
  replay(submit_, tokens_, Finish::kStop);
  EXPECT_EQ(last_prompt(), by_items);
  submit_ = accept();
  const json listed = read_again("/v1/responses/{}/input_items?order=asc")->json()["data"];
  ASSERT_EQ(listed.size(), items.size());
  for (size_t i = 1; i < items.size(); ++i) {
    for (const auto& [field, value] : items[i].items())
      EXPECT_TRUE(field == "id" || listed[i][field] == value) << field;
  }
}

TEST_F(FormedToolsTest, ACustomCallIsGivenAsOneOnlyIfItsInputIsCertain) {
  const std::pair<std::string, json> cases[] = {{R"({"input": "a"})", "a"},
                                                {R"({"input": "a\d"})", R"(a\d)"},
                                                {R"({"patch": "a"})", R"({"patch": "a"})"},
                                                {R"("a b")", "a b"},
                                                {R"({"input": "a"}}, "b": 1)", nullptr},
                                                {R"({"input": "a", "b": 1})", R"({"input": "a", "b": 1})"},
                                                {R"({"input": "say "hi"."})", nullptr},
                                                {R"({"input": "a\ud83d"})", nullptr},
                                                {"{}", nullptr}};
  for (const auto& [arguments, input] : cases) {
    tokens_ =
        tokenizer_->encode(R"(<tool_call>{"name": "patch", "arguments": )" + arguments + "}</tool_call>");
    tokens_.push_back(kEnd);
    const json item = answered("responses", tools_)->json()["output"][0];
    EXPECT_EQ(item.value("input", json()), input) << arguments;
    EXPECT_EQ(item["status"], input.is_null() ? "incomplete" : "completed") << arguments;
    EXPECT_FALSE(json::accept(item.value("arguments", ""))) << arguments;
    for (const json& event : read_again("/v1/streams/{}")->events())
      EXPECT_FALSE(input.is_null() && event.dump().find("custom_tool_call") != std::string::npos)
          << arguments;
  }
}

TEST_F(FormedToolsTest, RefusesWhatIsUnclear) {
  const std::pair<const char*, const char*> cases[] = {
      {R"([{"type": "function", "name": "a__b"}, {"type": "namespace", "name": "a", "tools": [{"type": "function", "name": "b"}]}])",
       "tools[1].tools[0].name"},
      {R"([{"type": "custom", "name": "a"}, {"type": "function", "name": "a"}])", "tools[1].name"},
      {R"([{"type": "namespace", "name": "a", "tools": [{"type": "namespace"}]}])", "tools[0].tools[0].type"},
      {R"([{"type": "custom", "name": "a"}, {"type": "custom", "name": "a"}])", "tools[1].name"},
      {R"([{"type": "namespace", "name": "a", "tools": [{"type": "function", "name": "b"}, {"type": "function", "name": "b"}]}])",
       "tools[0].tools[1].name"},
      {R"([{"type": "namespace", "name": "a"}])", "tools[0].tools"},
      {R"([{"type": "custom", "name": "a", "format": {"type": "grammar"}}])", "tools[0].format"}};
  for (const auto& [tools, named] : cases)
    EXPECT_EQ(ask("responses", {{"tools", json::parse(tools)}})->json()["error"]["param"], named);
  EXPECT_EQ(ask("chat/completions", tools_)->json()["error"]["param"], "tools[0].type");
  json forced = tools_;
  forced["tool_choice"] = {{"type", "function"}, {"name", "patch"}};
  EXPECT_EQ(ask("responses", forced)->json()["error"]["param"], "tool_choice");
  forced["tool_choice"]["type"] = "custom";
  ask("responses", forced);
  EXPECT_FALSE(last<Submit>().request.generation.extras->grammar.empty());
}

TEST_F(FormedToolsTest, AChoiceMeansTheToolInNoNamespaceIfThereIsOne) {
  json body = tools_;
  body["tool_choice"] = {{"type", "function"}, {"name", "find"}};
  const auto may_call = [&](const std::string& name) {
    ask("responses", body);
    const std::vector<Token> start = tokenizer_->encode(R"(<tool_call>{"name": ")" + name + '"');
    return Matcher::of(last<Submit>().request.generation, tokenizer_.get())->would_allow(start) ==
           start.size();
  };
  EXPECT_TRUE(may_call("notes__find"));
  body["tools"].push_back({{"type", "function"}, {"name", "find"}});
  EXPECT_TRUE(may_call("find"));
  EXPECT_FALSE(may_call("notes__find"));
}

TEST_F(ToolCallsTest, TheDatedNamesOfHostedToolsAreLeftOutToo) {
  ask("responses", json::parse(R"({"tools": [{"type": "web_search_2025_08_26"},
                                             {"type": "web_search_preview_2025_03_11"}]})"));
  EXPECT_EQ(last_prompt(), "user:hi;assistant:");
}

TEST_F(ToolCallsTest, APictureIsLeftOutOfAResultButRefusedInAMessage) {
  const json picture = json::parse(R"([{"type": "input_image", "image_url": "data:,"}])");
  const json call{{"type", "function_call"}, {"call_id", "a"}, {"name", "stock"}, {"arguments", "{}"}};
  ask("responses",
      {{"input", {call, {{"type", "function_call_output"}, {"call_id", "a"}, {"output", picture}}}}});
  EXPECT_THAT(last_prompt(), testing::HasSubstr("tool:[A picture was left out"));
  EXPECT_EQ(ask("responses", {{"input", {{{"role", "user"}, {"content", picture}}}}})->response.status, 400);
}

TEST_F(ToolCallsTest, ACancelledResponseHasAnErrorUnlessItIsInTheBackground) {
  for (const bool background : {false, true}) {
    ask("responses", {{"background", background}});
    submit_ = accept();
    const ClientPtr client = call("GET", "/v1/responses/resp_" + submit_.id.to_string());
    replay(submit_, tokenizer_->encode("So"), Finish::kCancelled);
    EXPECT_EQ(client->json()["status"], "cancelled");
    EXPECT_EQ(client->json()["error"].is_null(), background);
  }
}

TEST(CustomInput, AnyTextComesBackHoweverItsArgumentsAreEscapedAndCut) {
  const char* const characters[] = {"a", " ", "}", "\"", "\\", "\n", "\x01", "u", "é", "😀"};
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    std::string text;
    for (size_t count = random() % 12; count > 0; --count)
      text += characters[random() % std::size(characters)];
    const std::string arguments = trial % 2 == 0 ? arguments_for_input(text)
                                                 : json{{"input", text}}.dump(1, ' ', /*ensure_ascii=*/true);
    const size_t cut = random() % arguments.size();
    CustomInput input;
    const std::string start = input.read(arguments.substr(0, cut));
    ASSERT_EQ(start + input.read(arguments.substr(cut)), text) << arguments;
  }
}

TEST(CustomInput, LosesNothingOfWhatDoesNotFit) {
  EXPECT_EQ(CustomInput().read(R"({"patch": "a"})"), R"({"patch": "a"})");
  EXPECT_EQ(CustomInput().read(R"({"input": "say "hi" \d"})"), R"(say "hi" \d)");
  EXPECT_EQ(CustomInput().read(R"({"input": "a", "b": 1})"), R"(a", "b": 1})");
}

TEST_F(ToolCallsTest, APromptThatIsTooLongIsRefusedBeforeItsSchemaIsTranslated) {
  json body = json::parse(R"({"text": {"format": {"type": "json_schema", "schema": {"not": {}}}}})");
  EXPECT_EQ(ask("responses", body)->json()["error"]["code"], "invalid_value");
  body["input"] = std::string(find_preset("tiny").value().context_limit + 1, 'a');
  EXPECT_EQ(ask("responses", body)->json()["error"]["code"], "context_length_exceeded");
}

TEST_F(ToolCallsTest, RefusesWhatItCannotEnforce) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"tool_choice": "required", "tools": []})", "tool_choice"},
      {R"({"tool_choice": {"type": "function", "name": "price"}})", "tool_choice"},
      {R"({"tool_choice": {"type": "allowed_tools"}})", "tool_choice"},
      {R"({"tool_choice": "required", "stop": "a"})", "stop"},
      {R"({"tool_choice": "required", "continue_final_message": true})", "tool_choice"},
      {R"({"tools": [{"type": "function", "function": {"name": "f", "strict": true, "parameters": {"not": {}}}}]})",
       "tools[0].function.parameters"},
      {R"({"tools": [{"type": "web_search"}, {"type": "computer"}]})", "tools[1].type"},
      {R"({"tools": [{"type": "web_search"}], "tool_choice": {"type": "web_search"}})", "tool_choice"},
      {R"({"tools": [{"type": "web_search"}], "tool_choice": "required"})", "tool_choice"},
      {R"({"tools": [{"type": "function", "function": 3}]})", "tools[0].function.name"},
      {R"({"response_format": {"type": "json_object"}, "ignore_eos": true})", "ignore_eos"},
      {R"({"response_format": "json"})", "response_format.type"},
      {R"({"response_format": {"type": "json_schema", "json_schema": {}}})",
       "response_format.json_schema.schema"}};
  for (const auto& [fields, named] : cases) {
    for (const char* route : {"chat/completions", "responses"})
      EXPECT_EQ(ask(route, json::parse(fields))->json()["error"]["param"], named);
  }
}

// An exception here would end the coordinator.
TEST_F(ToolCallsTest, RefusesOrTakesAnyValueInAnyPlace) {
  const json body =
      json::parse(R"({"reasoning": {"effort": "medium"}, "parallel_tool_calls": true, "controls": null,
      "chat_template_kwargs": {"tools": null}, "continue_final_message": false, 
      "tool_choice": {"type": "function", "function": {"name": "f"}}, "text": {"format": {"type": "text"}},
      "response_format": {"type": "json_schema", "json_schema": {"schema": {"type": "null"}}},
      "tools": [{"type": "function", "function": {"name": "f", "description": "", "parameters": {"properties": {}},
                                                  "strict": true}},
                {"type": "namespace", "name": "n", "description": "", "tools": [
                    {"type": "custom", "name": "c", "format": {"type": "grammar", "syntax": "lark", "definition": ""}}]}],
      "messages": [{"role": "assistant", "content": null, "name": "", "reasoning": "",
                    "tool_calls": [{"id": "", "function": {"name": "", "arguments": ""}}]}],
      "input": [{"type": "reasoning", "summary": [], "content": [{"type": "reasoning_text", "text": ""}]},
                {"type": "function_call", "call_id": "", "name": "", "arguments": ""},
                {"type": "custom_tool_call", "call_id": "c", "name": "", "namespace": "", "input": ""},
                {"type": "function_call_output", "call_id": "", "output": ""}]})");
  const json leaves = body.flatten();
  std::set<std::string> places;
  for (const auto& leaf : leaves.items()) {
    for (json::json_pointer place(leaf.key()); !place.empty(); place.pop_back())
      places.insert(place.to_string());
  }
  for (const std::string& place : places) {
    for (const json& value : json::parse(R"([null, true, 1e300, "\u0000", [], [null], {}, {"a": [1]}])")) {
      for (const char* route : {"chat/completions", "responses"}) {
        json changed = body;
        if (route != std::string_view("responses")) changed["tools"].erase(1);
        changed[json::json_pointer(place)] = value;
        control_.clear();
        const ClientPtr client = ask(route, changed);
        if (control_.count<Submit>() > 0) finish_with(accept().reader, {kEnd}, Finish::kStop);
        EXPECT_THAT(client->response.status, testing::AnyOf(200, 400)) << place << ' ' << value;
      }
    }
  }
}

}  // namespace
}  // namespace moehub
