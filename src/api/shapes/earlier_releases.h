#pragma once

#include <cstdint>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "api/shapes/presentation.h"

namespace moehub {

// Streams that 0.7.0 and earlier saved have no key mark, so a retry finds one only by the id that the release
// gave it. For each that understood this body otherwise, this returns a body that now means what it
// understood.
std::vector<nlohmann::json> as_earlier_releases_read(const nlohmann::json& body, Shape shape);

// What their truncation left for an answer. Those bodies must be parsed with this.
constexpr uint32_t kEarlierAnswerRoom = 1;

}  // namespace moehub
