#pragma once

#include <optional>
#include <string_view>

#include "text/grammar/answer_grammar.h"

namespace moehub {

// `body` with its keys in the order of `text`, or sorted if that is empty. Undefined if it has no field for
// which the order matters.
jinja::Value in_order(const nlohmann::json& body, std::string_view text);

// The schema that `response_format` or `text.format` gives the answer's text, if any.
Parsed<std::optional<Demands::Schema>> parse_response_format(const jinja::Value& ordered_body);

}  // namespace moehub
