// A checkpoint's chat template.

#include <string>

#include "base/check.h"
#include "text/chat_template.h"
#include "text/jinja/conversions.h"
#include "text/utf8.h"

namespace moehub {
namespace {

void check_template(const std::string& source) {
  static const jinja::Value variables = jinja::from_json(R"({
      "messages": [{"role": "user", "content": " é <|end|> 7\n"},
                   {"role": "assistant", "content": "", "tool_calls": [{"name": "f", "arguments": {"b": 1.5, "a": [null]}}]}],
      "tools": [{"name": "f", "parameters": {"type": "object", "maximum": 18446744073709551616}}]})");
  const auto rendered =
      ChatTemplate::compile(source, {{7, "<|end|>"}}, {{"eos_token", "<|end|>"}})
          .and_then([](const auto& chat) {
            return chat.render(variables.as<jinja::Dictionary>()->fields, 1, /*steps=*/1 << 18);
          });
  if (!rendered) return MOEHUB_CHECK(valid_utf8(rendered.error().message) == rendered.error().message);
  // The tokenizer trusts this.
  for (const ChatTemplate::Piece& piece : rendered->pieces)
    MOEHUB_CHECK(valid_utf8(piece.text) == piece.text);
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_template({data, size});
  return 0;
}
