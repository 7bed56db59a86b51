#include "text/answer_parts.h"

#include <random>
#include <set>

#include <gmock/gmock.h>

#include "text/grammar/schema_part.h"
#include "text/utf8.h"

namespace moehub {
namespace {

using Kind = AnswerPart::Kind;
using Start = AnswerFormat::Start;
using Parts = std::vector<std::string>;

constexpr Token kPlain = 100;

AnswerFormat format_of(CallSyntax calls, Start start = Start::kFresh) {
  AnswerFormat format{calls, calls == CallSyntax::kTagged || calls == CallSyntax::kPairs, start};
  for (const char* name : {"<|tool_call|>", "<|start|>", "<|channel|>", "<|constrain|>", "<|message|>",
                           "<|end|>", "<|call|>", "<|return|>"})
    format.markers.push_back({static_cast<Token>(format.markers.size()), name});
  format.text_parameters = {{"note", "text"}, {"note", "title", true}};
  format.keeps_strays = true;
  format.slips = AnswerFormat::Slips::kAwaited;
  return format;
}

// Cuts `answer` into tokens of up to `longest` bytes. A marker after ^ is a control token.
Parts read_in_pieces(const AnswerFormat& format, std::string_view answer, size_t longest,
                     std::mt19937& dice) {
  AnswerParts parts(format);
  std::vector<std::string> streamed;
  std::set<size_t> marked;
  const auto push = [&](Token token, const TextPiece& piece) {
    parts.push(token, piece);
    for (const auto& [part, is_new, text, tokens] : parts.take_growth()) {
      if (part != streamed.size() - !is_new) {
        const AnswerPart& call = parts.parts().at(part);
        EXPECT_EQ(format.slips, AnswerFormat::Slips::kMarked);
        EXPECT_TRUE(!is_new && part + 2 == streamed.size() && text == "," && tokens.empty());
        EXPECT_TRUE(call.kind == Kind::kCall && !call.is_whole_call);
        EXPECT_TRUE(marked.insert(part).second);
      }
      EXPECT_EQ(valid_utf8(text), text);
      (is_new ? streamed.emplace_back() : streamed.at(part)) += text;
    }
  };
  while (!answer.empty()) {
    size_t length = std::min({1 + dice() % longest, answer.find('^'), answer.size()});
    while (length < answer.size() && (answer[length] & 0xc0) == 0x80) ++length;
    if (length > 0) {
      push(kPlain, {std::string(answer.substr(0, length))});
    } else {
      length = answer.find('>') + 1;
      push(
          std::ranges::find(format.markers, answer.substr(1, length - 1), &AnswerFormat::Marker::name)->token,
          {});
    }
    answer.remove_prefix(length);
  }
  push(kPlain, {"", Finish::kStop});
  Parts told;
  for (const AnswerPart& part : parts.parts()) {
    EXPECT_EQ(part.text, streamed.at(told.size()));
    const std::string call = (part.is_whole_call ? "call " : "cut ") + part.tool + " ";
    told.push_back((part.kind == Kind::kCall ? call : part.kind == Kind::kText ? "" : "think ") + part.text);
  }
  return told;
}

// However it is cut into tokens.
Parts read(const AnswerFormat& format, std::string_view answer) {
  std::mt19937 dice(1);
  Parts parts = read_in_pieces(format, answer, 1, dice);
  for (const size_t longest : {2, 3, 5, 9, 40, 1000})
    EXPECT_EQ(read_in_pieces(format, answer, longest, dice), parts) << answer;
  return parts;
}

void expect_all(const AnswerFormat& format, const std::vector<std::pair<std::string, Parts>>& cases) {
  for (const auto& [answer, parts] : cases) EXPECT_EQ(read(format, answer), parts) << answer;
}

TEST(AnswerParts, SeparatesReasoning) {
  expect_all(
      format_of(CallSyntax::kTagged),
      {{"<think>\nHm.\n\nSo.\n</think>\n\nYes.\n", {"think Hm.\n\nSo.", "Yes.\n"}},
       {"\n<think></think>\nYes.", {"Yes."}},
       {"<think>Hm <tool_call>{\"name\": \"f\"}</thin", {"think Hm <tool_call>{\"name\": \"f\"}</thin"}},
       {"<thin air> and <think>x</think>", {"<thin air> and <think>x</think>"}},
       {"<th", {"<th"}}});
  EXPECT_EQ(read(format_of(CallSyntax::kTagged, Start::kInReasoning), "Hm.\n</think>\n\nYes."),
            (Parts{"think Hm.", "Yes."}));
  EXPECT_EQ(read(format_of(CallSyntax::kTagged, Start::kInText), "\n<think>a"), Parts{"\n<think>a"});
}

TEST(AnswerParts, FindsXmlCalls) {
  AnswerFormat format = format_of(CallSyntax::kXml);
  format.typed_parameters = {{"note", std::nullopt, json_schema::kAny}};
  const auto call = [](const std::string& inside) {
    return "<tool_call>\n<function=note>\n" + inside + "</function>\n</tool_call>";
  };
  const auto pair = [](const std::string& key, const std::string& value) {
    return "<parameter=" + key + ">\n" + value + "\n</parameter>\n";
  };
  expect_all(
      format,
      {{"So.\n\n" + call(pair("text", "12") + pair("count", "12")) + "\n" + call(""),
        {"So.", R"(call note {"text": "12", "count": 12})", "call note {}"}},
       {call(pair("text", "\n é\n") + pair("more", "")), {R"(call note {"text": "\n é\n", "more": ""})"}},
       {call(pair("text", "True") + pair("a", "True") + pair("title", "None") + pair("b", "[1]")),
        {R"(call note {"text": "True", "a": true, "title": null, "b": [1]})"}},
       {call(pair("text", "a\n</parameter> </tool_c </function>")),
        {R"(call note {"text": "a\n</parameter> </tool_c </function>"})"}},
       {"<tool_call><function=note><parameter=a>1</parameter></tool_call>Done",
        {R"(call note {"a": 1})", "Done"}},
       {call("<parameter=text>\na\n" + pair("b", "1")),
        {R"(cut note {"text": "a\n<parameter=b>\n1"<parameter=})"}},
       {call("a=1\n"), {"cut note {a=1}"}},
       {"<tool_call>\n<function=note>\n<parameter=a>\n[1,\n</par", {R"(cut note {"a": [1,)"}},
       {"<tool_call>\n<function=a b>", {"<tool_call>\n<function=a b>"}},
       {"<tool_call> or " + call(""), {"<tool_call> or ", "call note {}"}}});
}

TEST(AnswerParts, ASealedXmlCallIsWholeOnlyBeyondDoubt) {
  AnswerFormat format = format_of(CallSyntax::kXml);
  format.slips = AnswerFormat::Slips::kSealed;
  format.typed_parameters = {{"note", std::nullopt, json_schema::kAny}};
  const std::string start = "<tool_call>\n<function=note>\n";
  const std::string end = "</function>\n</tool_call>";
  expect_all(
      format,
      {{start + "<parameter=text>\r\na\r\n</parameter>\r\n" + end, {R"(call note {"text": "a"})"}},
       {start + "<parameter=text>\na\r\n</parameter>\n" + end, {R"(call note {"text": "a\u000d"})"}},
       {start + "<parameter=text>\ra</parameter></function>\n", {R"(call note {"text": "\u000da"})"}},
       {start + "<parameter=text>é</parameter></tool_call>Done", {R"(call note {"text": "é"})", "Done"}},
       {start + "</function>", {"call note {}"}},
       {start + "</function><parameter=a>1</parameter>" + end, {R"(call note {"a": 1})"}}});
  for (const char* slip : {"<parameter=text>\n<parameter=b>\n1\n</parameter>\n",
                           "<parameter=text>a<parameter=b><parameter>1</parameter></parameter>",
                           "<parameter=text>\na\n</parameter>\n<parameter name=\"b\">\n1\n</parameter>\n",
                           "<parameter=text\nage > 30\n</parameter>\n", "</function>\n<function=other>\n",
                           "<parameter=text>a</parameter></tool_call>b</parameter>"})
    EXPECT_THAT(read(format, (start + slip).append(end)).at(0), testing::StartsWith("cut note")) << slip;
}

TEST(AnswerParts, FindsTaggedCalls) {
  const std::string first =
      "<tool_call>\n{\"name\": \"stock\", \"arguments\": {\"sku\": \"A-17\"}}\n</tool_call>";
  const std::string call = R"(call stock {"sku": "A-17"})";
  expect_all(
      format_of(CallSyntax::kTagged),
      {{first + "\n" + first, {call, call}},
       {"Checking. " + first, {"Checking. ", call}},
       {"<think>\nHm.\n</think>\n\nSo:\n" + first + "\nDone é", {"think Hm.", "So:", call, "Done é"}},
       {"stock <tool shed", {"stock <tool shed"}},
       {"stock <tool_c", {"stock <tool_c"}},
       {R"(<tool_call>{"name": "note", "arguments": {"text": "End with </tool_call> and \"done}\\"}}</tool_call>)",
        {R"(call note {"text": "End with </tool_call> and \"done}\\"})"}},
       {R"(<tool_call>{"arguments": {"name": "x"}, "id": [1], "name": "f"}</tool_call>)",
        {R"(call f {"name": "x"})"}},
       {R"(<tool_call>{"name": "f", "arguments": "{\"a\": 1}"})", {R"(call f {"a": 1})"}},
       {R"(<tool_call>{"name": "f"}</tool_call>)", {"call f {}"}},
       {R"(<tool_call>{"name": "f", "arguments": {"a": [1}</tool_call>)", {R"(cut f {"a": [1})"}},
       {"Use\n<tool_call> tags, as in <tool_call>{\"a\": 1}.",
        {"Use\n<tool_call> tags, as in <tool_call>{\"a\": 1}."}}});
}

