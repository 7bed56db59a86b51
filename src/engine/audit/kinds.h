#pragma once

// Every kind of work that reaches a token or a cached row. Each is sampled in turns of its own, so a rare one
// cannot hide behind a common one. `moehub_bad_core` spoils each alone, and test_a_bad_core.py demands that
// it is found.

#include <array>
#include <string_view>

#include "protocol/audits.h"

namespace moehub {

struct KindOfWork {
  std::string_view name;  // for the operator
  bool has_a_layer = false;
  // Nearly all arithmetic is of such a kind, so those have half of the audits' time to themselves.
  bool is_bulk = false;
};

// In the order of SampleKind.
constexpr std::array<KindOfWork, kSampleKinds> kKindsOfWork{{
    {"a row", true, true},
    {"the experts", true, true},
    {"a token's draw", false, true},
    {"the output head", false, true},
    {"a crew's row", true},
    {"a guessed row", true},
    {"a row with a long context", true},
    {"a row that reuses a selection", true},
    {"a sum of the experts' replies"},
    {"a token's embedding"},
    {"an answer about logits"},
    {"a token's search"},
}};
static_assert(!kKindsOfWork.back().name.empty());

constexpr const KindOfWork& kind_of_work(SampleKind kind) { return kKindsOfWork[static_cast<size_t>(kind)]; }

}  // namespace moehub
