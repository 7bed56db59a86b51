#include "model/page_set.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <utility>

#include "base/flipped_bit.h"
#include "base/wiping.h"
#include "kernels/parity.h"
#include "model/slabs.h"

namespace moehub {
namespace {

struct AllSlabs {
  std::mutex mutex;
  std::map<size_t, Slabs> by_page_size;
};

AllSlabs& all_slabs() {
  static AllSlabs& all = *new AllSlabs;  // never destroyed, like the pool
  return all;
}

// Calls `use` with the slabs and the pages of each run of layers whose pages are of one size.
void in_runs(const std::vector<RowShape>& rows, std::span<uint8_t*> pages, const auto& use) {
  const std::lock_guard lock(all_slabs().mutex);
  for (size_t first = 0, end = 0; first < rows.size(); first = end) {
    const size_t bytes = rows[first].page_bytes();
    while (end < rows.size() && rows[end].page_bytes() == bytes) ++end;
    const size_t each = pages.size() / rows.size();
    use(all_slabs().by_page_size.try_emplace(bytes, cache_pool(), bytes).first->second,
        pages.subspan(first * each, (end - first) * each));
  }
}

// By layer, and then block.
std::vector<uint8_t*> take_pages(const std::vector<RowShape>& rows, size_t blocks = 1) {
  std::vector<uint8_t*> pages(rows.size() * blocks);
  in_runs(rows, pages, [](Slabs& slabs, std::span<uint8_t*> run) { slabs.take(run); });
  return pages;
}

// Each kind of cache has these three for its first block.
void copy_out(const HeadCache& cache, uint8_t* out) {
  const HeadPage page = cache.page_of(0);
  std::copy_n(page.data, page.bytes(), out);
}
void copy_in(const HeadCache& cache, const uint8_t* in) { cache.page_of(0).fill(in); }
Parity parity_of_rows(const HeadCache& cache) { return parity_of(cache.page_of(0).parities(), kBlockRows); }

void copy_out(const LatentCache& cache, uint8_t* out) {
  for (uint32_t slot = 0; slot < kBlockRows; ++slot) cache.read(slot, out + slot * cache.shape.row_bytes());
}
void copy_in(const LatentCache& cache, const uint8_t* in) {
  for (uint32_t slot = 0; slot < kBlockRows; ++slot) cache.write(slot, in + slot * cache.shape.row_bytes());
}
Parity parity_of_rows(const LatentCache& cache) {
  Parity parity = 0;
  for (uint32_t slot = 0; slot < kBlockRows; ++slot) parity ^= cache.parity(slot);
  return parity;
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

SpanShape::SpanShape(const ModelConfig& config, uint32_t first, uint32_t layer_count)
    : first_layer(first), slack(ring_slack(config)) {
  std::array<std::vector<RowShape>, 2> by_kind;
  for (uint32_t layer = first; layer < first + layer_count; ++layer) {
    const LayerShape shape(config, layer);
    const RowShape row = by_kind[shape.kind()].emplace_back(shape.row());
    position_bytes[shape.kind()] += row.bytes();
    page_bytes[shape.kind()] += row.page_bytes();
  }
  for (const LayerKind kind : kLayerKinds) {
    layers[kind] = by_kind[kind].size();
    rows[kind] = std::make_shared<const std::vector<RowShape>>(std::move(by_kind[kind]));
  }
  if (has_windows()) window = config.window;
}

size_t SpanShape::bytes_for(uint32_t positions) const {
  const uint32_t blocks = std::max(blocks_for(positions), 1U);
  const size_t unplaced_bytes = kTile * row_bytes(true);
  return blocks * block_bytes(kFullLayers) + std::min(blocks, window_blocks()) * block_bytes(kWindowLayers) +
         unplaced_bytes;
}

std::vector<PageSetPtr> PageSet::make_run(const SpanShape& shape, LayerKind kind, size_t blocks) {
  const std::vector<uint8_t*> all = take_pages(*shape.rows[kind], blocks);
  std::vector<PageSetPtr> run(blocks);
  for (size_t block = 0; block < blocks; ++block) {
    std::vector<uint8_t*> own(shape.layers[kind]);
    for (size_t layer = 0; layer < own.size(); ++layer) own[layer] = all[layer * blocks + block];
    run[block] = PageSetPtr(new PageSet(shape.rows[kind], std::move(own)));
  }
  return run;
}

PageSet::PageSet(const SpanShape& shape, LayerKind kind)
    : PageSet(shape.rows[kind], take_pages(*shape.rows[kind])) {}

PageSet::PageSet(RowShapes rows, std::vector<uint8_t*> pages)
    : rows_(std::move(rows)), pages_(std::move(pages)) {
  for (size_t i = 0; i < pages_.size(); ++i) std::memset(pages_[i], 0, page_bytes(i));
}

PageSet::PageSet(const PageSet& other) : rows_(other.rows_), pages_(take_pages(*rows_)) {
  for (size_t i = 0; i < pages_.size(); ++i) std::memcpy(pages_[i], other.pages_[i], page_bytes(i));
}

// NOLINTNEXTLINE(bugprone-exception-escape): a row's shape always holds one of its kinds
PageSet::~PageSet() {
  for (size_t i = 0; i < pages_.size() && is_wiping(); ++i) std::memset(pages_[i], 0, page_bytes(i));
  in_runs(*rows_, pages_, [](Slabs& slabs, std::span<uint8_t*> run) { slabs.give_back(run); });
}

size_t PageSet::bytes() const {
  size_t sum = 0;
  for (const RowShape& row : *rows_) sum += row.page_bytes();
  return sum;
}

void PageSet::for_each_head(const auto& visit) const {
  size_t offset = 0;
  for (size_t i = 0; i < pages_.size(); ++i) {
    const RowShape& row = (*rows_)[i];
    for (uint16_t kv_head = 0; kv_head < row.kv_heads; ++kv_head, offset += kBlockRows * row.head_bytes())
      row.with_cache(&pages_[i], 1, kv_head, [&](const auto& cache) { visit(cache, offset); });
  }
}

void PageSet::copy_to(uint8_t* out) const {
  for_each_head([&](const auto& cache, size_t offset) { copy_out(cache, out + offset); });
}

void PageSet::copy_from(const uint8_t* in) {
  for_each_head([&](const auto& cache, size_t offset) { copy_in(cache, in + offset); });
}

void PageSet::check_copy(const uint8_t* copy) const {
  for_each_head([&](const auto& cache, size_t offset) {
    if (byte_parity(parity_of(copy + offset, kBlockRows * cache.shape.row_bytes()) ^ parity_of_rows(cache)) !=
        0)
      report_flipped_bit("a block of cache rows on its way to the disk");
  });
}

}  // namespace moehub
