#include "text/jinja/program.h"

#include <algorithm>

#include <fmt/core.h>

#include "text/jinja/builtins.h"
#include "text/jinja/conversions.h"
#include "text/jinja/expressions.h"

namespace moehub::jinja {
namespace {

using Kind = Lexeme::Kind;

// How a statement ends.
enum class Flow : uint8_t { kOnward, kBreak, kContinue };
using Statement = std::function<Flow(Scope& scope, std::string& out)>;

constexpr std::string_view kBlockKeywords[] = {"if",   "for", "set",   "macro",      "call",      "filter",
                                               "with", "raw", "block", "generation", "autoescape"};

void assign(const std::vector<std::string>& variables, const Value& value, Scope& scope) {
  if (variables.size() == 1) return set_in(scope.variables, variables[0], value);
  const std::vector<Value> parts = items_in(value);
  if (parts.size() != variables.size())
    throw TemplateError(fmt::format("assigns {} values to {} variables", parts.size(), variables.size()));
  for (size_t i = 0; i < parts.size(); ++i) set_in(scope.variables, variables[i], parts[i]);
}

// What `body` writes, in a scope of its own.
Expression captured(Statement body) {
  return [body = std::move(body)](Scope& scope) {
    Scope inner{.outer = &scope};
    std::string text;
    if (body(inner, text) != Flow::kOnward) unsupported("`break` or `continue` outside a loop's own body");
    return Value(std::move(text));
  };
}

Statement printing(Expression value) {
  return [value = std::move(value)](Scope& scope, std::string& out) {
    append(out, printed(value(scope)));
    return Flow::kOnward;
  };
}

struct ForLoop {
  Flow operator()(Scope& scope, std::string& out) const {
    const auto items = std::make_shared<std::vector<Value>>(items_to_go_through(list(scope)));
    const auto is_left_out = [&](const Value& item) {
      Scope inner{.outer = &scope};
      assign(variables, item, inner);
      return !is_true(condition(inner));
    };
    if (condition) std::erase_if(*items, is_left_out);
    // Jinja takes a loop for empty unless a pass reached the body's end.
    bool passed_through = false;
    for (size_t i = 0; i < items->size(); ++i) {
      Scope inner{{{"loop", Loop{items, i}}}, &scope};
      assign(variables, (*items)[i], inner);
      const Flow flow = body(inner, out);
      passed_through |= flow == Flow::kOnward;
      if (flow == Flow::kBreak) break;
    }
    Scope inner{.outer = &scope};
    return otherwise && !passed_through ? otherwise(inner, out) : Flow::kOnward;
  }

  std::vector<std::string> variables;
  Expression list;
  Expression condition;  // may be null
  Statement body;
  Statement otherwise;  // may be null
};

struct Macro {
  Value call(const Arguments& arguments, Scope& home) const {
    const std::vector<Value> values =
        arguments.bind(name, std::vector<std::string_view>(parameters.begin(), parameters.end()));
    Scope scope{.outer = &home};
    for (size_t i = 0; i < values.size(); ++i) {
      const bool is_given =
          i < arguments.positional.size() || find_in(arguments.named, parameters[i]) != nullptr;
      set_in(scope.variables, parameters[i], is_given || !defaults[i] ? values[i] : defaults[i](scope));
    }
    return body(scope);
  }

  std::string name;
  std::vector<std::string> parameters;
  std::vector<Expression> defaults;  // null where there is none
  Expression body;
};

class StatementParser {
 public:
  explicit StatementParser(std::vector<Lexeme> lexemes) : in_(std::move(lexemes)) {}

  // Stops just before the keyword of a tag that is one of `endings`, or at the end if there are none.
  Statement block(std::initializer_list<std::string_view> endings) {
    std::vector<Statement> steps;
    while (endings.size() > 0 || !in_.accept(Kind::kEnd)) {
      if (const auto text = in_.accept(Kind::kText)) {
        steps.emplace_back([text = *text](Scope&, std::string& out) {
          append(out, text);
          return Flow::kOnward;
        });
      } else if (in_.accept("{{")) {
        steps.push_back(or_failing_when_reached([this] { return printing(in_.expression_or_tuple()); },
                                                [this] { in_.skip_past("}}"); }));
      } else {
        in_.expect("{%");
        if (std::ranges::any_of(endings, [this](auto ending) { return in_.at(ending); })) break;
        // Such a tag is a part of the statement around this block, which is then not understood as a whole.
        if (in_.at("else") || in_.at("elif") || in_.next().text.starts_with("end")) in_.reject_next();
        steps.push_back(or_failing_when_reached([this] { return in_.nested([this] { return statement(); }); },
                                                [this] { skip_statement(); }));
        in_.expect("%}");
      }
    }
    return [steps = std::move(steps)](Scope& scope, std::string& out) {
      const Budget::Level level;
      for (const Statement& step : steps) {
        if (const Flow flow = step(scope, out); flow != Flow::kOnward) return flow;
      }
      return Flow::kOnward;
    };
  }

