#include "model/page_set.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>
#include <set>

#include "base/wiping.h"
#include "model/hidden.h"

namespace moehub {
namespace {

// Cuts slabs of the pool into pages. All pages of a model have one size, so any free one serves.
class Slabs {
 public:
  void take(size_t bytes, std::span<uint8_t*> pages) {
    const std::lock_guard lock(mutex_);
    std::set<uint8_t*>& with_room = with_room_[bytes];
    for (uint8_t*& page : pages) {
      if (with_room.empty()) with_room.insert(add_slab(bytes));
      // Always the same one, so that the others can empty.
      std::vector<uint8_t*>& free = slabs_.at(*with_room.begin()).free;
      page = free.back();
      free.pop_back();
      if (free.empty()) with_room.erase(with_room.begin());
    }
  }

  void give_back(size_t bytes, std::span<uint8_t* const> pages) {
    const std::lock_guard lock(mutex_);
    std::set<uint8_t*>& with_room = with_room_[bytes];
    for (uint8_t* page : pages) {
      const auto slab = std::prev(slabs_.upper_bound(page));
      slab->second.free.push_back(page);
      with_room.insert(slab->first);
      if (slab->second.free.size() < pages_in_a_slab(bytes) || with_room.size() == 1) continue;
      with_room.erase(slab->first);
      slabs_.erase(slab);
    }
  }

 private:
  struct Slab {
    Pages memory;
    std::vector<uint8_t*> free;
  };

  static size_t pages_in_a_slab(size_t bytes) { return std::max<size_t>(1, kHugePage / 2 / bytes); }

  uint8_t* add_slab(size_t bytes) {
    const Pages memory = cache_pool().take(pages_in_a_slab(bytes) * bytes);
    Slab& slab = slabs_[memory.get()] = {memory};
    for (size_t page = pages_in_a_slab(bytes); page-- > 0;) slab.free.push_back(memory.get() + page * bytes);
    return memory.get();
  }

  std::mutex mutex_;
  std::map<uint8_t*, Slab> slabs_;
  std::map<size_t, std::set<uint8_t*>> with_room_;  // by the size of their pages
};

Slabs& slabs() {
  static Slabs& all = *new Slabs;  // never destroyed, like the pool
  return all;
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

PageSet::PageSet(const SpanShape& shape, LayerKind kind)
    : page_bytes_(shape.page_bytes()), pages_(shape.layers[kind]) {
  slabs().take(page_bytes_, pages_);
  // Attention gives unwritten slots no weight, but still shifts by their exponents.
  for (uint8_t* const& page : pages_) {
    for (uint16_t kv_head = 0; kv_head < shape.kv_heads; ++kv_head) {
      const HeadPage head = HeadCache{&page, 1, kv_head, shape.head}.page_of(0);
      std::fill(head.exponents(), head.keys(), 0);
    }
  }
}

PageSet::PageSet(const PageSet& other) : page_bytes_(other.page_bytes_), pages_(other.pages_.size()) {
  slabs().take(page_bytes_, pages_);
  for (size_t i = 0; i < pages_.size(); ++i) std::memcpy(pages_[i], other.pages_[i], page_bytes_);
}

PageSet::~PageSet() {
  for (size_t i = 0; i < pages_.size() && is_wiping(); ++i) std::memset(pages_[i], 0, page_bytes_);
  slabs().give_back(page_bytes_, pages_);
}

void PageSet::copy_to(uint8_t* out) const {
  for (const uint8_t* page : pages_) out = std::copy_n(page, page_bytes_, out);
}

void PageSet::copy_from(const uint8_t* in) {
  for (size_t i = 0; i < pages_.size(); ++i) std::memcpy(pages_[i], in + i * page_bytes_, page_bytes_);
}

}  // namespace moehub
