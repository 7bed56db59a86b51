#pragma once

// The part of Jinja that chat templates need; docs/using/text.md lists it. Anything else throws a
// TemplateError that names it, when it is reached.

#include <functional>
#include <string>
#include <vector>

#include "text/jinja/lexer.h"
#include "text/jinja/values.h"

namespace moehub::jinja {

struct Scope {
  Value find(const std::string& name) const;

  Fields variables;
  const Scope* outer = nullptr;
};

// Gives what the template writes. Thread-safe. The caller holds a Budget.
using Program = std::function<std::string(Fields variables)>;

Program compile(std::vector<Lexeme> lexemes);

}  // namespace moehub::jinja
