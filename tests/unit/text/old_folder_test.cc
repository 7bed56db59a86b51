#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "text/chat_prompt.h"

namespace moehub {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::HasSubstr;

// By the first rules, with "<b>" special only in tokenizer_config.json.
Parsed<ChatPrompt> in_old_folder(const std::string& chat_template, std::vector<Turn> turns,
                                 bool refuses = true) {
  const TokenLimits limits{
      .vocabulary = 6, .context_limit = 100, .eos_token = 4, .refuses_outdated_ids = refuses};
  const TextFiles files{
      {"tokenizer.json", R"({
      "added_tokens": [{"id": 4, "content": "<a>", "special": true}, {"id": 5, "content": "<b>"}],
      "pre_tokenizer": {"type": "ByteLevel", "add_prefix_space": false}, "decoder": {"type": "ByteLevel"},
      "model": {"type": "BPE", "merges": [], "vocab": {"a": 0, "b": 1, "<": 2, ">": 3}}})"},
      {"tokenizer_config.json", R"({"additional_special_tokens": ["<b>"], "sep_token": "<a>"})"},
      {"chat_template.jinja", chat_template}};
  const auto tokenizer = Tokenizer::from_checkpoint(files, limits, TokenizerVersion::kFirst).value();
  return encode_chat({std::move(turns), "messages"}, json::object(), *tokenizer, limits);
}

TEST(OldFolder, RefusesAControlTokenInAnyTurn) {
  for (const std::string end_of_turn : {"<b>", "{{ '<' + 'b>' }}"}) {
    SCOPED_TRACE(end_of_turn);
    const std::string chat_template =
        "{% for m in messages %}{{ m.reasoning }}{{ m.content }}" + end_of_turn + "{% endfor %}";
    EXPECT_TRUE(in_old_folder(chat_template, {{"user", "ab"}, {"assistant", "<"}}));
    for (const Turn& turn : {Turn{"user", "a<b>"},
                             {"assistant", "<b>"},
                             {"assistant", "a", {.reasoning = "<b>"}},
                             {"assistant", "b>", {.reasoning = "<"}}}) {
      const auto refused = in_old_folder(chat_template, {turn});
      ASSERT_FALSE(refused) << turn.content;
      EXPECT_THAT(refused.error().message, AllOf(HasSubstr("<b>"), HasSubstr("moehub import")));
      EXPECT_TRUE(in_old_folder(chat_template, {turn}, /*refuses=*/false));
    }
  }
}

TEST(OldFolder, RefusesAChatThatWouldLoseANamedToken) {
  const std::string chat_template =
      "{% for m in messages %}{{ m.content }}{{ sep_token if not loop.last }}{% endfor %}";
  EXPECT_TRUE(in_old_folder(chat_template, {{"user", "a"}}));
  EXPECT_FALSE(in_old_folder(chat_template, {{"system", "a"}, {"user", "b"}}));
}

}  // namespace
}  // namespace moehub
