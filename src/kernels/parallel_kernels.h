#pragma once

// Runs lists of independent kernel calls: in order, each fetching the next one's data, or on a pool (which
// may be null) when there is enough work to pay for waking it.

#include <span>

#include "kernels/kernels.h"
#include "kernels/thread_pool.h"

namespace moehub {

// `upcoming` is what the caller reads afterwards; null means whatever follows the last matrix.
void multiply_all(std::span<const Product> products, ThreadPool* pool, const uint8_t* upcoming = nullptr);
void attend_all(std::span<const Attention> attentions, ThreadPool* pool);

}  // namespace moehub
