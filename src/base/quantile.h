#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace moehub {

// The lower of two values where `share` falls between them, and 0 if there are none.
template <typename T>
T quantile(std::vector<T> values, double share) {
  if (values.empty()) return 0;
  const auto at = values.begin() + static_cast<ptrdiff_t>(share * (values.size() - 1));
  std::ranges::nth_element(values, at);
  return *at;
}

}  // namespace moehub