TEST(AnswerParts, FindsListedCalls) {
  const Parts both{R"(call f {"a": 1})", "call g {}"};
  const std::string list = R"([{"arguments": {"a": 1}, "name": "f"}, {"name": "g", "arguments": {}}])";
  expect_all(format_of(CallSyntax::kList), {{"<tool_call>" + list, both},
                                            {"^<|tool_call|> " + list + "\n", both},
                                            {R"(<tool_call>{"name": "g"})", {"call g {}"}},
                                            {"<tool_call>[]", {"<tool_call>[]"}},
                                            {list, {list}}});
  AnswerFormat one = format_of(CallSyntax::kList);
  one.shows_one_call = true;
  EXPECT_EQ(read(one, "<tool_call>" + list), Parts{both[0]});
}

TEST(AnswerParts, AStrayWithNothingAfterItLeavesACallWhole) {
  const std::string call = R"(<tool_call>{"name": "f", "arguments": {"a": 1}})";
  for (const char* end : {",", "\"", ",\n</tool_call>", "\"\n</tool_call>", ",}</tool_call>", "\"]"}) {
    for (const CallSyntax syntax : {CallSyntax::kTagged, CallSyntax::kList})
      EXPECT_EQ(read(format_of(syntax), call + end).at(0), R"(call f {"a": 1})") << end;
  }
}

