// What a model writes, as reasoning, text and calls. The first byte chooses the format, and each later one is
// a token: a control token from 0xf8 on.

#include <algorithm>
#include <set>
#include <string>

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "text/answer_parts.h"
#include "text/custom_input.h"
#include "text/utf8.h"

namespace moehub {
namespace {

void check_as_custom_input(const std::string& text) {
  const std::string input = CustomInput().read(text);
  MOEHUB_CHECK(valid_utf8(input) == input);
  MOEHUB_CHECK(CustomInput().read(arguments_for_input(text)) == text);
}

void check_answer(CallSyntax calls, uint8_t choice, AnswerFormat::Slips slips, std::string_view answer) {
  AnswerFormat format{calls, (choice & 8) != 0, static_cast<AnswerFormat::Start>(choice / 16 % 3),
                      (choice & 128) != 0};
  for (const char* name : {"<|tool_call|>", "<|start|>", "<|channel|>", "<|constrain|>", "<|message|>",
                           "<|end|>", "<|call|>", "</think>"})
    format.markers.push_back({static_cast<Token>(0xf8 + format.markers.size()), name});
  format.text_parameters = {{"f", "a"}, {"f", "b", true}};
  format.keeps_strays = (choice & 64) == 0;
  if (format.keeps_strays) format.slips = slips;
  format.typed_parameters = {{"f", "c", choice}};
  format.formed_tools = {{"g", {.is_custom = true}}};
  AnswerParts parts(format);
  std::vector<std::string> streamed;
  std::set<size_t> marked;
  const auto take_growth = [&] {
    for (const auto& [part, is_new, text, tokens] : parts.take_growth()) {
      if (part != streamed.size() - !is_new) {
        const AnswerPart& call = parts.parts().at(part);
        MOEHUB_CHECK(format.slips == AnswerFormat::Slips::kMarked);
        MOEHUB_CHECK(!is_new && part + 2 == streamed.size() && text == "," && tokens.empty());
        MOEHUB_CHECK(call.kind == AnswerPart::Kind::kCall && !call.is_whole_call);
        MOEHUB_CHECK(marked.insert(part).second);
      }
      MOEHUB_CHECK(valid_utf8(text) == text);
      (is_new ? streamed.emplace_back() : streamed[part]) += text;
    }
  };
  std::string unfinished;
  for (const uint8_t token : answer) {
    if (token < 0xf8) unfinished += static_cast<char>(token);
    TextPiece piece;
    unfinished.erase(0, append_valid_utf8(unfinished, /*more_may_follow=*/true, piece.text));
    parts.push(token, piece);
    take_growth();
  }
  parts.cut_short("");
  take_growth();
  MOEHUB_CHECK(std::ranges::equal(streamed, parts.parts(), {}, {}, &AnswerPart::text));
  for (const AnswerPart& part : parts.parts()) {
    MOEHUB_CHECK(valid_utf8(part.tool) == part.tool &&
                 part.tool.empty() == (part.kind != AnswerPart::Kind::kCall));
    // We write these arguments ourselves.
    if (part.is_whole_call && has_bare_values(format.calls)) MOEHUB_CHECK(nlohmann::json::accept(part.text));
    if (format.seals_calls() && part.kind == AnswerPart::Kind::kCall && !part.is_whole_call)
      MOEHUB_CHECK(!part.text.empty() && !nlohmann::json::parse(part.text, nullptr, false).is_object());
  }
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (size == 0) return 0;
  using enum moehub::AnswerFormat::Slips;
  for (const auto slips : {kUnseen, kSeen, kMarked, kAwaited, kSealed})
    moehub::check_answer(static_cast<moehub::CallSyntax>(static_cast<uint8_t>(data[0]) % 5), data[0], slips,
                         {data + 1, size - 1});
  for (const auto slips : {kAwaited, kSealed})
    moehub::check_answer(moehub::CallSyntax::kXml, data[0], slips, {data + 1, size - 1});
  moehub::check_as_custom_input(moehub::valid_utf8({data + 1, size - 1}));
  return 0;
}
