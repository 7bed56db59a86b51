#pragma once

#include <optional>
#include <utility>

#include "text/jinja/program.h"

namespace moehub::jinja {

using Expression = std::function<Value(Scope& scope)>;

// Walks through lexemes, and compiles the expressions among them.
class ExpressionParser {
 public:
  explicit ExpressionParser(std::vector<Lexeme> lexemes) : lexemes_(std::move(lexemes)) {}

  Expression expression();
  // Several with commas between them are a tuple.
  Expression expression_or_tuple();
  // Stops before an `if`, which in a `for` tag would filter the items.
  Expression unconditional_expression() { return logical(true); }

  const Lexeme& next() const { return lexemes_[next_]; }
  bool at(std::string_view word, size_t ahead = 0) const;
  bool accept(std::string_view word);
  std::optional<std::string> accept(Lexeme::Kind kind);
  void expect(std::string_view word);
  std::string name();
  [[noreturn]] void reject_next() const;

  size_t position() const { return next_; }
  void move_to(size_t position) { next_ = position; }
  // Moves past the next `word`.
  void skip_past(std::string_view word);

  // Runs `parse` one level deeper, so that no file can overflow the stack.
  auto nested(auto parse) {
    if (depth_ == 64) unsupported("more than 64 levels of nesting");
    ++depth_;
    try {
      auto parsed = parse();
      --depth_;
      return parsed;
    } catch (const TemplateError&) {
      --depth_;
      throw;
    }
  }

 private:
  // What follows a value: an index, a call, a filter and the like.
  using Suffix = std::function<Value(const Value& value, Scope& scope)>;
  using ArgumentList = std::function<Arguments(Scope& scope)>;

  Expression logical(bool is_or);
  Expression negation();
  Expression comparison();
  Expression arithmetic(size_t level);
  Expression unary(bool with_filters);
  Expression primary();
  Expression dictionary();
  // Up to and past `closing`, with commas between them.
  std::vector<Expression> expressions_until(std::string_view closing);
  // Each is null if the next lexeme begins no such thing.
  Suffix postfix();
  Suffix filter_or_test();
  Suffix subscript();
  // After the opening bracket.
  ArgumentList arguments();
  Expression with_suffixes(Expression value, Suffix (ExpressionParser::*read_suffix)());

  std::vector<Lexeme> lexemes_;
  size_t next_ = 0;
  int depth_ = 0;
};

}  // namespace moehub::jinja
