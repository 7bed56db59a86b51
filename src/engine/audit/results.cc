#include "engine/audit/results.h"

#include <xxhash.h>

namespace moehub {

uint64_t digest_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

uint32_t reach_of(const ModelConfig& config, uint32_t layer, uint32_t position) {
  return config.attends_to_all(layer) ? position : std::min(position, config.window - 1);
}

bool reuses_a_selection(const ModelConfig& config, uint32_t layer, uint32_t position) {
  return !config.may_begin_span(layer) && position >= config.index.count;
}

uint64_t digest_of_layer(const EngineContext& context, const Batch& batch, size_t row, SpanCache& cache,
                         uint32_t layer, uint32_t position) {
  Bytes all(batch.hidden(row).begin(), batch.hidden(row).end());
  cache.export_layer(layer, position, position + 1, all);
  if (!context.layout.shards.empty() && !context.config.is_dense(layer)) {
    for (const ByteView more : {batch.expert_input(row), bytes_in(batch.choices(row))})
      all.insert(all.end(), more.begin(), more.end());
  }
  return digest_of(all);
}

SearchDigest::SearchDigest(const ModelConfig& config, const QuantizedRow& input,
                           const std::optional<Steering>& steering, std::span<const IdRange> slices)
    : bytes_(input.values, input.values + head_input_bytes(config)) {
  if (steering) wire::encode(steering->split(slices), bytes_);
}

void SearchDigest::add_question(const TokenSearch& search, size_t slices) {
  wire::encode(search.question(), bytes_);
  for (size_t slice = 0; slice < slices; ++slice) bytes_.push_back(search.asks(slice));
}

uint64_t SearchDigest::with_entry(std::span<const uint32_t> entry) const {
  return XXH3_64bits_withSeed(entry.data(), entry.size_bytes(), digest_of(bytes_));
}

}  // namespace moehub
