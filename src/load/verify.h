#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/result.h"
#include "load/history.h"
#include "model/model_folder.h"

namespace moehub {

struct Verdict {
  uint64_t streams = 0;
  uint64_t checked_answers = 0;  // streams with tokens that were compared with the reference
  std::vector<Violation> violations;
};

// Checks every rule. With a model it runs the reference, on all cores, for up to `limit` of the requests,
// complete answers first, and only as far as tokens were received.
Result<Verdict> verify_history(const History& history, const std::optional<ModelFolder>& model, size_t limit);

// Prints the first few violations to stderr; an error if there is any.
Result<> judge(const Verdict& verdict);

}  // namespace moehub