TEST(AnswerParts, EachSavedReadingTreatsMembersAfterTheBraceAsItDid) {
  using Slips = AnswerFormat::Slips;
  const std::string answer =
      R"(<tool_call>{"name": "f", "arguments": {"a": 1}}, "b": 2}, "c": 3}}</tool_call>)";
  for (const CallSyntax syntax : {CallSyntax::kTagged, CallSyntax::kList}) {
    for (const auto& [slips, call] : {std::pair{Slips::kUnseen, R"(call f {"a": 1})"},
                                      {Slips::kSeen, R"(cut f {"a": 1})"},
                                      {Slips::kMarked, R"(cut f {"a": 1},)"},
                                      {Slips::kAwaited, R"(cut f {"a": 1},)"}}) {
      AnswerFormat format = format_of(syntax);
      format.slips = slips;
      EXPECT_EQ(read(format, answer).at(0), call);
    }
  }
}

TEST(AnswerParts, AnObjectAfterTheBraceMayBeTheCallsArguments) {
  const std::string call = R"(<tool_call>{"name": "f"})";
  expect_all(format_of(CallSyntax::kTagged),
             {{call + R"( {"path": "a"}</tool_call>)", {"cut f {},", R"({"path": "a"}</tool_call>)"}},
              {call + R"(</tool_call>{"path": "a"})", {"call f {}", R"({"path": "a"})"}}});
  expect_all(format_of(CallSyntax::kList),
             {{call + R"({"path": "a"}])", {"cut f {},", R"({"path": "a"}])"}},
              {call + R"(, {"path": "a"}])", {"cut f {},", R"(, {"path": "a"}])"}},
              {call + R"(, {"arguments": {}, "name": "g"}])", {"call f {}", "call g {}"}},
              {call + R"(, {"argu)", {"call f {}", R"(, {"argu)"}}});
}

