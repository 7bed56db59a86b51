#include "text/jinja/expressions.h"

#include <algorithm>

#include <fmt/core.h>

namespace moehub::jinja {
namespace {

using nlohmann::json;
using Kind = Lexeme::Kind;

Expression constant(json value) {
  return [value = value_of(std::move(value))](Scope&) { return value; };
}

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
    if (!accept("if")) return value;
    Expression condition = logical(true);
    Expression otherwise = accept("else") ? expression() : [](Scope&) { return Value(); };
    return [=](Scope& scope) { return is_true(condition(scope)) ? value(scope) : otherwise(scope); };
  });
}

Expression ExpressionParser::logical(bool is_or) {
  std::vector<Expression> terms;
  do {
    terms.push_back(is_or ? logical(false) : negation());
  } while (accept(is_or ? "or" : "and"));
  if (terms.size() == 1) return std::move(terms[0]);
  return [=](Scope& scope) {
    Value value;
    for (const Expression& term : terms) {
      value = term(scope);
      if (is_true(value) == is_or) break;
    }
    return value;
  };
}

Expression ExpressionParser::negation() {
  if (!accept("not")) return binary(0);
  return [operand = nested([this] { return negation(); })](Scope& scope) {
    return value_of(!is_true(operand(scope)));
  };
}

Expression ExpressionParser::binary(size_t level) {
  // From the loosest to the tightest. "not" stands for `not in`.
  static const std::vector<std::vector<std::string_view>> kLevels = {
      {"==", "!=", "<", "<=", ">", ">=", "in", "not"}, {"+", "-"}, {"~"}, {"*", "%"}};
  if (level == kLevels.size()) return filtered();
  Expression left = binary(level + 1);
  while (true) {
    const auto name = std::ranges::find_if(kLevels[level], [this](auto word) { return accept(word); });
    if (name == kLevels[level].end()) return left;
    if (*name == "not") expect("in");
    left = [name, left = std::move(left), right = binary(level + 1)](Scope& scope) {
      return apply_operator(*name, left(scope), right(scope));
    };
    if (level == 0) return left;  // Python's chained comparisons mean something else
  }
}

Expression ExpressionParser::filtered() {
  const bool negative = accept("-");
  Expression value = postfixed();
  if (negative) value = [value](Scope& scope) { return apply_operator("-", value_of(0), value(scope)); };
  while (true) {
    if (accept("|")) {
      const std::string filter = name();
      const Arguments arguments = accept("(") ? arguments_until(")") : Arguments();
      value = [filter, arguments, value = std::move(value)](Scope& scope) {
        return apply_filter(filter, value(scope), evaluate(arguments, scope));
      };
    } else if (accept("is")) {
      const bool negated = accept("not");
      value = [negated, test = name(), value = std::move(value)](Scope& scope) {
        return value_of(passes_test(test, value(scope)) != negated);
      };
    } else {
      return value;
    }
  }
}

Expression ExpressionParser::postfixed() {
  Expression value = primary();
  while (at("[") || at(".")) {
    if (accept("[")) {
      value = subscript(value);
      continue;
    }
    expect(".");
    const std::string member = name();
    if (accept("(")) {
      value = [member, arguments = arguments_until(")"), value = std::move(value)](Scope& scope) {
        return call_method(member, value(scope), evaluate(arguments, scope));
      };
    } else {
      value = [key = value_of(member), value = std::move(value)](Scope& scope) {
        return item_of(value(scope), key);
      };
    }
  }
  return value;
}

Expression ExpressionParser::subscript(const Expression& container) {
  std::vector<Expression> parts;
  do {
    parts.push_back(at(":") || at("]") ? [](Scope&) { return Value(); } : expression());
  } while (parts.size() < 3 && accept(":"));
  expect("]");
  return [=](Scope& scope) {
    if (parts.size() == 1) return item_of(container(scope), parts[0](scope));
    return slice_of(container(scope), parts[0](scope), parts[1](scope),
                    parts.size() == 3 ? parts[2](scope) : nullptr);
  };
}

// A tuple or a dictionary fails only when it is evaluated, which an `and` before it may prevent.
Expression ExpressionParser::primary() {
  if (!at("(") && !at("{")) return known_primary();
  const size_t start = next_;
  try {
    return known_primary();
  } catch (const TemplateError& error) {
    next_ = start;
    if (!skip_brackets()) throw;
    return [error](Scope&) -> Value { throw error; };
  }
}

bool ExpressionParser::skip_brackets() {
  for (int open = 0; !at("%}") && !at("}}") && next().kind != Kind::kEnd;) {
    if (at("(") || at("{")) ++open;
    if (at(")") || at("}")) --open;
    ++next_;
    if (open == 0) return true;
  }
  return false;
}

Expression ExpressionParser::known_primary() {
  if (const auto text = accept(Kind::kString)) return constant(*text);
  if (const auto digits = accept(Kind::kNumber)) return constant(std::stoi(*digits));
  if (accept("true") || accept("True")) return constant(true);
  if (accept("false") || accept("False")) return constant(false);
  if (accept("none") || accept("None")) return constant(nullptr);
  if (accept("(")) {
    Expression inner = expression();
    expect(")");
    return inner;
  }
  if (accept("[")) {
    return [items = arguments_until("]")](Scope& scope) {
      json list = json::array();
      for (const Value& item : evaluate(items, scope)) list.push_back(copyable(item));
      return value_of(std::move(list));
    };
  }
  const std::string variable = name();
  if (accept("(")) return call(variable);
  return [variable](Scope& scope) {
    const Value* value = scope.find(variable);
    return value != nullptr ? *value : nullptr;
  };
}

Expression ExpressionParser::call(const std::string& function) {
  return [function, arguments = arguments_until(")")](Scope& scope) {
    if (function == "namespace") {
      Value space = new_namespace();
      for (const auto& [field, value] : arguments) {
        if (field.empty()) unsupported("`namespace` with an unnamed argument");
        set_field(space, field, value(scope));
      }
      return space;
    }
    const std::vector<Value> values = evaluate(arguments, scope);
    if (function == "range") return range_of(values);
    const Scope* outermost = &scope;
    while (outermost->outer != nullptr) outermost = outermost->outer;
    const auto found = outermost->functions.find(function);
    if (found == outermost->functions.end() || values.size() != 1) {
      unsupported(fmt::format("the function or macro `{}`", function));
    }
    return value_of(found->second(printed(values[0])));
  };
}

ExpressionParser::Arguments ExpressionParser::arguments_until(std::string_view closing) {
  Arguments arguments;
  while (!accept(closing)) {
    const std::string keyword = at("=", 1) ? name() : "";
    if (!keyword.empty()) expect("=");
    arguments.emplace_back(keyword, expression());
    if (!at(closing)) expect(",");
  }
  return arguments;
}

std::vector<Value> ExpressionParser::evaluate(const Arguments& arguments, Scope& scope) {
  std::vector<Value> values;
  for (const auto& [keyword, value] : arguments) {
    if (!keyword.empty()) unsupported(fmt::format("the keyword argument `{}`", keyword));
    values.push_back(value(scope));
  }
  return values;
}

}  // namespace moehub::jinja
