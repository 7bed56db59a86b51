#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "kernels/page_pool.h"
#include "model/layer_shape.h"

namespace moehub {

// The most positions of prompts that one pass takes, and so the longest turn that a prompt gets.
uint32_t prompt_rows_in_a_pass(const ModelConfig& config);
// Rows that a window layer keeps beyond its window, so that a step may go back by a piece and a little more.
uint32_t ring_slack(const ModelConfig& config);

// Where all of this process's caches are.
PagePool& cache_pool();

constexpr uint32_t blocks_for(uint32_t positions) { return round_up(positions, kBlockRows) / kBlockRows; }

// One for each layer. Every block of a span shares them.
using RowShapes = std::shared_ptr<const std::vector<RowShape>>;

// How the rows of consecutive layers lie in pages.
struct SpanShape {
  SpanShape(const ModelConfig& config, uint32_t first, uint32_t layer_count);

  bool has_windows() const { return layers[kWindowLayers] > 0; }
  // In memory, with the parities.
  size_t block_bytes(LayerKind kind) const { return page_bytes[kind]; }
  // These two are without them: of a block on disk, and of one position in a message.
  size_t copy_bytes(LayerKind kind) const { return kBlockRows * position_bytes[kind]; }
  size_t row_bytes(bool with_window_layers) const {
    return position_bytes[kFullLayers] + (with_window_layers ? position_bytes[kWindowLayers] : 0);
  }
  // The first position of the window layers that a step at `position` reads.
  uint32_t window_start(uint32_t position) const { return position - std::min(position, window - 1); }
  // The same for a step that follows so many blocks.
  uint32_t first_window_block(uint32_t block_count) const {
    return window_start(block_count * kBlockRows) / kBlockRows;
  }
  // Of the window layers that a stream leases, with the block that it is filling. A step can go back by
  // over half a block from anywhere, which is as far as a new driver may be behind.
  uint32_t window_blocks() const { return blocks_for(window + kBlockRows / 2) + 1; }
  // All that one stream needs to reach that length.
  size_t bytes_for(uint32_t positions) const;

  uint32_t first_layer;
  // These four are by kind. The last two are sums over the layers.
  std::array<uint16_t, 2> layers{};
  std::array<RowShapes, 2> rows;
  std::array<size_t, 2> position_bytes{};
  std::array<size_t, 2> page_bytes{};
  uint32_t window = 1;  // so without window layers no earlier row is read
  uint32_t slack;
};

// One block's pages for a span's layers of one kind. Any thread may make and free one.
class PageSet {
 public:
  // Its rows are zeros, so those that are never written pass attention's check too.
  PageSet(const SpanShape& shape, LayerKind kind);
  PageSet(const PageSet& other);
  PageSet& operator=(const PageSet&) = delete;
  ~PageSet();
  // Those of consecutive blocks, so that each layer's pages can lie in order.
  static std::vector<std::shared_ptr<PageSet>> make_run(const SpanShape& shape, LayerKind kind,
                                                        size_t blocks);

  std::span<uint8_t* const> pages() const { return pages_; }
  size_t bytes() const;
  // A copy has all pages in turn, without their parities: heads as they lie in memory, and latents row by
  // row.
  void copy_to(uint8_t* out) const;
  // The parities are those of `in`, so check that afterwards.
  void copy_from(const uint8_t* in);
  // Reports a flipped bit unless the copy has the parities that its rows were written with.
  void check_copy(const uint8_t* copy) const;

 private:
  PageSet(RowShapes rows, std::vector<uint8_t*> pages);

  size_t page_bytes(size_t layer) const { return (*rows_)[layer].page_bytes(); }
  // Gives each head's cache, and where its rows begin in a copy.
  void for_each_head(const auto& visit) const;

  RowShapes rows_;
  std::vector<uint8_t*> pages_;
};

using PageSetPtr = std::shared_ptr<PageSet>;

}  // namespace moehub
