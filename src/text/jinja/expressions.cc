#include "text/jinja/expressions.h"

#include <algorithm>

#include <fmt/core.h>

#include "text/jinja/builtins.h"
#include "text/jinja/conversions.h"

namespace moehub::jinja {
namespace {

using Kind = Lexeme::Kind;

Expression constant(Value value) {
  return [value = std::move(value)](Scope&) { return value; };
}

Expression list_of(std::vector<Expression> items, List::Form form) {
  return [items = std::move(items), form](Scope& scope) {
    std::vector<Value> values;
    values.reserve(items.size());
    for (const Expression& item : items) values.push_back(item(scope));
    return Value(std::move(values), form);
  };
}

// A long run of operators is a list and not a tree, so that it takes no stack.
using Operands = std::vector<std::pair<std::string_view, Expression>>;

}  // namespace

bool ExpressionParser::at(std::string_view word, size_t ahead) const {
  const Lexeme& lexeme = lexemes_[std::min(next_ + ahead, lexemes_.size() - 1)];
  return lexeme.kind == Kind::kWord && lexeme.text == word;
}

bool ExpressionParser::accept(std::string_view word) { return at(word) && accept(Kind::kWord); }

std::optional<std::string> ExpressionParser::accept(Kind kind) {
  if (lexemes_[next_].kind != kind) return {};
  return lexemes_[kind == Kind::kEnd ? next_ : next_++].text;
}

void ExpressionParser::expect(std::string_view word) {
  if (!accept(word)) reject_next();
}

void ExpressionParser::skip_past(std::string_view word) {
  while (!at(word) && next().kind != Kind::kEnd) ++next_;
  expect(word);
}

std::string ExpressionParser::name() {
  const Lexeme& lexeme = lexemes_[next_];
  if (lexeme.kind != Kind::kWord || (std::isalpha(lexeme.text[0]) == 0 && lexeme.text[0] != '_'))
    reject_next();
  return lexemes_[next_++].text;
}

void ExpressionParser::reject_next() const {
  const std::string before = next_ > 0 ? lexemes_[next_ - 1].text : "";
  unsupported(fmt::format("`{:.20}` after `{:.20}`", lexemes_[next_].text, before));
}

Expression ExpressionParser::expression() {
  return nested([this]() -> Expression {
    Expression value = logical(true);
    Expression condition = accept("if") ? logical(true) : nullptr;
    Expression otherwise = condition && accept("else") ? expression() : constant({});
    return [value = std::move(value), condition = std::move(condition),
            otherwise = std::move(otherwise)](Scope& scope) {
      const Budget::Level level;
      return !condition || is_true(condition(scope)) ? value(scope) : otherwise(scope);
    };
  });
}

Expression ExpressionParser::expression_or_tuple() {
  Expression first = expression();
  if (!at(",")) return first;
  std::vector<Expression> items;
  items.push_back(std::move(first));
  while (accept(",") && !at(")") && !at("%}") && !at("}}")) items.push_back(expression());
  return list_of(std::move(items), List::Form::kTuple);
}

Expression ExpressionParser::logical(bool is_or) {
  std::vector<Expression> terms;
  do {
    terms.push_back(is_or ? logical(false) : negation());
  } while (accept(is_or ? "or" : "and"));
  if (terms.size() == 1) return std::move(terms[0]);
  return [terms = std::move(terms), is_or](Scope& scope) {
    Value value;
    for (const Expression& term : terms) {
      Budget::spend();
      value = term(scope);
      if (is_true(value) == is_or) break;
    }
    return value;
  };
}

Expression ExpressionParser::negation() {
  if (!accept("not")) return comparison();
  return [operand = nested([this] { return negation(); })](Scope& scope) {
    const Budget::Level level;
    return Value(!is_true(operand(scope)));
  };
}

Expression ExpressionParser::comparison() {
  // "not" stands for `not in`.
  static constexpr std::string_view kNames[] = {"==", "!=", "<", "<=", ">", ">=", "in", "not"};
  Expression first = arithmetic(0);
  Operands rest;
  for (const auto* name = kNames; (name = std::ranges::find_if(kNames, [this](auto word) {
                                     return accept(word);
                                   })) != std::end(kNames);) {
    if (*name == "not") expect("in");
    rest.emplace_back(*name, arithmetic(0));
  }
  if (rest.empty()) return first;
  return [first = std::move(first), rest = std::move(rest)](Scope& scope) {
    Value left = first(scope);
    return Value(std::ranges::all_of(rest, [&](const auto& next) {
      Budget::spend();
      const Value before = std::exchange(left, next.second(scope));
      return is_true(apply_operator(next.first, before, left));
    }));
  };
}

Expression ExpressionParser::arithmetic(size_t level) {
  // From the loosest to the tightest.
  static const std::vector<std::vector<std::string_view>> kLevels = {
      {"+", "-"}, {"~"}, {"*", "/", "//", "%"}, {"**"}};
  if (level == kLevels.size()) return unary(/*with_filters=*/true);
  Expression first = arithmetic(level + 1);
  Operands rest;
  while (true) {
    const auto name = std::ranges::find_if(kLevels[level], [this](auto word) { return accept(word); });
    if (name == kLevels[level].end()) break;
    rest.emplace_back(*name, arithmetic(level + 1));
  }
  if (rest.empty()) return first;
  return [first = std::move(first), rest = std::move(rest)](Scope& scope) {
    Value value = first(scope);
    Budget::spend(rest.size());
    for (const auto& [name, operand] : rest) value = apply_operator(name, value, operand(scope));
    return value;
  };
}

Expression ExpressionParser::unary(bool with_filters) {
  Expression value;
  if (const int64_t sign = accept("-") ? -1 : accept("+") ? 1 : 0; sign != 0) {
    value = [sign, operand = nested([this] { return unary(/*with_filters=*/false); })](Scope& scope) {
      const Budget::Level level;
      const Value number = operand(scope);
      if (!number.is_number()) wrong_kind(number, "a number");
      return apply_operator("*", sign, number);
    };
  } else {
    value = with_suffixes(primary(), &ExpressionParser::postfix);
  }
  if (with_filters) return with_suffixes(std::move(value), &ExpressionParser::filter_or_test);
  return value;
}

Expression ExpressionParser::with_suffixes(Expression value, Suffix (ExpressionParser::*read_suffix)()) {
  std::vector<Suffix> suffixes;
  while (Suffix suffix = (this->*read_suffix)()) suffixes.push_back(std::move(suffix));
  if (suffixes.empty()) return value;
  return [value = std::move(value), suffixes = std::move(suffixes)](Scope& scope) {
    Value result = value(scope);
    Budget::spend(suffixes.size());
    for (const Suffix& suffix : suffixes) result = suffix(result, scope);
    return result;
  };
}

ExpressionParser::Suffix ExpressionParser::postfix() {
  if (accept("[")) return subscript();
  if (at("(")) {
    std::string callee = lexemes_[next_++ - 1].text;
    return [callee = std::move(callee), given = arguments()](const Value& value, Scope& scope) {
      if (!value.is<Function>()) unsupported(fmt::format("the function, method or macro `{:.40}`", callee));
      return (*value.as<Function>())(given(scope));
    };
  }
  if (!accept(".")) return nullptr;
  if (const auto digits = accept(Kind::kNumber))
    return [index = from_json(*digits)](const Value& value, Scope&) { return item_of(value, index); };
  return [member = name()](const Value& value, Scope&) { return attribute_of(value, member); };
}

ExpressionParser::Suffix ExpressionParser::subscript() {
  std::vector<Expression> parts;
  do {
    parts.push_back(at(":") || (at("]") && !parts.empty()) ? constant({}) : expression());
  } while (parts.size() < 3 && accept(":"));
  expect("]");
  if (parts.size() == 2) parts.push_back(constant({}));
  return [parts = std::move(parts)](const Value& value, Scope& scope) {
    if (parts.size() == 1) return item_of(value, parts[0](scope));
    return slice_of(value, parts[0](scope), parts[1](scope), parts[2](scope));
  };
}

ExpressionParser::Suffix ExpressionParser::filter_or_test() {
  const bool filters = accept("|");
  if (!filters && !accept("is")) return nullptr;
  const bool negated = !filters && accept("not");
  std::string called = name();
  ArgumentList given = [](Scope&) { return Arguments(); };
  const bool at_name =
      next().kind == Kind::kWord && (std::isalpha(next().text[0]) != 0 || next().text[0] == '_');
  const bool at_value = next().kind == Kind::kString || next().kind == Kind::kNumber || at("[") || at("{") ||
                        (at_name && !at("and") && !at("or") && !at("else"));
  if (accept("(")) {
    given = arguments();
  } else if (!filters && at_value) {
    given = [only = with_suffixes(primary(), &ExpressionParser::postfix)](Scope& scope) {
      return Arguments{{only(scope)}};
    };
  }
  return [filters, negated, called = std::move(called), given = std::move(given)](const Value& value,
                                                                                  Scope& scope) {
    return filters ? apply_filter(called, value, given(scope))
                   : Value(passes_test(called, value, given(scope)) != negated);
  };
}

Expression ExpressionParser::primary() {
  if (auto text = accept(Kind::kString)) {
    while (const auto more = accept(Kind::kString)) *text += *more;
    return constant(std::move(*text));
  }
  if (next().kind == Kind::kNumber && from_json(next().text).is_defined())
    return constant(from_json(*accept(Kind::kNumber)));
  if (accept("true") || accept("True")) return constant(true);
  if (accept("false") || accept("False")) return constant(false);
  if (accept("none") || accept("None")) return constant(nullptr);
  if (accept("[")) return list_of(expressions_until("]"), List::Form::kList);
  if (accept("{")) return dictionary();
  if (accept("(")) {
    Expression inner = at(")") ? list_of({}, List::Form::kTuple) : expression_or_tuple();
    expect(")");
    return inner;
  }
  return [variable = name()](Scope& scope) { return scope.find(variable); };
}

Expression ExpressionParser::dictionary() {
  std::vector<std::pair<Expression, Expression>> pairs;
  while (!accept("}")) {
    Expression key = expression();
    expect(":");
    pairs.emplace_back(std::move(key), expression());
    if (!at("}")) expect(",");
  }
  return [pairs = std::move(pairs)](Scope& scope) {
    Fields fields;
    for (const auto& [key, value] : pairs) set_in(fields, key(scope).text(), value(scope));
    return Value(std::move(fields));
  };
}

std::vector<Expression> ExpressionParser::expressions_until(std::string_view closing) {
  std::vector<Expression> items;
  while (!accept(closing)) {
    items.push_back(expression());
    if (!at(closing)) expect(",");
  }
  return items;
}

ExpressionParser::ArgumentList ExpressionParser::arguments() {
  std::vector<std::pair<std::string, Expression>> all;  // the name is empty if positional
  while (!accept(")")) {
    const std::string keyword = at("=", 1) ? name() : "";
    if (!keyword.empty()) expect("=");
    all.emplace_back(keyword, expression());
    if (!at(")")) expect(",");
  }
  return [all = std::move(all)](Scope& scope) {
    Arguments given;
    for (const auto& [keyword, value] : all) {
      if (keyword.empty()) {
        given.positional.push_back(value(scope));
      } else {
        set_in(given.named, keyword, value(scope));
      }
    }
    return given;
  };
}

}  // namespace moehub::jinja
