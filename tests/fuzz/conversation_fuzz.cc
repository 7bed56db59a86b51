// Any body of a chat or a response, with its tools, is refused or gives a prompt and a grammar that can be
// run. Its length chooses how the model calls tools.

#include <array>

#include <fmt/core.h>

#include "base/check.h"
#include "model/presets.h"
#include "support/byte_tokenizer.h"
#include "text/chat_prompt.h"
#include "text/grammar/grammar.h"
#include "text/utf8.h"

namespace moehub {
namespace {

const ModelConfig& model() {
  static const ModelConfig config = *find_preset("tiny");
  return config;
}

std::shared_ptr<const Tokenizer> tokenizer_for(CallSyntax syntax, std::string_view start_of_call) {
  nlohmann::json file = byte_tokenizer_file();
  for (int id = 200;
       const char* name : {"<|start|>", "<|channel|>", "<|constrain|>", "<|message|>", "<|end|>", "<|call|>",
                           "<|return|>", "<|tool_call|>", "</arg_value>"})
    file["added_tokens"].push_back({{"id", id++}, {"content", name}, {"special", true}});
  const std::string chat = fmt::format(
      "{}{}{}",
      "{{ tools | tojson if tools }}{% for m in messages %}{{ m.role }}:"
      "{% if m.reasoning_content %}<think>{{ m.reasoning_content }}</think>{% endif %}{{ m.content }}"
      "{% for c in m.tool_calls %}",
      start_of_call, "{{ c.function | tojson }}{% endfor %}<|end|>{% endfor %}assistant:");
  auto tokenizer =
      Tokenizer::from_checkpoint({{"tokenizer.json", file.dump()}, {"chat_template.jinja", chat}}, model())
          .value();
  MOEHUB_CHECK(ChatFormat::of(*tokenizer).calls == syntax);
  return tokenizer;
}

Parsed<ChatPrompt> prompt_of(std::string_view text, const Tokenizer& tokenizer) {
  return parse_request_body(text).and_then([&](const nlohmann::json& body) {
    const bool is_response = body.contains("input");
    const auto parse_item = [](const nlohmann::json& item, const std::string& place) {
      return parse_input_item(item, place, "\n");
    };
    return (is_response ? parse_turns(body["input"], "input", parse_item).map(with_items_joined)
                        : parse_messages(body.value("messages", nlohmann::json()), "\n"))
        .and_then([&](std::vector<Turn> turns) {
          const Chat chat{std::move(turns), is_response ? "input" : "messages", 1, text};
          return encode_chat(chat, body, tokenizer, model());
        });
  });
}

void check_conversation(std::string_view text) {
  using enum CallSyntax;
  static const std::array tokenizers = {
      tokenizer_for(kList, "<|tool_call|>"), tokenizer_for(kTagged, R"(<tool_call>"arguments")"),
      tokenizer_for(kPairs, "<tool_call><arg_key>"), tokenizer_for(kHarmony, "<|channel|><|message|>"),
      tokenizer_for(kXml, "<tool_call><function=><parameter=>")};
  const Tokenizer& tokenizer = *tokenizers[text.size() % tokenizers.size()];
  const Parsed<ChatPrompt> prompt = prompt_of(text, tokenizer);
  if (!prompt) return MOEHUB_CHECK(valid_utf8(prompt.error().message) == prompt.error().message);
  for (const Token token : prompt->tokens) MOEHUB_CHECK(token < model().vocabulary);
  MOEHUB_CHECK(prompt->rules.grammar.empty() || Grammar::decode(prompt->rules.grammar, model().vocabulary));
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_conversation({data, size});
  return 0;
}
