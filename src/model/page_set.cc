#include "model/page_set.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <utility>

#include "base/flipped_bit.h"
#include "base/wiping.h"
#include "kernels/parity.h"
#include "model/hidden.h"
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

std::vector<uint8_t*> take_pages(size_t bytes, size_t count) {
  std::vector<uint8_t*> pages(count);
  const std::lock_guard lock(all_slabs().mutex);
  all_slabs().by_page_size.try_emplace(bytes, cache_pool(), bytes).first->second.take(pages);
  return pages;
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
    : first_layer(first), head(head_shape(config)), kv_heads(config.kv_heads), slack(ring_slack(config)) {
  for (uint32_t layer = first; layer < first + layer_count; ++layer)
    ++layers[config.attends_to_all(layer) ? kFullLayers : kWindowLayers];
  if (has_windows()) window = config.window;
}

size_t SpanShape::bytes_for(uint32_t positions) const {
  const uint32_t blocks = std::max(blocks_for(positions), 1U);
  const size_t unplaced_bytes = kTile * row_bytes(true);
  return blocks * block_bytes(kFullLayers) + std::min(blocks, window_blocks()) * block_bytes(kWindowLayers) +
         unplaced_bytes;
}

std::vector<PageSetPtr> PageSet::make_run(const SpanShape& shape, LayerKind kind, size_t blocks) {
  const std::vector<uint8_t*> all = take_pages(shape.page_bytes(), blocks * shape.layers[kind]);
  std::vector<PageSetPtr> run(blocks);
  for (size_t block = 0; block < blocks; ++block) {
    std::vector<uint8_t*> own(shape.layers[kind]);
    for (size_t layer = 0; layer < own.size(); ++layer) own[layer] = all[layer * blocks + block];
    run[block] = PageSetPtr(new PageSet(shape, std::move(own)));
  }
  return run;
}

PageSet::PageSet(const SpanShape& shape, LayerKind kind)
    : PageSet(shape, take_pages(shape.page_bytes(), shape.layers[kind])) {}

PageSet::PageSet(const SpanShape& shape, std::vector<uint8_t*> pages)
    : head_(shape.head), kv_heads_(shape.kv_heads), pages_(std::move(pages)) {
  for (uint8_t* page : pages_) std::memset(page, 0, page_bytes());
}

PageSet::PageSet(const PageSet& other)
    : head_(other.head_), kv_heads_(other.kv_heads_), pages_(take_pages(page_bytes(), other.pages_.size())) {
  for (size_t i = 0; i < pages_.size(); ++i) std::memcpy(pages_[i], other.pages_[i], page_bytes());
}

PageSet::~PageSet() {
  for (size_t i = 0; i < pages_.size() && is_wiping(); ++i) std::memset(pages_[i], 0, page_bytes());
  const std::lock_guard lock(all_slabs().mutex);
  all_slabs().by_page_size.find(page_bytes())->second.give_back(pages_);
}

void PageSet::for_each_head(const auto& visit) const {
  for (uint8_t* const& page : pages_) {
    for (uint16_t kv_head = 0; kv_head < kv_heads_; ++kv_head)
      visit(HeadCache{&page, 1, kv_head, head_}.page_of(0));
  }
}

void PageSet::copy_to(uint8_t* out) const {
  for_each_head([&](const HeadPage& head) { out = std::copy_n(head.data, head.bytes(), out); });
}

void PageSet::copy_from(const uint8_t* in) {
  for_each_head([&](const HeadPage& head) { head.fill(std::exchange(in, in + head.bytes())); });
}

void PageSet::check_copy(const uint8_t* copy) const {
  for_each_head([&](const HeadPage& head) {
    if (byte_parity(parity_of(copy, head.bytes()) ^ parity_of(head.parities(), kBlockRows)) != 0)
      report_flipped_bit("a block of cache rows on its way to the disk");
    copy += head.bytes();
  });
}

}  // namespace moehub
