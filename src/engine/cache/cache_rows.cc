#include "engine/cache/cache_rows.h"

#include <algorithm>

#include "base/check.h"
#include "base/probe.h"

namespace moehub {

SpanCache* CacheRows::prepare_to_write(uint32_t from, uint32_t end, bool with_window_layers) {
  written_from_ = from;
  guessed_.clear();
  const uint32_t open_block = length_ / kBlockRows;
  const bool has_its_pages = length_ % kBlockRows != 0 && window_from_ < length_;
  if (has_its_pages && from / kBlockRows == open_block && blocks_for(end) == open_block + 1) return &storage_;
  for (const LayerKind kind : kLayerKinds) {
    if (kind == kWindowLayers && !(with_window_layers && shape().has_windows())) break;
    for (uint32_t block = from / kBlockRows; block < blocks_for(end); ++block) {
      const PageSetPtr pages = storage_.pages(kind, block);
      if (!pages) {
        storage_.put_pages(kind, block, new_pages(block, kind));
      } else if (block < open_block) {
        // The rows will be the same, but other threads may be reading them.
        MOEHUB_PROBE("engine.shared_pages_copied");
        storage_.put_pages(kind, block, std::make_shared<PageSet>(*pages));
      }
    }
  }
  return &storage_;
}

PageSetPtr CacheRows::new_pages(uint32_t block, LayerKind kind) {
  if (kind == kWindowLayers || shape().block_bytes(kind) == 0)
    return std::make_shared<PageSet>(shape(), kind);
  if (full_pages_ahead_.empty()) {
    const size_t blocks =
        std::clamp<size_t>(kRunBytes / shape().block_bytes(kind), 1, blocks_for(lease_.capacity()) - block);
    full_pages_ahead_ = PageSet::make_run(shape(), kind, blocks);
    std::ranges::reverse(full_pages_ahead_);
  }
  PageSetPtr pages = std::move(full_pages_ahead_.back());
  full_pages_ahead_.pop_back();
  return pages;
}

void CacheRows::note_written(uint32_t end) {
  MOEHUB_CHECK(can_reach(end));
  length_ = std::max(length_, end);
  const uint32_t whole_blocks = length_ / kBlockRows;
  const uint32_t blocks = blocks_for(length_);
  const uint32_t keep_from =
      shape().has_windows() ? (blocks - std::min(blocks, shape().window_blocks())) * kBlockRows : 0;
  if (keep_from <= window_from_ && written_from_ / kBlockRows == whole_blocks) return;

  const uint32_t oldest = std::min(window_from_, written_from_) / kBlockRows;
  // Even those that are about to be let go are shared first.
  if (shape().has_windows()) lease_.hold_windows(window_from_ / kBlockRows, whole_blocks);
  for (uint32_t block = written_from_ / kBlockRows; block < whole_blocks; ++block) {
    share(block, kFullLayers);
    if (shape().has_windows() && window_from_ <= block * kBlockRows) share(block, kWindowLayers);
  }
  window_from_ = std::max(window_from_, keep_from);
  if (oldest == window_from_ / kBlockRows) return;
  for (uint32_t block = oldest; block < window_from_ / kBlockRows; ++block)
    storage_.put_pages(kWindowLayers, block, nullptr);
  lease_.hold_windows(window_from_ / kBlockRows, whole_blocks);
}

uint32_t CacheRows::room_to_guess(uint32_t end) const {
  return end > length_ ? std::min(kBlockRows - 1 - end % kBlockRows, lease_.capacity() - end) : 0;
}

void CacheRows::prepare_to_guess(uint32_t end, std::span<const Token> tokens) {
  MOEHUB_CHECK(tokens.size() <= room_to_guess(end));
  if (end % kBlockRows == 0) prepare_to_write(written_from_, end + tokens.size());
  guessed_from_ = end;
  guessed_.assign(tokens.begin(), tokens.end());
}

bool CacheRows::confirm(std::span<const Token> tokens, uint32_t end) {
  const bool were_right = guessed_from_ == length_ && length_ + tokens.size() == end &&
                          std::ranges::mismatch(tokens, guessed_).in1 == tokens.end();
  guessed_.clear();
  if (!were_right) return false;
  written_from_ = length_;
  note_written(end);
  return true;
}

void CacheRows::share(uint32_t block, LayerKind kind) {
  storage_.place_imported();
  BlockHalf& half = lease_.blocks()[block]->halves[kind];
  half.pages ? storage_.put_pages(kind, block, half.pages)
             : lease_.store().set_pages(half, storage_.pages(kind, block));
}

SealedRows CacheRows::export_block(RowBlock block, Bytes& out) const {
  MOEHUB_CHECK(block.to <= length_ && (!block.with_window_layers || block.from >= window_from_));
  return storage_.export_rows(block.from, block.to, block.with_window_layers, out);
}

bool CacheRows::import_block(RowBlock block, SealedRows rows) {
  if (block.to <= length_) return true;
  if (block.from > length_ || !can_reach(block.to) ||
      rows.bytes.size() != (block.to - block.from) * shape().row_bytes(block.with_window_layers))
    return false;
  const bool is_sound = prepare_to_write(block.from, block.to, block.with_window_layers)
                            ->import_rows(block.from, block.to, block.with_window_layers, rows);
  if (is_sound && !block.with_window_layers && shape().has_windows()) {
    for (uint32_t old = window_from_ / kBlockRows; old < blocks_for(length_); ++old)
      storage_.put_pages(kWindowLayers, old, nullptr);
    window_from_ = block.to;
    lease_.hold_windows(0, 0);
  }
  note_written(is_sound ? block.to : length_);
  return is_sound;
}

void CacheRows::take_blocks(uint32_t count, bool with_window_layers) {
  MOEHUB_CHECK(count <= lease_.blocks().size());
  drop_pages();
  length_ = count * kBlockRows;
  const uint32_t first_window = with_window_layers ? shape().first_window_block(count) : count;
  if (shape().has_windows()) window_from_ = first_window * kBlockRows;
  lease_.hold_windows(first_window, count);
  for (uint32_t block = 0; block < count; ++block) {
    for (const BlockHalf& half : lease_.blocks()[block]->halves) {
      if (half.kind == kWindowLayers && block < first_window) continue;
      MOEHUB_CHECK(half.pages != nullptr);
      storage_.put_pages(half.kind, block, half.pages);
    }
  }
}

void CacheRows::drop_pages() {
  storage_.drop_all_pages();
  full_pages_ahead_.clear();
  guessed_.clear();
  length_ = window_from_ = 0;
}

}  // namespace moehub
