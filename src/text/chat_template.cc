#include "text/chat_template.h"

#include <charconv>

#include <fmt/chrono.h>
#include <boost/algorithm/string.hpp>

#include "text/utf8.h"

namespace moehub {
namespace {

using nlohmann::json;

// A control token travels through the template as its id between two of these, which no UTF-8 contains.
constexpr char kMark = '\xff';
constexpr size_t kMaxTemplateBytes = 64 << 10;

// The template's own refusal of a chat, as opposed to our failure to run it.
struct RaisedByTemplate : jinja::TemplateError {
  using TemplateError::TemplateError;
};

std::string format_time(const std::string& format, int64_t seconds) {
  if (seconds == 0) return "unknown";
  const std::tm time = fmt::gmtime(std::time_t{seconds});
  std::string text(256, '\0');
  text.resize(std::strftime(text.data(), text.size(), format.c_str(), &time));
  return text;
}

}  // namespace

Result<ChatTemplate> ChatTemplate::compile(const std::string& source,
                                           const std::map<Token, std::string>& control_tokens,
                                           const std::map<std::string, std::string>& token_variables) {
  if (source.size() > kMaxTemplateBytes) return fail(fmt::format("is over {} bytes", kMaxTemplateBytes));
  if (valid_utf8(source) != source) return fail("is not UTF-8");
  ChatTemplate chat;
  chat.control_tokens_ = control_tokens;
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
    for (const auto& [token, name] : control_tokens_) {
      if (name.size() <= length || !text.starts_with(name)) continue;
      piece = kMark + std::to_string(token) + kMark;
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
      const std::string text = run({{"messages", chat}}, 1);
      if (with_controls_marked(text) != text) return fail("builds a control token from parts");
    } catch (const RaisedByTemplate&) {
      if (chat.size() == 1) throw;
    }
  }
  return {};
}

std::string ChatTemplate::run(const json& variables, int64_t now_s) const {
  json all{{"tools", nullptr}, {"documents", nullptr}, {"strftime_now", true}};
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

Result<std::vector<ChatTemplate::Piece>> ChatTemplate::render(const json& variables, int64_t now_s) const {
  std::vector<std::string> parts;
  try {
    boost::split(parts, run(variables, now_s), [](char byte) { return byte == kMark; });
  } catch (const jinja::TemplateError& error) {
    return fail(valid_utf8(error.what()));
  }
  std::vector<Piece> pieces;
  for (size_t i = 0; i < parts.size(); i += 2) {
    pieces.push_back({std::move(parts[i])});
    if (i + 1 == parts.size()) return pieces;
    const std::string& id = parts[i + 1];
    Token token = 0;
    const auto read = std::from_chars(id.data(), id.data() + id.size(), token);
    if (read.ec != std::errc() || read.ptr != id.data() + id.size() || !control_tokens_.contains(token))
      break;
    pieces.back().control = token;
  }
  return fail("cuts a control token in two");
}

}  // namespace moehub
