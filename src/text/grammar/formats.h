#pragma once

#include <optional>
#include <string_view>

#include "text/grammar/pattern.h"

namespace moehub {

// The strings of a JSON Schema `format`, or empty if it is not known. It may leave out rare spellings.
std::optional<Pattern> pattern_of_format(std::string_view format);

}  // namespace moehub
