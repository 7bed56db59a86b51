#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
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
  struct Rendered {
    std::vector<Piece> pieces;
    bool tells_date = false;
  };

  // Tries some chats, and refuses by name whatever they need and we lack. `token_variables` are such as
  // eos_token. The error reads on from the template's name.
  static Result<ChatTemplate> compile(const std::string& source,
                                      const std::map<Token, std::string>& control_tokens,
                                      const std::map<std::string, std::string>& token_variables);

  // About half a second. gpt-oss's template, whose time is quadratic, reaches it past a thousand calls.
  static constexpr size_t kMaxSteps = 1 << 24;

  // `variables` has `messages`, all valid UTF-8. `add_generation_prompt` is true unless it says otherwise.
  // `now_s` is what strftime_now() formats, in UTC; for 0 it gives "unknown".
  Result<Rendered> render(jinja::Fields variables, int64_t now_s, size_t steps = kMaxSteps) const;

  // Whether it has this as a name or as a whole string, and so may read such a variable or field.
  bool reads(const std::string& name) const { return names_.contains(name); }
  // Whether this is in any text that it may write.
  bool writes(std::string_view text) const { return own_text_.find(text) != std::string::npos; }
  bool has_token_named(std::string_view name) const {
    return jinja::find_in(token_variables_, name) != nullptr;
  }
  // What it puts between a message's text parts, or a line break if it takes no list of them.
  std::string_view between_parts() const { return between_parts_; }

 private:
  ChatTemplate() = default;
  std::string with_controls_marked(std::string_view text) const;
  Rendered run(jinja::Fields variables, int64_t now_s, size_t steps) const;
  std::vector<Piece> pieces_of(const std::string& marked) const;
  Result<> try_chats() const;
  std::string try_parts() const;

  jinja::Program program_;
  std::map<std::string, Token> control_tokens_;
  jinja::Fields token_variables_;
  std::set<std::string> names_;
  std::string own_text_;
  std::string between_parts_;
};

}  // namespace moehub
