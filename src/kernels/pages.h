#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace moehub {

// Zeroed memory aligned to a cache line, returned to the system with its last reference.
using Pages = std::shared_ptr<uint8_t>;

// Costs nothing until it is touched.
Pages allocate_lazy_pages(size_t bytes);
// Backed by huge pages where the system allows. Small requests share one.
Pages allocate_huge_pages(size_t bytes);

}  // namespace moehub
