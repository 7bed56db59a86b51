#include "engine/cache/cache_rows.h"

namespace moehub {

CacheRows::CacheRows(const ModelConfig& config, Span layers, uint32_t capacity)
    : storage_(std::make_unique<SpanCache>(config, layers.first_layer, layers.layer_count, capacity)),
      bytes_(bytes_for(config, layers, capacity)),
      capacity_(capacity),
      // Without rings every row stays valid, as if one ring held them all.
      window_(has_rings() ? config.window : capacity) {}

SpanCache* CacheRows::prepare_to_write(uint32_t end) {
  const uint32_t ring = window_ + storage_->slack();
  if (end > ring) window_from_ = std::max(window_from_, end - ring);
  return storage_.get();
}

void CacheRows::export_block(RowBlock block, Bytes& out) const {
  MOEHUB_CHECK(block.to <= length_ && (!block.with_window_layers || block.from >= window_from_));
  storage_->export_rows(block.from, block.to, block.with_window_layers, out);
}

bool CacheRows::import_block(RowBlock block, ByteView rows) {
  if (block.to <= length_) return true;
  if (block.from > length_ || !storage_->import_rows(block.from, block.to, block.with_window_layers, rows))
    return false;
  prepare_to_write(block.to);
  if (!block.with_window_layers && has_rings()) window_from_ = block.to;
  length_ = block.to;
  return true;
}

void CacheRows::copy_from(const CacheRows& other, uint32_t length) {
  storage_->copy_from(*other.storage_, length);
  window_from_ = other.window_from_;
  length_ = length;
}

void CacheRows::cut_to(uint32_t length) {
  const uint32_t window_from = has_rings() ? length - std::min(length, window_ - 1) : 0;
  storage_->zero_all_but(window_from, length);
  window_from_ = window_from;
  length_ = length;
}

}  // namespace moehub
