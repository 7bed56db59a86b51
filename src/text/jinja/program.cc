#include "text/jinja/program.h"

#include <algorithm>

#include "text/jinja/expressions.h"

namespace moehub::jinja {
namespace {

using nlohmann::json;
using Kind = Lexeme::Kind;

constexpr std::string_view kBlockKeywords[] = {"if",     "for",  "set", "macro", "call",
                                               "filter", "with", "raw", "block", "generation"};

void run_loop(const std::string& variable, const Value& list, const Program& body, Scope& scope,
              std::string& out) {
  if (!list) return;
  if (!list->is_array()) unsupported("a loop over something other than a list");
  const size_t length = list->size();
  for (size_t i = 0; i < length; ++i) {
    json loop{{"index0", i},
              {"index", i + 1},
              {"revindex0", length - i - 1},
              {"length", length},
              {"depth", 1},
              {"depth0", 0},
              {"revindex", length - i},
              {"first", i == 0},
              {"last", i + 1 == length}};
    if (i > 0) loop["previtem"] = (*list)[i - 1];
    if (i + 1 < length) loop["nextitem"] = (*list)[i + 1];
    Scope inner{{{variable, Value(list, &(*list)[i])}, {"loop", value_of(std::move(loop))}}, &scope};
    body(inner, out);
  }
}

class StatementParser {
 public:
  explicit StatementParser(std::vector<Lexeme> lexemes) : in_(std::move(lexemes)) {}

  // Stops just before the keyword of a tag that is one of `endings`, or at the end if there are none.
  Program block(std::initializer_list<std::string_view> endings) {
    std::vector<Program> steps;
    while (endings.size() > 0 || !in_.accept(Kind::kEnd)) {
      if (const auto text = in_.accept(Kind::kText)) {
        steps.emplace_back([text = *text](Scope&, std::string& out) { out += text; });
      } else if (in_.accept("{{")) {
        steps.push_back(
            or_failing_when_reached([this] { return output(); }, [this] { in_.skip_past("}}"); }));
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
      for (const Program& step : steps) step(scope, out);
    };
  }

 private:
  // Templates keep much for tools, which no chat reaches. If `parse` fails, `skip` passes the same lexemes.
  Program or_failing_when_reached(auto parse, auto skip) {
    const size_t start = in_.position();
    try {
      Program program = parse();
      if (!in_.at("%}")) in_.expect("}}");
      return program;
    } catch (const TemplateError& error) {
      in_.move_to(start);
      skip();
      return [error](Scope&, std::string&) { throw error; };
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

  Program output() {
    return [value = in_.expression()](Scope& scope, std::string& out) { out += printed(value(scope)); };
  }

  Program statement() {
    if (in_.accept("if")) return branches();
    if (in_.accept("for")) return loop();
    if (in_.accept("set")) return assignment();
    const size_t start = in_.position();
    in_.expect("macro");
    const std::string macro = in_.name();
    in_.move_to(start);
    // It counts as defined, but a call to it is refused.
    skip_statement();
    return [macro](Scope& scope, std::string&) { scope.variables[macro] = value_of(true); };
  }

  Program body_until(std::string_view ending) {
    in_.expect("%}");
    Program body = block({ending});
    in_.expect(ending);
    return body;
  }

  Program branches() {
    std::vector<std::pair<Expression, Program>> cases;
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
    };
  }

  Program loop() {
    std::vector<std::string> variables{in_.name()};
    while (in_.accept(",")) variables.push_back(in_.name());
    in_.expect("in");
    Expression list = in_.unconditional_expression();
    return [variables, list, body = body_until("endfor")](Scope& scope, std::string& out) {
      if (variables.size() > 1) unsupported("a loop with several variables");
      run_loop(variables[0], list(scope), body, scope, out);
    };
  }

  Program assignment() {
    const std::string variable = in_.name();
    const std::string field = in_.accept(".") ? in_.name() : "";
    in_.expect("=");
    return [variable, field, value = in_.expression()](Scope& scope, std::string&) {
      Value assigned = value(scope);
      if (field.empty()) {
        scope.variables[variable] = std::move(assigned);
        return;
      }
      const Value* space = scope.find(variable);
      set_field(space != nullptr ? *space : nullptr, field, assigned);
    };
  }

  ExpressionParser in_;
};

}  // namespace

Value* Scope::find(const std::string& name) {
  const auto found = variables.find(name);
  if (found != variables.end()) return &found->second;
  return outer != nullptr ? outer->find(name) : nullptr;
}

Program compile(std::vector<Lexeme> lexemes) { return StatementParser(std::move(lexemes)).block({}); }

}  // namespace moehub::jinja
