#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "text/chat_prompt.h"

namespace moehub {
namespace {

using nlohmann::json;

// By the first rules, with "<b>" special only in tokenizer_config.json.
bool old_folder_takes(const std::string& chat_template, std::vector<Turn> turns,
                      const json* messages = nullptr) {
  const TokenLimits limits{6, 100, 4};
  const TextFiles files{{"tokenizer.json", R"({
      "added_tokens": [{"id": 4, "content": "<a>", "special": true}, {"id": 5, "content": "<b>"}],
      "pre_tokenizer": {"type": "ByteLevel", "add_prefix_space": false}, "decoder": {"type": "ByteLevel"},
      "model": {"type": "BPE", "merges": [], "vocab": {"a": 0, "b": 1, "<": 2, ">": 3}}})"},
                        {"tokenizer_config.json", R"({"additional_special_tokens": ["<b>"]})"},
                        {"chat_template.jinja", chat_template}};
  const auto tokenizer = Tokenizer::from_checkpoint(files, limits, TokenizerVersion::kFirst).value();
  return encode_chat({std::move(turns), "messages", 0, messages}, json::object(), *tokenizer, limits)
      .has_value();
}

TEST(OldFolder, RefusesAUsersControlTokenButNotTheModelsOwn) {
  for (const std::string end_of_turn : {"<b>", "{{ '<' + 'b>' }}"}) {
    SCOPED_TRACE(end_of_turn);
    const std::string chat_template = "{% for m in messages %}{{ m.content }}" + end_of_turn + "{% endfor %}";
    EXPECT_TRUE(old_folder_takes(chat_template, {{"user", "ab"}}));
    EXPECT_FALSE(old_folder_takes(chat_template, {{"user", "a<b>"}}));
    EXPECT_TRUE(old_folder_takes(chat_template, {{"user", "a"}, {"assistant", "<b>"}, {"user", "b"}}));
  }
}

TEST(OldFolder, TakesTheModelsOwnReasoningBack) {
  const std::string chat_template = "{% for m in messages %}{{ m.reasoning_content }}<b>{% endfor %}";
  const json messages = json::parse(R"([{"reasoning_content": "<b>"}])");
  EXPECT_TRUE(old_folder_takes(chat_template, {{"assistant", "a"}}, &messages));
  EXPECT_FALSE(old_folder_takes(chat_template, {{"user", "a"}}, &messages));
}

TEST(OldFolder, TakesAChatWhoseTemplateRefusesAnEmptyTurn) {
  const std::string chat_template =
      "{% for m in messages %}{% if not m.content %}{{ raise_exception('empty') }}{% endif %}"
      "{{ m.content }}<b>{% endfor %}";
  EXPECT_TRUE(old_folder_takes(chat_template, {{"user", "a"}, {"assistant", "<b>"}, {"user", "b"}}));
}

}  // namespace
}  // namespace moehub
