#pragma once

#include <optional>

#include "text/chat_format.h"
#include "text/grammar/sketch.h"

namespace moehub {

struct BareValueForm {
  CallSyntax syntax = CallSyntax::kXml;
  bool may_have_keys = false;          // the tags that begin an argument
  std::optional<Token> closing_token;  // if its closing tag is also a control token
};

// Any text in which BareValue finds no end and no stray closing tag, and then that tag.
void add_any_bare_value(Sketch& sketch, Sketch::State from, const BareValueForm& form, Sketch::State to);

}  // namespace moehub
