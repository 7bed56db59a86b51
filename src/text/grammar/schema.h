#pragma once

#include "text/grammar/sketch.h"
#include "text/jinja/values.h"

namespace moehub {

// Writes JSON values that are valid by `schema`. docs/schemas.md says which keywords it takes, and which
// valid values it leaves out. The error names the keyword and its place.
void add_json(Sketch& sketch, Sketch::State from, const jinja::Value& schema, Sketch::State to);
// The same, but only objects.
void add_json_object(Sketch& sketch, Sketch::State from, const jinja::Value& schema, Sketch::State to);

// A comma or a colon, and maybe a space.
Sketch::State add_separator(Sketch& sketch, Sketch::State from, std::string_view separator);

}  // namespace moehub
