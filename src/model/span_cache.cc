#include "model/span_cache.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/flipped_bit.h"
#include "kernels/fixed_point.h"

namespace moehub {
namespace {

uint8_t write_rows(const auto& cache, uint32_t from, uint32_t to, const uint8_t* rows) {
  uint8_t parity = 0;
  for (; from < to; ++from, rows += cache.shape.row_bytes()) parity ^= cache.write(from, rows);
  return parity;
}

// Moves `row` past them, and returns their parity.
uint8_t read_rows(const auto& cache, uint32_t from, uint32_t to, uint8_t*& row) {
  const uint8_t* const first = row;
  uint8_t parity = 0;
  for (uint32_t position = from; position < to; ++position, row += cache.shape.row_bytes())
    parity ^= cache.read(position, row);
  if (!SealedRows{{first, row}, parity}.is_intact()) cache.report_flip(from, to, "in copying them");
  return parity;
}

void check_placed(uint8_t parity, uint8_t sealed_with, uint32_t from, uint32_t to) {
  if (parity != sealed_with)
    report_flipped_bit(
        fmt::format("the cache rows of positions {} to {}, on their way into a cache", from, to - 1));
}

}  // namespace

SpanCache::SpanCache(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count, uint32_t capacity)
    : shape_(config, first_layer, layer_count), exponents_bounded_(config.arithmetic == Arithmetic::kNarrow) {
  std::array<uint8_t, 2> counts{};
  uint32_t bytes = 0;
  for (uint32_t layer = first_layer; layer < first_layer + layer_count; ++layer) {
    const LayerShape own(config, layer);
    columns_.push_back({own.kind(), counts[own.kind()]++, own.row(), bytes});
    bytes += own.row().bytes();
  }
  const std::vector<PageSetPtr> full_pages = PageSet::make_run(shape_, kFullLayers, blocks_for(capacity));
  const uint32_t ring = blocks_for(shape_.window + slack());
  for (uint32_t block = 0; block < blocks_for(capacity); ++block) {
    put_pages(kFullLayers, block, full_pages[block]);
    put_pages(
        kWindowLayers, block,
        block < ring ? std::make_shared<PageSet>(shape_, kWindowLayers) : pages(kWindowLayers, block - ring));
  }
  capacity_ = capacity;
}

void SpanCache::put_pages(LayerKind kind, uint32_t block, PageSetPtr pages) {
  place_imported();
  const size_t layers = shape_.layers[kind];
  if (block >= sets_[kind].size()) {
    sets_[kind].resize(block + 1);
    tables_[kind].resize((block + 1) * layers);
    capacity_ = std::max(capacity_, (block + 1) * kBlockRows);
  }
  for (size_t i = 0; i < layers; ++i) tables_[kind][block * layers + i] = pages ? pages->pages()[i] : nullptr;
  sets_[kind][block] = std::move(pages);
}

void SpanCache::drop_all_pages() {
  capacity_ = unplaced_from_ = unplaced_to_ = unplaced_parity_ = 0;
  unplaced_ = Bytes();
  tables_ = {};
  sets_ = {};
}

void SpanCache::prefetch_tables(uint32_t position) const {
  // The processor finds the rest of a longer table by itself.
  constexpr size_t kMostEntries = 64;
  for (const LayerKind kind : kLayerKinds) {
    const size_t first =
        kind == kFullLayers ? 0 : shape_.window_start(position) / kBlockRows * shape_.layers[kind];
    const size_t end = std::min(tables_[kind].size(), first + kMostEntries);
    for (size_t entry = first; entry < end; entry += kCacheLine / sizeof(uint8_t*))
      __builtin_prefetch(static_cast<const void*>(&tables_[kind][entry]));
    if (first < end) __builtin_prefetch(static_cast<const void*>(&tables_[kind][end - 1]));
  }
}

auto SpanCache::with_cache(const Column& own, uint16_t kv_head, const auto& visit) const {
  return own.row.with_cache(pages_of(own), shape_.layers[own.kind], kv_head, visit);
}

void SpanCache::for_each_head(bool with_window_layers, const auto& visit) const {
  for (const Column& own : columns_) {
    if (own.kind == kWindowLayers && !with_window_layers) continue;
    for (uint16_t kv_head = 0; kv_head < own.row.kv_heads; ++kv_head) with_cache(own, kv_head, visit);
  }
}

SealedRows SpanCache::export_rows(uint32_t from, uint32_t to, bool with_window_layers, Bytes& out) {
  MOEHUB_CHECK(from <= to && to <= capacity_);
  if (from == to) return {};
  place_imported();
  const size_t start = out.size();
  out.resize(start + (to - from) * row_bytes(with_window_layers));
  uint8_t* row = out.data() + start;
  SealedRows all{ByteView(out).subspan(start)};
  for_each_head(with_window_layers,
                [&](const auto& cache) { all.parity ^= read_rows(cache, from, to, row); });
  return all;
}

void SpanCache::export_layer(uint32_t layer, uint32_t from, uint32_t to, Bytes& out) {
  MOEHUB_CHECK(from <= to && to <= capacity_);
  place_imported();
  const size_t start = out.size();
  out.resize(start + (to - from) * row_shape(layer).bytes());
  uint8_t* row = out.data() + start;
  for (uint16_t kv_head = 0; kv_head < row_shape(layer).kv_heads; ++kv_head)
    with_cache(column(layer), kv_head, [&](const auto& cache) { read_rows(cache, from, to, row); });
}

bool SpanCache::has_sound_exponents(ByteView rows) const {
  const size_t head_row_bytes = columns_.front().row.head_bytes();
  for (size_t end = head_row_bytes; exponents_bounded_ && end <= rows.size(); end += head_row_bytes) {
    const uint8_t exponents = rows[end - 1];
    if (std::max(exponents & 15, exponents >> 4) > kCacheExponentLimit) return false;
  }
  return true;
}

bool SpanCache::import_head(uint32_t layer, uint32_t kv_head, uint32_t from, SealedRows rows) {
  const size_t size = row_shape(layer).head_bytes();
  const size_t to = from + rows.bytes.size() / size;
  if (rows.bytes.size() % size != 0 || to > capacity_ || !has_sound_exponents(rows.bytes)) return false;
  place_imported();
  const auto write = [&](const auto& cache) { return write_rows(cache, from, to, rows.bytes.data()); };
  check_placed(with_cache(column(layer), kv_head, write), rows.parity, from, to);
  return true;
}

bool SpanCache::import_rows(uint32_t from, uint32_t to, bool with_window_layers, SealedRows sealed) {
  const ByteView rows = sealed.bytes;
  if (from > to || to > capacity_ || rows.size() != (to - from) * row_bytes(with_window_layers)) return false;
  if (!has_sound_exponents(rows)) return false;
  const bool can_wait = with_window_layers && to - from == 1;
  if (!can_wait || from != unplaced_to_) place_imported();
  if (!can_wait) {
    check_placed(place(from, to, with_window_layers, rows.data()), sealed.parity, from, to);
    return true;
  }
  if (unplaced_from_ == unplaced_to_) unplaced_from_ = from;
  unplaced_.reserve(kTile * rows.size());
  unplaced_.insert(unplaced_.end(), rows.begin(), rows.end());
  unplaced_parity_ ^= sealed.parity;
  unplaced_to_ = to;
  if (to % kTile == 0) place_imported();
  return true;
}

void SpanCache::place_imported() {
  if (unplaced_from_ == unplaced_to_) return;
  for_each_head(true, [this](const auto& cache) { cache.prefetch_range(unplaced_from_, unplaced_from_); });
  const uint8_t* row = unplaced_.data();
  uint8_t parity = 0;
  for (uint32_t position = unplaced_from_; position < unplaced_to_; ++position, row += row_bytes(true))
    parity ^= place(position, position + 1, true, row);
  check_placed(parity, std::exchange(unplaced_parity_, 0), unplaced_from_, unplaced_to_);
  unplaced_from_ = unplaced_to_;
  unplaced_.clear();
}

uint8_t SpanCache::place(uint32_t from, uint32_t to, bool with_window_layers, const uint8_t* rows) {
  uint8_t parity = 0;
  for_each_head(with_window_layers, [&](const auto& cache) {
    parity ^= write_rows(cache, from, to, rows);
    rows += (to - from) * cache.shape.row_bytes();
  });
  return parity;
}

void SpanCache::copy_from(SpanCache& other, uint32_t length) {
  const auto copy = [&](uint32_t from, uint32_t to, bool with_window_layers) {
    Bytes rows;
    MOEHUB_CHECK(
        import_rows(from, to, with_window_layers, other.export_rows(from, to, with_window_layers, rows)));
  };
  const uint32_t window_from = shape_.window_start(length - std::min(length, slack()));
  copy(0, window_from, false);
  copy(window_from, length, true);
}

}  // namespace moehub
