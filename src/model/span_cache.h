#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/check.h"
#include "base/wire.h"
#include "kernels/layouts.h"
#include "kernels/page_pool.h"
#include "model/config.h"

namespace moehub {

// The most positions of prompts that one pass takes, and so the longest turn that a prompt gets.
uint32_t prompt_rows_in_a_pass(const ModelConfig& config);
// Rows that a window layer keeps beyond its window, so that a step may go back by a piece and a little more.
uint32_t ring_slack(const ModelConfig& config);

// Where all of this process's caches are.
PagePool& cache_pool();

// One stream's keys and values for consecutive layers. Pure storage: the caller knows which rows are valid.
// A full layer holds positions [0, capacity). A window layer is a ring of at least window + ring_slack()
// rows, in which writing a position replaces the one a ring away, be that earlier or later. For one thread at
// a time.
class SpanCache {
 public:
  SpanCache(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count, uint32_t capacity);
  SpanCache(SpanCache&&) = default;
  SpanCache& operator=(SpanCache&&) = default;

  // When filled to capacity.
  static size_t bytes_for(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count,
                          uint32_t capacity);

  uint32_t capacity() const { return capacity_; }
  uint32_t slack() const { return slack_; }
  // What one position adds to export_rows().
  size_t row_bytes(bool with_window_layers) const;

  // Appends positions [from, to) of the full layers, and of the window layers if asked, to `out`.
  // Needs from <= to <= capacity().
  void export_rows(uint32_t from, uint32_t to, bool with_window_layers, Bytes& out);
  // False, with nothing changed, if the range is past the capacity or `rows` cannot be an export of it.
  [[nodiscard]] bool import_rows(uint32_t from, uint32_t to, bool with_window_layers, ByteView rows);
  // Takes positions [0, length) of the full layers, and what the rings of `other` hold of the
  // window + ring_slack() positions before `length`. Both are of the same layers and can hold `length`.
  void copy_from(SpanCache& other, uint32_t length);
  // Keeps positions [0, length) of the full layers, and the tiles with [window_from, length) of the rings.
  // `length` ends a tile.
  void zero_all_but(uint32_t window_from, uint32_t length);

  // Imported single rows wait in a line until they fill a tile, since each alone would touch six cold lines
  // a head. This moves them to their slots, and must come before head() is used.
  void place_imported();
  HeadCache head(uint32_t layer, uint32_t kv_head) const { return heads_[head_index(layer, kv_head)].cache; }
  // Where a head's rows begin in an export of `count` positions of all layers.
  size_t export_offset(uint32_t layer, uint32_t kv_head, uint32_t count) const {
    return head_index(layer, kv_head) * count * head_row_bytes_;
  }

 private:
  struct Head {
    HeadCache cache;
    uint32_t slots = 0;
    bool is_window = false;
  };

  size_t head_index(uint32_t layer, uint32_t kv_head) const {
    const size_t index = size_t{layer - first_layer_} * kv_heads_ + kv_head;
    MOEHUB_CHECK(index < heads_.size());
    return index;
  }
  void place(uint32_t from, uint32_t to, bool with_window_layers, const uint8_t* rows);

  uint32_t first_layer_;
  uint32_t kv_heads_;
  uint32_t capacity_;
  uint32_t slack_;
  bool exponents_bounded_;  // only a narrow row's are
  size_t head_row_bytes_;
  size_t full_heads_ = 0;
  Pages memory_;
  std::vector<uint8_t*> pages_;  // by block, then layer
  bool exponents_cleared_ = false;
  uint8_t* unplaced_ = nullptr;
  uint32_t unplaced_from_ = 0;
  uint32_t unplaced_to_ = 0;
  std::vector<Head> heads_;  // by layer, then KV head
};

}  // namespace moehub
