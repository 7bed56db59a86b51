#pragma once

// Kernel calls as steps of a chain. On one thread they run in order, each fetching the next one's data.

#include <span>

#include "kernels/chain.h"
#include "kernels/kernels.h"

namespace moehub {

// Whether `rows` rows through `bytes` bytes of weights are worth a team. `pool` may be null.
bool pays_to_share(size_t bytes, size_t rows, const ThreadPool* pool);

// What a task does with its part of a product, while that is still in its core's cache.
struct Delivery {
  enum Form : uint8_t {
    kStored,
    kAdded,   // to what `out` holds
    kGated,   // by SwiGLU, so that half as many are stored
    kPacked,  // by pack_output(), into `packed_rows` instead of `out`
  };

  Form form = kStored;
  const Gating* gating = nullptr;
  uint8_t* const* packed_rows = nullptr;
};

// A product that waits for one gate and counts towards another.
struct ScheduledProduct : Product {
  Gate* after = nullptr;
  Gate* opens = nullptr;
  Delivery delivery;
};

// As one stage. A thread that was overtaken may read a matrix after the chain has finished, so matrices must
// outlive the pool or come from allocate_huge_pages().
void add_product_stage(Chain& chain, const Kernels& kernel, std::span<const ScheduledProduct> products);

void multiply(Chain& chain, const Kernels& kernel, std::span<const Product> products);
// Adds the product to what `out` holds.
void multiply_onto(Chain& chain, const Kernels& kernel, const Product& product);
// For a matrix with few outputs. As a rule it is fused with the steps on rows around it.
void multiply_by_rows(Chain& chain, const Kernels& kernel, const Product& product);
// `attentions` must last until the chain has finished, and until then it has room for no more.
void attend(Chain& chain, const Kernels& kernel, std::span<const Attention> attentions);

// These two are chains of one step. `pool` may be null.
void multiply_all(const Kernels& kernel, std::span<const Product> products, ThreadPool* pool);
void share_row_step(size_t rows, size_t values, ThreadPool* pool, const auto& step) {
  Chain chain(pool);
  chain.each_row(rows, values, std::cref(step));
  chain.finish();
}

}  // namespace moehub
