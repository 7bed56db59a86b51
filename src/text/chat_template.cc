#include "text/chat_template.h"

#include <fmt/chrono.h>
#include <boost/algorithm/string.hpp>

#include "text/jinja/control_marks.h"
#include "text/jinja/conversions.h"
#include "text/utf8.h"

namespace moehub {
namespace {

using jinja::Value;

constexpr size_t kMaxTemplateBytes = 64 << 10;
constexpr size_t kStepsOfATrial = 1 << 20;

// The template's own refusal of a chat, as opposed to our failure to run it.
struct RaisedByTemplate : jinja::TemplateError {
  using TemplateError::TemplateError;
};

std::string format_time(const std::string& format, int64_t seconds) {
  if (seconds == 0) return "unknown";
  const std::tm time = fmt::gmtime(std::time_t{seconds});
  // `transformers` formats a time that has no zone.
  std::string zoneless;
  for (size_t at = 0; at < format.size();) {
    const std::string part = format.substr(at, format[at] == '%' ? 2 : 1);
    if (part != "%z" && part != "%Z") jinja::append(zoneless, part);
    at += part.size();
  }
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
    chat.token_variables_.emplace_back(name, chat.with_controls_marked(text));
  try {
    std::vector<jinja::Lexeme> lexemes = jinja::lexemes_of(source);
    for (auto& [kind, text] : lexemes) {
      if (kind != jinja::Lexeme::Kind::kText) chat.names_.insert(text);
      if (kind == jinja::Lexeme::Kind::kText || kind == jinja::Lexeme::Kind::kString) {
        chat.own_text_ += text + '\n';
        text = chat.with_controls_marked(text);
      }
    }
    chat.program_ = jinja::compile(std::move(lexemes));
    chat.between_parts_ = chat.try_parts();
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
  const Value system = jinja::Fields{{"role", "system"}, {"content", "Be brief."}};
  const Value user = jinja::Fields{{"role", "user"}, {"content", "Hello"}};
  const Value assistant = jinja::Fields{{"role", "assistant"}, {"content", "<think>\nHm.\n</think>\n\nHi."}};
  for (const auto& chat : {std::vector{user}, {system, user, assistant, user}, {user, assistant}}) {
    try {
      for (const Piece& piece : run({{"messages", chat}}, 1, kStepsOfATrial).pieces) {
        if (with_controls_marked(piece.text) != piece.text) return fail("builds a control token from parts");
      }
    } catch (const RaisedByTemplate&) {
      if (chat.size() == 1) throw;
    }
  }
  return {};
}

std::string ChatTemplate::try_parts() const {
  const auto shown = [this](const Value& content) {
    const Value message = jinja::Fields{{"role", "user"}, {"content", content}};
    return render({{"messages", std::vector{message}}}, 1, kStepsOfATrial).value_or(Rendered()).pieces;
  };
  const Value part = jinja::Fields{{"type", "text"}, {"text", "a"}};
  const std::vector<Piece> of_parts = shown(std::vector{part, part});
  for (const char* between : {"", " ", "\n\n"}) {
    if (shown(fmt::format("a{}a", between)) == of_parts) return between;
  }
  return "\n";
}

ChatTemplate::Rendered ChatTemplate::run(jinja::Fields variables, int64_t now_s, size_t steps) const {
  const jinja::Budget budget(steps);
  Rendered rendered;
  const auto tell_time = [&](const jinja::Arguments& given) {
    rendered.tells_date = true;
    return format_time(given.bind("strftime_now", {"format"})[0].text(), now_s);
  };
  const auto raise = [](const jinja::Arguments& given) -> Value {
    throw RaisedByTemplate(
        "says: " + jinja::without_marks(jinja::printed(given.bind("raise_exception", {"message"})[0])));
  };
  for (const auto& [name, text] : token_variables_) jinja::set_in(variables, name, text);
  // The first of a name counts.
  variables.insert(variables.end(), {{"add_generation_prompt", true},
                                     {"tools", nullptr},
                                     {"documents", nullptr},
                                     {"strftime_now", Value::of_function(tell_time)},
                                     {"raise_exception", Value::of_function(raise)}});
  rendered.pieces = pieces_of(program_(std::move(variables)));
  return rendered;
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

Result<ChatTemplate::Rendered> ChatTemplate::render(jinja::Fields variables, int64_t now_s,
                                                    size_t steps) const {
  try {
    return run(std::move(variables), now_s, steps);
  } catch (const jinja::TemplateError& error) {
    return fail(valid_utf8(error.what()));
  }
}

}  // namespace moehub
