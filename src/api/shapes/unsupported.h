#pragma once

#include "api/shapes/presentation.h"
#include "text/request_fields.h"

namespace moehub {

// Refuses by name a setting of that API which we lack and which would change the answer. parse_generation
// refuses those that the reference must refuse too.
Parsed<> refuse_unsupported_in(Shape shape, const nlohmann::json& body);

}  // namespace moehub
