// A checkpoint's chat template.

#include <string>

#include "base/check.h"
#include "text/chat_template.h"
#include "text/utf8.h"

namespace moehub {
namespace {

void check_template(const std::string& source) {
  const auto pieces =
      ChatTemplate::compile(source, {{7, "<|end|>"}}, {{"eos_token", "<|end|>"}})
          .and_then([](const auto& chat) {
            return chat.render({{"messages", {{{"role", "user"}, {"content", " é <|end|> 7\n"}}}}}, 1);
          });
  if (!pieces) return MOEHUB_CHECK(valid_utf8(pieces.error().message) == pieces.error().message);
  // The tokenizer trusts this.
  for (const ChatTemplate::Piece& piece : *pieces) MOEHUB_CHECK(valid_utf8(piece.text) == piece.text);
}

}  // namespace
}  // namespace moehub

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  moehub::check_template({data, size});
  return 0;
}