TEST(AnswerParts, ACallThatIsCutOffAfterAStrayIsNotWhole) {
  for (const Finish finish : {Finish::kStop, Finish::kLength}) {
    AnswerParts parts(format_of(CallSyntax::kTagged));
    parts.push(kPlain, {R"(<tool_call>{"name": "f"},)", finish});
    EXPECT_EQ(parts.parts().at(0).is_whole_call, finish == Finish::kStop);
    EXPECT_EQ(parts.parts().at(1).text, ",");
  }
}

TEST(AnswerParts, APairedCallThatLacksAnyTagIsNotWhole) {
  const AnswerFormat format = format_of(CallSyntax::kPairs);
  const std::string pair = "<arg_key>b</arg_key>\n<arg_value>2</arg_value>";
  for (const std::string key : {"text", "n"}) {
    const std::string start = "<tool_call>note<arg_key>" + key + "</arg_key>\n<arg_value>1";
    const std::string call = std::string(start).append("</arg_value>\n" + pair + "</tool_call>");
    for (size_t at = call.find("</"); at < call.rfind('<'); at = call.find('<', at + 1)) {
      const std::string slip = std::string(call).erase(at, call.find('>', at) + 1 - at);
      EXPECT_TRUE(read(format, slip).at(0).starts_with("cut note")) << slip;
    }
    const std::string quoting = std::string(start).append(pair + ".</arg_value></tool_call>");
    EXPECT_TRUE(read(format, quoting).at(0).starts_with("call note"));
  }
}

TEST(AnswerParts, KeepsWhatDoesNotFitACallButReadsEarlierStreamsAsBefore) {
  using enum CallSyntax;
  const std::string tag = "<tool_call>";
  const std::tuple<CallSyntax, std::string, Parts, Parts> cases[] = {
      {kTagged, tag + R"({"name": "f", "a": 1})", {R"(cut f , "a": 1)"}, {"call f {}"}},
      {kTagged, tag + R"({"id": 1, "name": "f"})", {R"(cut f ,"id": 1)"}, {"call f {}"}},
      {kTagged, tag + R"({"name": "f", "arguments": 1})", {R"(cut f , "arguments": 1)"}, {"call f {}"}},
      {kTagged,
       tag + R"({"name": "f", "arguments": {"a": 1}, "b": [2]})",
       {R"(cut f {"a": 1}, "b": [2])"},
       {R"(call f {"a": 1})"}},
      {kTagged,
       tag + R"({"name": "f", "arguments": {}, "arguments": [1]})",
       {R"(cut f {}, "arguments": [1])"},
       {"call f {}"}},
      {kTagged, tag + R"({"arguments": {}, "arguments": [1], "name": "f"})", {"call f [1]"}, {"call f {}"}},
      {kTagged, tag + R"({"name": "f", "args": {"a)", {R"(cut f , "args": {"a)"}, {"cut f "}},
      {kTagged,
       tag + R"({"type": "function", "name": "f", "arguments": null, "name": "f"})",
       {"call f {}"},
       {"call f {}"}},
      {kTagged, tag + R"({"arguments": [1], "name": "f", "arguments": [1]})", {"call f [1]"}, {"call f [1]"}},
      {kList, tag + R"([{"name": "f"}], and so)", {"call f {}", ", and so"}, {"call f {}", " and so"}},
      {kList,
       tag + R"([{"name": "f"}, "a": 1}])",
       {"cut f {},", R"(, "a": 1}])"},
       {"call f {}", R"( "a": 1}])"}},
      {kTagged,
       tag + R"({"name": "f"}, "a": 1})",
       {"cut f {},", R"(, "a": 1})"},
       {"call f {}", R"(, "a": 1})"}},
      {kPairs,
       tag + "f<arg_key>a</arg_key>1<arg_value>2</arg_value></tool_call>",
       {R"(cut f {"a": 2</arg_key>1})"},
       {R"(call f {"a": 2})"}},
      {kPairs, tag + "f<arg_key>a</tool_call>", {"cut f {<arg_key>a"}, {"cut f {"}},
      {kPairs,
       tag + " so " + tag + "f</tool_call>",
       {tag + " so ", "call f {}"},
       {tag + " so " + tag + "f</tool_call>"}},
      {kHarmony, " to=functions.f^<|channel|>commentary json", {}, {"json"}}};
  for (const auto& [syntax, answer, parts, released] : cases) {
    AnswerFormat format = format_of(syntax);
    EXPECT_EQ(read(format, answer), parts) << answer;
    format.keeps_strays = false;
    format.slips = AnswerFormat::Slips::kUnseen;
    EXPECT_EQ(read(format, answer), released) << answer;
  }
}

