#pragma once

#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "api/shapes/presentation.h"

namespace moehub {

// Streams that 0.7.0 and earlier saved have no key mark, so a retry finds one only by the id that the release
// gave it. For each that understood this body otherwise, this returns a body that now means what it
// understood.
std::vector<nlohmann::json> as_earlier_releases_read(const nlohmann::json& body, Shape shape);

}  // namespace moehub
