#pragma once

// Runs lists of independent kernel calls: in order, each fetching the next one's data, or on a pool (which
// may be null) when there is enough work to pay for waking it.

#include <span>

#include "kernels/kernels.h"
#include "kernels/thread_pool.h"

namespace moehub {

// Its reading takes so long that threads should share it in small pieces, rather than wait for the slowest.
inline bool is_large(const PackedMatrix& matrix) { return matrix.bytes() >= (4 << 20); }

void multiply_all(const Kernels& kernel, std::span<const Product> products, ThreadPool* pool);
// Whether `rows` rows through `bytes` bytes of weights would be shared out.
bool pays_to_share(size_t bytes, size_t rows, const ThreadPool* pool);
void attend_all(const Kernels& kernel, std::span<const Attention> attentions, ThreadPool* pool);

}  // namespace moehub
