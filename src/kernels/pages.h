#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace moehub {

constexpr size_t kHugePage = size_t{2} << 20;

// Memory aligned to a cache line, freed with its last reference.
using Pages = std::shared_ptr<uint8_t>;

// Zeroed. Costs nothing until it is touched.
Pages allocate_lazy_pages(size_t bytes);
// Zeroed, and backed by huge pages where the system allows. Small requests share one.
Pages allocate_huge_pages(size_t bytes);

}  // namespace moehub
