#pragma once

#include <functional>
#include <string_view>

#include "text/chat_format.h"
#include "text/grammar/sketch.h"
#include "text/jinja/values.h"

namespace moehub {

// Writes JSON values that are valid by `schema`. docs/using/schemas.md says which keywords it takes, and
// which valid values it leaves out. The error names the keyword and its place.
void add_json(Sketch& sketch, Sketch::State from, const jinja::Value& schema, Sketch::State to);
// The same, but only objects.
void add_json_object(Sketch& sketch, Sketch::State from, const jinja::Value& schema, Sketch::State to);

// The same object as the syntaxes with bare values have it: each key and each value stands between tags. Keys
// have no quotes, and neither have the values of text parameters. Any other value is JSON.
struct PairSyntax {
  using Tags = std::function<Sketch::State(Sketch::State)>;

  Tags before_key;
  Tags before_value;
  Tags after_value;
  // Any text and then `after_value`. It allows more than `not_in_value` does.
  std::function<void(Sketch::State from, Sketch::State to)> any_value;
  // Pairs have no escapes, so what could begin a closing tag is never written.
  std::string_view not_in_key;
  std::string_view not_in_value;
  bool has_python_constants = false;  // also True, False and None, as whole values
  std::function<const AnswerFormat::TextParameter*(std::string_view)> find_text_parameter;
};
void add_pairs(Sketch& sketch, Sketch::State from, const jinja::Value& schema, Sketch::State to,
               const PairSyntax& syntax);

// A comma or a colon, and maybe a space.
Sketch::State add_separator(Sketch& sketch, Sketch::State from, std::string_view separator);
// A comma between items, and the white space that may follow it.
Sketch::State add_comma(Sketch& sketch, Sketch::State from);

}  // namespace moehub
