#pragma once

#include <string>
#include <utility>

#include "base/result.h"

namespace moehub {

// Why a folder still lacks something.
struct SupplyFault {
  std::string message;
  bool is_local = false;  // the fault is with this node's disk or folder, so no peer can help
};

template <typename T = void>
using Supplied = tl::expected<T, SupplyFault>;

inline SupplyFault local_fault(Error error) { return {std::move(error.message), /*is_local=*/true}; }

}  // namespace moehub