TEST(AnswerParts, NoValueOfACallVanishes) {
  const std::vector<std::string> members{R"("name": "f")",           R"("arguments": {})",
                                         R"("arguments": {"a": #})", R"("arguments": "#")",
                                         R"("parameters": [#])",     R"("arguments": #)",
                                         R"("args": {"a": #})",      R"("type": "#")",
                                         R"("name": "#")",           "#"};
  std::mt19937 dice(3);
  for (int round = 0; round < 1000; ++round) {
    std::string answer = "<tool_call>";
    const std::string digits = std::string("1234").substr(dice() % 4);
    for (const char digit : digits) {
      answer += (digit == digits[0] ? "{" : ", ") + members[dice() % members.size()];
      std::ranges::replace(answer, '#', digit);
    }
    const std::string told = read(format_of(CallSyntax::kTagged), answer + "}").at(0);
    for (const char digit : digits)
      EXPECT_EQ(std::ranges::count(told, digit), std::ranges::count(answer, digit)) << answer;
  }
}

TEST(AnswerParts, TypesPairedArgumentsByTheSchema) {
  const auto pair = [](const std::string& key, const std::string& value) {
    return "<arg_key>" + key + "</arg_key>\n<arg_value>" + value + "</arg_value>\n";
  };
  const auto note = [](const std::string& pairs) { return "\n<tool_call>note\n" + pairs + "</tool_call>"; };
  expect_all(format_of(CallSyntax::kPairs),
             {{note(pair("text", "12") + pair("title", "12") + pair("n", "12") + pair("o", "[1, {}]") +
                    pair("w", "a b")),
               {R"(call note {"text": "12", "title": "12", "n": 12, "o": [1, {}], "w": "a b"})"}},
              {note(pair("text", "null") + pair("title", "null")) + note(""),
               {R"(call note {"text": "null", "title": null})", "call note {}"}},
              {note(pair("text", "a</arg_value>\n\n<b") + "\n " + pair("n", "1") + "\n"),
               {R"(call note {"text": "a</arg_value>\n\n<b", "n": 1})"}},
              {note(pair("text", "\"é\"\n</arg_value> and </tool_call>")),
               {R"(call note {"text": "\"é\"\n</arg_value> and </tool_call>"})"}},
              {"A <tool_call> opens a call and </tool_call> ends it.",
               {"A <tool_call> opens a call and </tool_call> ends it."}}});
}

TEST(AnswerParts, FindsHarmonysChannelsAndCalls) {
  const std::string analysis = "^<|channel|>analysis^<|message|>Hm.^<|end|>^<|start|>assistant";
  const std::string body = R"(^<|constrain|>json^<|message|>{"sku": "<|call|>"}^<|call|>)";
  const Parts call{"think Hm.", R"(call stock {"sku": "<|call|>"})"};
  expect_all(
      format_of(CallSyntax::kHarmony),
      {{analysis + "^<|channel|>final^<|message|>Yes <|end|>.^<|return|>", {"think Hm.", "Yes <|end|>."}},
       {analysis + " to=functions.stock^<|channel|>commentary " + body, call},
       {analysis + "^<|channel|>commentary to=functions.stock " + body, call},
       {analysis + "^<|channel|>commentary to=functions.stock^<|channel|>commentary" + body, call},
       {analysis + "^<|channel|>analysis to=functions.stock" + body, call},
       {analysis + "^<|channel|>odd??^<|message|>Yes.^<|return|>", {"think Hm.", "Yes."}},
       {analysis + "^<|channel|>final Yes, so.^<|return|>", {"think Hm.", "Yes, so."}},
       {analysis + " to=functions.sto", {"think Hm."}},
       {"Yes, so.^<|return|>", {"Yes, so."}}});
}

TEST(AnswerParts, ACallThatIsCutAnywhereIsNeitherClosedNorWhole) {
  const std::string arguments = R"({"text": "a \"b\"", "n": [12]})";
  const std::pair<CallSyntax, std::string> answers[] = {
      {CallSyntax::kTagged, R"(<tool_call>{"name": "note", "arguments": )" + arguments + "}"},
      {CallSyntax::kPairs,
       "<tool_call>note<arg_key>text</arg_key><arg_value>a \"b\"</arg_value><arg_key>n</arg_key>"
       "<arg_value>[12]</arg_value></tool_call>"}};
  for (const auto& [syntax, answer] : answers) {
    EXPECT_EQ(read(format_of(syntax), answer), Parts{"call note " + arguments});
    for (size_t length = 1; length < answer.size(); ++length) {
      const std::string cut = read(format_of(syntax), answer.substr(0, length)).at(0);
      EXPECT_TRUE(cut == answer.substr(0, length) || ("cut note " + arguments).starts_with(cut)) << cut;
    }
  }
}

