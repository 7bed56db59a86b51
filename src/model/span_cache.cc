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
  return round_up(std::max(rows, 1U), kBlockRows);
}

void zero_tile(const HeadPage& page, uint32_t slot) {
  std::memset(page.exponents() + slot, 0, kTile);
  std::memset(page.value_exponents() + slot, 0, kTile);
  for (size_t plane = 0; plane < page.shape.planes(); ++plane)
    std::memset(page.plane(plane) + size_t{slot} * page.shape.size, 0, size_t{kTile} * page.shape.size);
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
  const uint32_t blocks = capacity / kBlockRows + 1;
  const size_t page_bytes = size_t{kBlockRows} * kv_heads_ * head_row_bytes_;
  pages_.resize(size_t{blocks} * layer_count);
  uint8_t* next = memory_.get();
  for (uint32_t layer = first_layer; layer < first_layer + layer_count; ++layer) {
    const uint32_t slots = slots_for(config, layer, capacity);
    uint8_t** pages = &pages_[layer - first_layer];
    for (size_t block = 0; block < blocks; ++block)
      pages[block * layer_count] = next + block % (slots / kBlockRows) * page_bytes;
    next += slots / kBlockRows * page_bytes;
    for (uint32_t head = 0; head < kv_heads_; ++head) {
      heads_.push_back(
          {{pages, static_cast<uint16_t>(layer_count), static_cast<uint16_t>(head), head_shape(config)},
           slots,
           !config.attends_to_all(layer)});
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
  for (const auto& [cache, slots, is_window] : heads_) {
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
    for (const auto& [cache, slots, is_window] : heads_) {
      for (uint32_t slot = 0; slot < slots; slot += kBlockRows)
        std::fill(cache.page_of(slot).exponents(), cache.page_of(slot).keys(), 0);
    }
  }
  if (unplaced_from_ == unplaced_to_) return;
  for (const Head& head : heads_) head.cache.prefetch_range(unplaced_from_, unplaced_from_);
  const uint8_t* row = unplaced_;
  for (; unplaced_from_ < unplaced_to_; ++unplaced_from_, row += row_bytes(true))
    place(unplaced_from_, unplaced_from_ + 1, true, row);
}

void SpanCache::place(uint32_t from, uint32_t to, bool with_window_layers, const uint8_t* rows) {
  for (const auto& [cache, slots, is_window] : heads_) {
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
  for (size_t i = 0; i < heads_.size(); ++i) {
    for (uint32_t slot = 0; slot < std::min(length, heads_[i].slots); slot += kBlockRows) {
      std::memcpy(heads_[i].cache.page_of(slot).data, other.heads_[i].cache.page_of(slot).data,
                  kBlockRows * head_row_bytes_);
    }
  }
}

void SpanCache::zero_all_but(uint32_t window_from, uint32_t length) {
  MOEHUB_CHECK(window_from <= length && length <= capacity_ && length % kTile == 0);
  place_imported();
  std::memset(unplaced_, 0, kTile * row_bytes(true));
  for (const auto& [cache, slots, is_window] : heads_) {
    const uint32_t first = is_window ? window_from / kTile * kTile : 0;
    for (uint32_t position = length; position < first + slots; position += kTile)
      zero_tile(cache.page_of(position % slots), position % kBlockRows);
  }
}

}  // namespace moehub