 private:
  // A template may have parts that no chat reaches. If `parse` fails, `skip` passes the same lexemes.
  Statement or_failing_when_reached(auto parse, auto skip) {
    const size_t start = in_.position();
    try {
      Statement parsed = parse();
      if (!in_.at("%}")) in_.expect("}}");
      return parsed;
    } catch (const TemplateError& error) {
      in_.move_to(start);
      skip();
      return [error](Scope&, std::string&) -> Flow { throw error; };
    }
  }

  // From a tag's keyword to just before the `%}` of that tag, or of the one that closes it.
  void skip_statement() {
    const std::string keyword = in_.next().text;
    for (int open = 0;; in_.skip_past("{%")) {
      bool opens = in_.at(keyword) && std::ranges::find(kBlockKeywords, keyword) != std::end(kBlockKeywords);
      if (in_.at("end" + keyword)) --open;
      for (; !in_.at("%}") && in_.next().kind != Kind::kEnd; in_.move_to(in_.position() + 1)) {
        if (keyword == "set" && in_.at("=")) opens = false;
      }
      if (opens) ++open;
      if (open == 0) return;
    }
  }

  Statement statement() {
    if (in_.accept("if")) return branches();
    if (in_.accept("for")) return loop();
    if (in_.accept("set")) return assignment();
    if (in_.accept("macro")) return macro();
    // It marks the assistant's words for training.
    if (in_.accept("generation")) return printing(captured(body_until("endgeneration")));
    const Flow flow = in_.at("break") ? Flow::kBreak : Flow::kContinue;
    if (!in_.accept("break")) in_.expect("continue");
    return [flow](Scope&, std::string&) { return flow; };
  }

  Statement body_until(std::string_view ending) {
    in_.expect("%}");
    Statement body = block({ending});
    in_.expect(ending);
    return body;
  }

  std::vector<std::string> variables() {
    const bool in_brackets = in_.accept("(");
    std::vector<std::string> names{in_.name()};
    while (in_.accept(",")) names.push_back(in_.name());
    if (in_brackets) in_.expect(")");
    return names;
  }

  Statement branches() {
    std::vector<std::pair<Expression, Statement>> cases;
    do {
      Expression condition = in_.expression();
      in_.expect("%}");
      cases.emplace_back(std::move(condition), block({"elif", "else", "endif"}));
    } while (in_.accept("elif"));
    if (!in_.accept("endif")) {
      in_.expect("else");
      cases.emplace_back(nullptr, body_until("endif"));
    }
    return [cases = std::move(cases)](Scope& scope, std::string& out) {
      for (const auto& [condition, body] : cases) {
        if (!condition || is_true(condition(scope))) return body(scope, out);
      }
      return Flow::kOnward;
    };
  }

  Statement loop() {
    ForLoop loop{.variables = variables()};
    in_.expect("in");
    loop.list = in_.unconditional_expression();
    if (in_.accept("if")) loop.condition = in_.expression();
    in_.expect("%}");
    loop.body = block({"else", "endfor"});
    if (in_.accept("else")) {
      loop.otherwise = body_until("endfor");
    } else {
      in_.expect("endfor");
    }
    return loop;
  }

  Statement assignment() {
    std::vector<std::string> names = variables();
    const std::string field = names.size() == 1 && in_.accept(".") ? in_.name() : "";
    Expression value = in_.accept("=") ? in_.expression_or_tuple() : captured(body_until("endset"));
    return [names = std::move(names), field, value = std::move(value)](Scope& scope, std::string&) {
      if (field.empty()) {
        assign(names, value(scope), scope);
      } else {
        const Value space = scope.find(names[0]);
        if (!space.is<Namespace>()) wrong_kind(space, "a namespace");
        set_in(space.as<Namespace>()->fields, field, storable(value(scope)));
      }
      return Flow::kOnward;
    };
  }

  Statement macro() {
    Macro macro{.name = in_.name()};
    in_.expect("(");
    while (!in_.accept(")")) {
      macro.parameters.push_back(in_.name());
      macro.defaults.push_back(in_.accept("=") ? in_.expression() : nullptr);
      if (!in_.at(")")) in_.expect(",");
    }
    macro.body = captured(body_until("endmacro"));
    return [macro = std::move(macro)](Scope& scope, std::string&) {
      set_in(scope.variables, macro.name, Value::of_function([&macro, &scope](const Arguments& given) {
               return macro.call(given, scope);
             }));
      return Flow::kOnward;
    };
  }

  ExpressionParser in_;
};

}  // namespace

Value Scope::find(const std::string& name) const {
  for (const Scope* scope = this; scope != nullptr; scope = scope->outer) {
    if (const Value* found = find_in(scope->variables, name)) return *found;
  }
  const Value* global = find_in(global_functions(), name);
  return global != nullptr ? *global : Value();
}

Program compile(std::vector<Lexeme> lexemes) {
  return [whole = captured(StatementParser(std::move(lexemes)).block({}))](Fields variables) {
    Scope scope{std::move(variables)};
    return whole(scope).text();
  };
}

}  // namespace moehub::jinja
