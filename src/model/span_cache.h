#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "base/check.h"
#include "base/wire.h"
#include "model/page_set.h"
#include "model/sealed_rows.h"

namespace moehub {

// The pages with one stream's keys and values for consecutive layers. Pure storage: the caller knows which
// rows are valid, and which pages other streams share. For one thread at a time.
class SpanCache {
 public:
  // It has pages of its own for positions [0, capacity). Those of a window layer form a ring of at least
  // window + ring_slack() rows, in which writing a position replaces the one a ring away.
  SpanCache(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count, uint32_t capacity = 0);
  SpanCache(SpanCache&&) = default;
  SpanCache& operator=(SpanCache&&) = default;

  static size_t bytes_for(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count,
                          uint32_t capacity) {
    return SpanShape(config, first_layer, layer_count).bytes_for(capacity);
  }

  const SpanShape& shape() const { return shape_; }
  // No page lies beyond it.
  uint32_t capacity() const { return capacity_; }
  uint32_t slack() const { return shape_.slack; }
  // What one position adds to export_rows().
  size_t row_bytes(bool with_window_layers) const { return shape_.row_bytes(with_window_layers); }

  // Null for none, in both.
  PageSetPtr pages(LayerKind kind, uint32_t block) const {
    return block < sets_[kind].size() ? sets_[kind][block] : nullptr;
  }
  void put_pages(LayerKind kind, uint32_t block, PageSetPtr pages);
  void drop_all_pages();

  // Appends positions [from, to) of the full layers, and of the window layers if asked, to `out`.
  // Needs from <= to <= capacity(). The result is a view of what it appended.
  SealedRows export_rows(uint32_t from, uint32_t to, bool with_window_layers, Bytes& out);
  // The same for one layer, as a cache of only that layer would export it.
  void export_layer(uint32_t layer, uint32_t from, uint32_t to, Bytes& out);
  // False, with nothing changed, if the range is past the capacity or `rows` cannot be an export of it.
  [[nodiscard]] bool import_rows(uint32_t from, uint32_t to, bool with_window_layers, SealedRows sealed);
  // The same for one head of one layer.
  [[nodiscard]] bool import_head(uint32_t layer, uint32_t kv_head, uint32_t from, SealedRows rows);
  // Takes what a step at `length`, or up to slack() before it, reads. Both are of the same layers.
  void copy_from(SpanCache& other, uint32_t length);

  // Imported single rows wait in a line until they fill a tile, since each alone would touch six cold lines
  // a head. This moves them to their slots, and must come before head() is used.
  void place_imported();
  // Starts fetching the addresses of the pages that a step at `position` reads.
  void prefetch_tables(uint32_t position) const;
  const RowShape& row_shape(uint32_t layer) const { return column(layer).row; }
  // Both are valid until the pages change. The layer must have that kind of attention.
  HeadCache head(uint32_t layer, uint32_t kv_head) const {
    const Column& own = column(layer);
    return {pages_of(own), shape_.layers[own.kind], static_cast<uint16_t>(kv_head),
            std::get<HeadShape>(own.row.head)};
  }
  LatentCache latents(uint32_t layer) const {
    const Column& own = column(layer);
    return {pages_of(own), shape_.layers[own.kind], std::get<LatentShape>(own.row.head)};
  }

  // What comes before this head's rows in an export of `count` positions of all layers: how many rows of one
  // head, and how many bytes.
  size_t export_index(uint32_t layer, uint32_t kv_head, uint32_t count) const {
    return (size_t{layer - shape_.first_layer} * row_shape(layer).kv_heads + kv_head) * count;
  }
  size_t export_offset(uint32_t layer, uint32_t kv_head, uint32_t count) const {
    return (column(layer).bytes_before + kv_head * row_shape(layer).head_bytes()) * count;
  }
  // In all layers.
  size_t heads() const { return columns_.size() * columns_.front().row.kv_heads; }

 private:
  struct Column {
    LayerKind kind = kFullLayers;
    uint8_t index = 0;  // among the layers of its kind
    RowShape row;
    uint32_t bytes_before = 0;  // of one position in the earlier layers
  };

  const Column& column(uint32_t layer) const {
    MOEHUB_CHECK(layer - shape_.first_layer < columns_.size());
    return columns_[layer - shape_.first_layer];
  }
  uint8_t* const* pages_of(const Column& own) const { return tables_[own.kind].data() + own.index; }
  auto with_cache(const Column& own, uint16_t kv_head, const auto& visit) const;
  // In the order of an export.
  void for_each_head(bool with_window_layers, const auto& visit) const;
  bool has_sound_exponents(ByteView rows) const;
  // Returns the parity of what it has written.
  uint8_t place(uint32_t from, uint32_t to, bool with_window_layers, const uint8_t* rows);

  SpanShape shape_;
  uint32_t capacity_ = 0;
  bool exponents_bounded_;  // only a narrow row's are
  uint8_t unplaced_parity_ = 0;
  uint32_t unplaced_from_ = 0;
  uint32_t unplaced_to_ = 0;
  Bytes unplaced_;
  std::array<std::vector<uint8_t*>, 2> tables_;         // by kind, then block, then layer
  boost::container::small_vector<Column, 12> columns_;  // by layer
  std::array<std::vector<PageSetPtr>, 2> sets_;         // by kind, then block
};

}  // namespace moehub
