#pragma once

// The part of Jinja that chat templates need for chats of text; docs/text.md lists it. Anything else throws a
// TemplateError that names it: syntax when it is compiled, and a filter or function when it is reached.

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "text/jinja/lexer.h"
#include "text/jinja/values.h"

namespace moehub::jinja {

struct Scope {
  // Where `name` is defined, or null.
  Value* find(const std::string& name);

  std::map<std::string, Value> variables;
  Scope* outer = nullptr;
  // Functions of one string. Only the outermost scope's are looked at.
  std::map<std::string, std::function<std::string(const std::string&)>> functions;
};

// Appends to `out`. Thread-safe.
using Program = std::function<void(Scope& scope, std::string& out)>;

Program compile(std::vector<Lexeme> lexemes);

}  // namespace moehub::jinja
