#pragma once

#include <optional>
#include <vector>

#include "api/keys/limits.h"
#include "base/request.h"

namespace moehub {

// The POST that some choices were parsed from. Until its answer begins, it can be parsed and submitted again.
class Origin {
 public:
  enum class Next : uint8_t { kRead, kOrderAgain };

  virtual ~Origin() = default;
  // A choice's stream has this request, which may be an earlier attempt's.
  virtual ApiResult<Next> on_opened(const Request& saved) = 0;
  // If its choices only join.
  virtual std::optional<ApiError> why_it_cannot_begin() const = 0;
  // Its model's name, or its key, may lead elsewhere by now.
  virtual bool is_outdated() const = 0;
  // All its choices must have been withdrawn. Unless each has kept its slot, they wait for slots again.
  virtual void order_again(std::vector<KeyLimits::Slot> slots) = 0;
};

}  // namespace moehub
