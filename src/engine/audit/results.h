#pragma once

// What a sample's result is a digest of. Whoever takes it and whoever repeats it must agree on that.

#include <span>

#include "engine/context.h"
#include "model/batch.h"
#include "model/token_search.h"

namespace moehub {

uint64_t digest_of(ByteView bytes);

template <typename T>
ByteView bytes_in(std::span<const T> values) {
  return {reinterpret_cast<const uint8_t*>(values.data()), values.size_bytes()};
}

// The positions before `position` that it attends to.
uint32_t reach_of(const ModelConfig& config, uint32_t layer, uint32_t position);
bool reuses_a_selection(const ModelConfig& config, uint32_t layer, uint32_t position);
// All that leaves a layer: its hidden state, its cache row, and its call to remote experts.
uint64_t digest_of_layer(const EngineContext& context, const Batch& batch, size_t row, SpanCache& cache,
                         uint32_t layer, uint32_t position);

// All that leaves a hub while it searches a split head for one token.
class SearchDigest {
 public:
  SearchDigest(const ModelConfig& config, const QuantizedRow& input, const std::optional<Steering>& steering,
               std::span<const IdRange> slices);

  void add_question(const TokenSearch& search, size_t slices);
  uint64_t with_entry(std::span<const uint32_t> entry) const;

 private:
  Bytes bytes_;
};

// A search chooses it with floating-point numbers, and gives the same token whichever it chooses.
inline LogitRange window_of(const TokenSearch& search) {
  return search.question().survey ? search.question().survey->window : LogitRange();
}

}  // namespace moehub
