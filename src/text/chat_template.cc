#include "text/chat_template.h"

#include <regex>

#include <fmt/chrono.h>
#include <boost/algorithm/string.hpp>

#include "text/jinja/control_marks.h"
#include "text/utf8.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr size_t kMaxTemplateBytes = 64 << 10;

// The template's own refusal of a chat, as opposed to our failure to run it.
struct RaisedByTemplate : jinja::TemplateError {
  using TemplateError::TemplateError;
};

std::string format_time(const std::string& format, int64_t seconds) {
  if (seconds == 0) return "unknown";
  const std::tm time = fmt::gmtime(std::time_t{seconds});
  // `transformers` formats a time that has no zone.
  const std::string zoneless = std::regex_replace(format, std::regex("(%%)|%[zZ]"), "$1");
  std::string text(256, '\0');
  text.resize(std::strftime(text.data(), text.size(), zoneless.c_str(), &time));
  return text;
}

}  // namespace

Result<ChatTemplate> ChatTemplate::compile(const std::string& source,
                                           const std::map<Token, std::string>& control_tokens,
                                           const std::map<std::string, std::string>& token_variables) {
  if (source.size() > kMaxTemplateBytes) return fail(fmt::format("is over {} bytes", kMaxTemplateBytes));
  if (valid_utf8(source) != source) return fail("is not UTF-8");
  ChatTemplate chat;
  for (const auto& [token, text] : control_tokens) chat.control_tokens_.emplace(text, token);
  for (const auto& [name, text] : token_variables)
    chat.token_variables_[name] = chat.with_controls_marked(text);
  try {
    std::vector<jinja::Lexeme> lexemes = jinja::lexemes_of(source);
    for (auto& [kind, text] : lexemes) {
      if (kind == jinja::Lexeme::Kind::kText || kind == jinja::Lexeme::Kind::kString) {
        text = chat.with_controls_marked(text);
      }
    }
    chat.program_ = jinja::compile(std::move(lexemes));
    return chat.try_chats().map([&] { return std::move(chat); });
  } catch (const jinja::TemplateError& error) {
    return fail(valid_utf8(error.what()));
  }
}

std::string ChatTemplate::with_controls_marked(std::string_view text) const {
  std::string marked;
  while (!text.empty()) {
    std::string piece(1, text[0]);
    size_t length = 0;
    for (const auto& [name, token] : control_tokens_) {
      if (name.size() <= length || !text.starts_with(name)) continue;
      piece = jinja::kControlBegins + name + jinja::kControlEnds;
      length = name.size();
    }
    marked += piece;
    text.remove_prefix(std::max<size_t>(length, 1));
  }
  return marked;
}

Result<> ChatTemplate::try_chats() const {
  const json system{{"role", "system"}, {"content", "Be brief."}};
  const json user{{"role", "user"}, {"content", "Hello"}};
  const json assistant{{"role", "assistant"}, {"content", "<think>\nHm.\n</think>\n\nHi."}};
  for (const json& chat :
       {json::array({user}), json::array({system, user, assistant, user}), json::array({user, assistant})}) {
    try {
      for (const Piece& piece : pieces_of(run({{"messages", chat}}, 1))) {
        if (with_controls_marked(piece.text) != piece.text) return fail("builds a control token from parts");
      }
    } catch (const RaisedByTemplate&) {
      if (chat.size() == 1) throw;
    }
  }
  return {};
}

std::string ChatTemplate::run(const json& variables, int64_t now_s) const {
  json all{{"tools", nullptr},        {"documents", nullptr}, {"strftime_now", true},
           {"raise_exception", true}, {"range", true},        {"namespace", true}};
  all.update(variables);
  all.update(token_variables_);
  all["add_generation_prompt"] = true;
  jinja::Scope scope;
  for (const auto& item : all.items()) scope.variables[item.key()] = jinja::value_of(std::move(item.value()));
  scope.functions["strftime_now"] = [now_s](const std::string& format) { return format_time(format, now_s); };
  scope.functions["raise_exception"] = [](const std::string& message) -> std::string {
    throw RaisedByTemplate("says: " + message);
  };
  std::string text;
  program_(scope, text);
  return text;
}

std::vector<ChatTemplate::Piece> ChatTemplate::pieces_of(const std::string& marked) const {
  std::vector<std::string> parts;
  boost::split(parts, marked, jinja::is_mark);
  std::vector<Piece> pieces;
  for (size_t i = 0; i + 1 < parts.size(); i += 2) {
    const auto control = control_tokens_.find(parts[i + 1]);
    if (control == control_tokens_.end()) throw jinja::TemplateError("cuts a control token in two");
    pieces.push_back({std::move(parts[i]), control->second});
  }
  pieces.push_back({std::move(parts.back())});
  return pieces;
}

Result<std::vector<ChatTemplate::Piece>> ChatTemplate::render(const json& variables, int64_t now_s) const {
  try {
    return pieces_of(run(variables, now_s));
  } catch (const jinja::TemplateError& error) {
    return fail(valid_utf8(error.what()));
  }
}

}  // namespace moehub