TEST(AnswerParts, AControlTokenKeepsItsPlaceAfterTextThatAStopStringHolds) {
  AnswerParts parts(format_of(CallSyntax::kHarmony, Start::kInText));
  const auto control = [&](Token token, size_t held) { parts.push(token, {"", Finish::kNone, held}); };
  parts.push(kPlain, {"Yes", Finish::kNone, 1});
  control(5, 1);
  control(2, 1);
  parts.push(kPlain, {".analysis"});
  control(4, 0);
  parts.push(kPlain, {"Hm", Finish::kLength});
  ASSERT_EQ(parts.parts().size(), 2);
  EXPECT_EQ(parts.parts()[0].text, "Yes.");
  EXPECT_EQ(parts.parts()[1], (AnswerPart{Kind::kReasoning, "Hm"}));
}

TEST(AnswerParts, AnyRunOfMarkersReadsAlikeHoweverItIsCut) {
  const std::vector<std::string> words{"<think>",
                                       "</think>",
                                       "<tool_call>",
                                       "</tool_call>",
                                       "<arg_key>",
                                       "</arg_key>",
                                       "<arg_value>",
                                       "</arg_value>",
                                       "note",
                                       "text",
                                       "{\"name\": \"f\"",
                                       ", \"arguments\": {",
                                       "}",
                                       "[",
                                       "]",
                                       ",",
                                       "\"",
                                       "\\",
                                       "\n",
                                       " ",
                                       "é",
                                       "<",
                                       "1",
                                       "^<|tool_call|>",
                                       "^<|start|>",
                                       "^<|channel|>",
                                       "^<|message|>",
                                       "^<|end|>",
                                       "analysis",
                                       " to=functions.f"};
  std::mt19937 dice(7);
  for (int round = 0; round < 4000; ++round) {
    std::string answer;
    for (size_t count = dice() % 16; count > 0; --count) answer += words[dice() % words.size()];
    AnswerFormat format = format_of(static_cast<CallSyntax>(1 + round % 4));
    read(format, answer);
    for (const auto slips : {AnswerFormat::Slips::kMarked, AnswerFormat::Slips::kSealed}) {
      format.slips = slips;
      read(format, answer);
    }
  }
}

}  // namespace
}  // namespace moehub
