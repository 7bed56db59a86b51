#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "model/span_cache.h"
#include "protocol/steps.h"

namespace moehub {

// A SpanCache, and which of its positions are valid: [0, length) in full layers, and [window_from, length) in
// window layers.
class CacheRows {
 public:
  CacheRows() = default;
  CacheRows(const ModelConfig& config, Span layers, uint32_t capacity);

  static uint64_t bytes_for(const ModelConfig& config, Span layers, uint32_t capacity) {
    return SpanCache::bytes_for(config, layers.first_layer, layers.layer_count, capacity);
  }

  uint64_t bytes() const { return bytes_; }
  uint32_t capacity() const { return capacity_; }
  uint32_t length() const { return length_; }
  uint32_t window_from() const { return window_from_; }
  // The first position whose whole window is here.
  uint32_t earliest() const { return window_from_ == 0 ? 0 : window_from_ + window_ - 1; }
  bool can_step(uint32_t position) const { return earliest() <= position && position <= length_; }
  size_t row_bytes(bool with_window_layers) const { return storage_->row_bytes(with_window_layers); }

  // For a batch that will write positions up to `end`, which overwrites the oldest rows of the rings.
  SpanCache* prepare_to_write(uint32_t end);
  void note_written(uint32_t end) { length_ = std::max(length_, end); }
  void clear() { length_ = window_from_ = 0; }

  // The block must be valid here. Appends to `out`.
  void export_block(RowBlock block, Bytes& out) const;
  // False, with nothing changed, if the rows would leave a gap or cannot be that block's.
  bool import_block(RowBlock block, ByteView rows);
  // `other` can step at `length`.
  void copy_from(const CacheRows& other, uint32_t length);
  // Zeroes all that a step at `length`, which it can take and which ends a block, does not need.
  void cut_to(uint32_t length);

 private:
  bool has_rings() const { return row_bytes(true) != row_bytes(false); }

  std::unique_ptr<SpanCache> storage_;
  uint64_t bytes_ = 0;
  uint32_t capacity_ = 0;
  uint32_t window_ = 0;
  uint32_t length_ = 0;
  uint32_t window_from_ = 0;
};

}  // namespace moehub
