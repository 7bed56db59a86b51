#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "text/jinja/program.h"

namespace moehub {

// A checkpoint's own chat template. Only the template's own words can be control tokens, never those that it
// is given. Thread-safe.
class ChatTemplate {
 public:
  struct Piece {
    std::string text;
    std::optional<Token> control;  // follows the text

    bool operator==(const Piece&) const = default;
  };

  // Tries some chats, and refuses by name whatever they need and we lack. `token_variables` are such as
  // eos_token. The error reads on from the template's name.
  static Result<ChatTemplate> compile(const std::string& source,
                                      const std::map<Token, std::string>& control_tokens,
                                      const std::map<std::string, std::string>& token_variables);

  // Up to the start of the assistant's answer. `variables` is an object with `messages`, all valid UTF-8.
  // `now_s` is what strftime_now() formats, in UTC; for 0 it gives "unknown".
  Result<std::vector<Piece>> render(const nlohmann::json& variables, int64_t now_s) const;
  bool has_token_named(const std::string& name) const { return token_variables_.contains(name); }

 private:
  ChatTemplate() = default;
  std::string with_controls_marked(std::string_view text) const;
  std::string run(const nlohmann::json& variables, int64_t now_s) const;
  std::vector<Piece> pieces_of(const std::string& marked) const;
  Result<> try_chats() const;

  jinja::Program program_;
  std::map<std::string, Token> control_tokens_;
  nlohmann::json token_variables_ = nlohmann::json::object();
};

}  // namespace moehub
