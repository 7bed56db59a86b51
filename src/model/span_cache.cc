#include "model/span_cache.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "kernels/fixed_point.h"
#include "model/hidden.h"

namespace moehub {
namespace {

uint32_t slots_for(const ModelConfig& config, uint32_t layer, uint32_t capacity) {
  const uint32_t rows =
      config.attends_to_all(layer) ? capacity : std::min(capacity, config.window + ring_slack(config));
  return round_up(std::max(rows, 1U), HeadCache::kSlotMultiple);
}

// Positions [0, length) of caches in which they have the same slots.
void copy_slots(const HeadCache& from, const HeadCache& to, uint32_t length) {
  const size_t slots = std::min<size_t>(round_up(length, kTile), to.slots);
  std::memcpy(to.exponents(), from.exponents(), slots);
  if (to.shape.exponent_bytes > 1) std::memcpy(to.value_exponents(), from.value_exponents(), slots);
  for (size_t plane = 0; plane < to.shape.planes(); ++plane)
    std::memcpy(to.plane(plane), from.plane(plane), slots * to.shape.size);
}

void zero_tile(const HeadCache& cache, uint32_t slot) {
  std::memset(cache.exponents() + slot, 0, kTile);
  std::memset(cache.value_exponents() + slot, 0, kTile);
  for (size_t plane = 0; plane < cache.shape.planes(); ++plane)
    std::memset(cache.plane(plane) + size_t{slot} * cache.shape.size, 0, cache.tile_bytes());
}

}  // namespace

// Twice the usual where that gives each of many large experts too few rows to pay for reading it.
uint32_t prompt_rows_in_a_pass(const ModelConfig& config) {
  constexpr uint32_t kUsualRows = 128;
  constexpr uint32_t kRowsWorthARead = 8;
  const bool are_few = kUsualRows * config.experts_per_token < kRowsWorthARead * config.experts;
  return has_large_experts(config) && are_few ? 2 * kUsualRows : kUsualRows;
}

uint32_t ring_slack(const ModelConfig& config) { return prompt_rows_in_a_pass(config) + 64; }

PagePool& cache_pool() {
  constexpr size_t kMostSpareBytes = 64 << 20;
  // Never destroyed, since caches may be freed while the process exits.
  static PagePool& pool = *new PagePool(kMostSpareBytes);
  return pool;
}

size_t SpanCache::bytes_for(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count,
                            uint32_t capacity) {
  size_t slots = size_t{kTile} * layer_count;  // for unplaced rows
  for (uint32_t i = 0; i < layer_count; ++i) slots += slots_for(config, first_layer + i, capacity);
  return slots * config.kv_heads * head_row_bytes(config);
}

SpanCache::SpanCache(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count, uint32_t capacity)
    : first_layer_(first_layer),
      kv_heads_(config.kv_heads),
      capacity_(capacity),
      slack_(ring_slack(config)),
      exponents_bounded_(config.arithmetic == Arithmetic::kNarrow),
      head_row_bytes_(head_row_bytes(config)),
      memory_(cache_pool().take(bytes_for(config, first_layer, layer_count, capacity))) {
  heads_.reserve(size_t{layer_count} * kv_heads_);
  uint8_t* next = memory_.get();
  for (uint32_t layer = first_layer; layer < first_layer + layer_count; ++layer) {
    const uint32_t slots = slots_for(config, layer, capacity);
    for (uint32_t head = 0; head < kv_heads_; ++head, next += slots * head_row_bytes_) {
      heads_.push_back({{next, slots, head_shape(config)}, !config.attends_to_all(layer)});
    }
    if (config.attends_to_all(layer)) full_heads_ += kv_heads_;
  }
  unplaced_ = next;
}

size_t SpanCache::row_bytes(bool with_window_layers) const {
  return (with_window_layers ? heads_.size() : full_heads_) * head_row_bytes_;
}

void SpanCache::export_rows(uint32_t from, uint32_t to, bool with_window_layers, Bytes& out) {
  MOEHUB_CHECK(from <= to && to <= capacity_);
  place_imported();
  const size_t start = out.size();
  out.resize(start + (to - from) * row_bytes(with_window_layers));
  uint8_t* row = out.data() + start;
  for (const auto& [cache, is_window] : heads_) {
    if (is_window && !with_window_layers) continue;
    for (uint32_t position = from; position < to; ++position, row += head_row_bytes_)
      cache.read(position, row);
  }
}

bool SpanCache::import_rows(uint32_t from, uint32_t to, bool with_window_layers, ByteView rows) {
  if (from > to || to > capacity_ || rows.size() != (to - from) * row_bytes(with_window_layers)) return false;
  for (size_t end = head_row_bytes_; exponents_bounded_ && end <= rows.size(); end += head_row_bytes_) {
    const uint8_t exponents = rows[end - 1];
    if (std::max(exponents & 15, exponents >> 4) > kCacheExponentLimit) return false;
  }
  const bool can_wait = with_window_layers && to - from == 1;
  if (!can_wait || from != unplaced_to_) place_imported();
  if (!can_wait) {
    place(from, to, with_window_layers, rows.data());
    return true;
  }
  if (unplaced_from_ == unplaced_to_) unplaced_from_ = from;
  std::memcpy(unplaced_ + (from - unplaced_from_) * rows.size(), rows.data(), rows.size());
  unplaced_to_ = to;
  if (to % kTile == 0) place_imported();
  return true;
}

void SpanCache::place_imported() {
  // Attention gives unwritten slots no weight, but still shifts by their exponents. They are not cleared
  // sooner because a worker's death makes all its successors' caches at once, and touching those stalls the
  // lane.
  if (!std::exchange(exponents_cleared_, true)) {
    for (const Head& head : heads_)
      std::memset(head.cache.exponents(), 0, head.cache.keys() - head.cache.exponents());
  }
  if (unplaced_from_ == unplaced_to_) return;
  for (const Head& head : heads_) head.cache.prefetch_range(unplaced_from_, unplaced_from_);
  const uint8_t* row = unplaced_;
  for (; unplaced_from_ < unplaced_to_; ++unplaced_from_, row += row_bytes(true))
    place(unplaced_from_, unplaced_from_ + 1, true, row);
}

void SpanCache::place(uint32_t from, uint32_t to, bool with_window_layers, const uint8_t* rows) {
  for (const auto& [cache, is_window] : heads_) {
    if (is_window && !with_window_layers) continue;
    for (uint32_t position = from; position < to; ++position, rows += head_row_bytes_)
      cache.write(position, rows);
  }
}

void SpanCache::copy_from(SpanCache& other, uint32_t length) {
  place_imported();
  other.place_imported();
  MOEHUB_CHECK(first_layer_ == other.first_layer_ && heads_.size() == other.heads_.size());
  MOEHUB_CHECK(length <= capacity_ && length <= other.capacity_);
  // Rings differ in size only where the capacity cut one short, and then `length` has wrapped neither.
  for (size_t i = 0; i < heads_.size(); ++i) copy_slots(other.heads_[i].cache, heads_[i].cache, length);
}

void SpanCache::zero_all_but(uint32_t window_from, uint32_t length) {
  MOEHUB_CHECK(window_from <= length && length <= capacity_ && length % kTile == 0);
  place_imported();
  std::memset(unplaced_, 0, kTile * row_bytes(true));
  for (const auto& [cache, is_window] : heads_) {
    const uint32_t first = is_window ? window_from / kTile * kTile : 0;
    for (uint32_t position = length; position < first + cache.slots; position += kTile)
      zero_tile(cache, position % cache.slots);
  }
}

}  // namespace moehub
