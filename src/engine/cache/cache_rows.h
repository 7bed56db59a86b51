#pragma once

#include <cstdint>

#include "engine/cache/block_lease.h"
#include "model/span_cache.h"
#include "protocol/steps.h"

namespace moehub {

// A stream's pages, and which of its positions are valid: [0, length) in full layers, and [window_from,
// length) in window layers. A block's pages are its own until they are full, and then the store's.
//
// Guessed rows lie past `length`, where nothing exports, offers, shares or saves them. They never replace a
// valid row or fill a block, and only confirm() makes them valid.
class CacheRows {
 public:
  // Small pages of full layers are taken so many bytes at a time, and thus lie together. Scattered, each cost
  // a step a miss in the TLB.
  static constexpr size_t kRunBytes = 128 << 10;

  CacheRows(const ModelConfig& config, Span layers, BlockStore& store, PartId span, Rank rank)
      : lease_(store, span, rank), storage_(config, layers.first_layer, layers.layer_count) {}

  BlockLease& lease() { return lease_; }
  const BlockLease& lease() const { return lease_; }
  const SpanShape& shape() const { return storage_.shape(); }
  uint32_t length() const { return length_; }
  uint32_t window_from() const { return window_from_; }
  // The first position whose whole window is here.
  uint32_t earliest() const { return window_from_ == 0 ? 0 : window_from_ + shape().window - 1; }
  // It has the room for that, and the name of every block that would be full.
  bool can_reach(uint32_t end) const {
    return end <= lease_.capacity() && end / kBlockRows <= lease_.blocks().size();
  }

  // For a batch that will write positions [from, end), which it can reach. Follow it with note_written().
  SpanCache* prepare_to_write(uint32_t from, uint32_t end, bool with_window_layers = true);
  void note_written(uint32_t end);
  // How many guessed rows may follow a write that ends there.
  uint32_t room_to_guess(uint32_t end) const;
  // After prepare_to_write(): the batch will also write the rows of these tokens, from `end` on.
  void prepare_to_guess(uint32_t end, std::span<const Token> tokens);
  // `tokens` are the stream's true ones just before `end`. True if the guessed rows were made from them, and
  // so have become valid. Any other guessed row is forgotten.
  bool confirm(std::span<const Token> tokens, uint32_t end);

  // The block must be valid here. Appends to `out`.
  SealedRows export_block(RowBlock block, Bytes& out) const;
  // False, with nothing changed, if the rows would leave a gap or cannot be that block's.
  bool import_block(RowBlock block, SealedRows rows);
  // Replaces its rows with the first `count` blocks of its lease, whose pages must be in memory.
  void take_blocks(uint32_t count, bool with_window_layers = true);
  void drop_pages();

 private:
  PageSetPtr new_pages(uint32_t block, LayerKind kind);
  void share(uint32_t block, LayerKind kind);

  uint32_t length_ = 0;
  uint32_t window_from_ = 0;
  uint32_t written_from_ = 0;
  uint32_t guessed_from_ = 0;
  std::vector<Token> guessed_;
  BlockLease lease_;
  mutable SpanCache storage_;                 // an export first places the rows that wait
  std::vector<PageSetPtr> full_pages_ahead_;  // the next is last
};

}  // namespace moehub
