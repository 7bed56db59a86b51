#include "engine/cache/block_store.h"

#include <numeric>

#include "base/check.h"
#include "base/probe.h"
#include "engine/tuning/caches.h"

namespace moehub {
namespace {

// A block's own record is in nobody's room, so this keeps them to about 100 MB.
constexpr size_t kMostKeptHalves = 1 << 18;

}  // namespace

void intrusive_ptr_release(Block* block) {
  while (block != nullptr && --block->references == 0) {
    MOEHUB_CHECK(block->leases == decltype(block->leases){});
    BlockStore& store = *block->store;
    for (BlockHalf& half : block->halves) {
      store.drop_pages(half);
      store.free_slot(half);
    }
    const BlockName name = block->name;
    const size_t table = BlockStore::table_of(block->span, name);
    block = block->parent;
    store.tables_[table].erase(name);
  }
}

Pin::Pin(BlockHalf& half) : block_(half.block), kind_(half.kind) { block_->store->pin(half); }

Pin& Pin::operator=(Pin&& other) noexcept {
  std::swap(block_, other.block_);
  std::swap(kind_, other.kind_);
  return *this;
}

Pin::~Pin() {
  if (block_) block_->store->unpin(**this);
}

BlockStore::BlockStore(const ModelConfig& config, const Layout& layout)
    : tables_(layout.spans.size() * kTablesOfASpan) {
  for (const Span span : layout.spans) shapes_.emplace_back(config, span.first_layer, span.layer_count);
}

Block* BlockStore::find(PartId span, const BlockName& name) const {
  const ByName& table = tables_[table_of(span, name)];
  const auto found = table.find(name);
  return found == table.end() ? nullptr : found->second.get();
}

BlockPtr BlockStore::find_or_add(PartId span, Block* parent, const BlockName& name) {
  std::unique_ptr<Block>& block = tables_[table_of(span, name)][name];
  if (block) return block->parent == parent ? block.get() : nullptr;
  block = std::make_unique<Block>(Block{this, parent, name, span, parent ? parent->number + 1 : 0});
  for (const LayerKind kind : kLayerKinds) block->halves[kind] = {block.get(), kind};
  if (parent) ++parent->references;
  return block.get();
}

std::vector<Block*> BlockStore::chain(PartId span, std::span<const BlockName> names) const {
  std::vector<Block*> blocks;
  for (const BlockName& name : names) {
    Block* block = find(span, name);
    if (!block || block->number != blocks.size()) break;
    blocks.push_back(block);
  }
  return blocks;
}

uint64_t BlockStore::leased_up_to(Rank rank) const {
  return std::reduce(leased_.begin(), leased_.begin() + static_cast<size_t>(rank) + 1);
}

void BlockStore::set_pages(BlockHalf& half, PageSetPtr pages) {
  MOEHUB_CHECK(half.pins > 0 && !half.pages);
  bytes_in_memory_ += pages->bytes();
  half.pages = std::move(pages);
}

void BlockStore::set_slot(BlockHalf& half, uint32_t slot) {
  MOEHUB_CHECK(!half.slot);
  half.slot = slot;
  if (half.pins == 0) on_disk_.push_back(half);
}

void BlockStore::free_slot(BlockHalf& half) {
  if (!half.slot) return;
  freed_slots_.push_back({half.block->span, half.kind, *half.slot});
  half.slot.reset();
  if (half.on_disk.is_linked()) on_disk_.erase(on_disk_.iterator_to(half));
}

void BlockStore::pin(BlockHalf& half) {
  if (half.pins++ > 0) return;
  stop_keeping(half);
  if (half.slot) on_disk_.erase(on_disk_.iterator_to(half));
}

void BlockStore::unpin(BlockHalf& half) {
  MOEHUB_CHECK(half.pins > 0);
  if (--half.pins > 0) return;
  if (half.slot) on_disk_.push_back(half);
  if (half.worth == Worth::kNone) drop_pages(half);
  if (!half.pages) return;
  kept_with(half).halves.push_back(half);
  kept_with(half).bytes += shapes_[half.block->span].block_bytes(half.kind);
}

void BlockStore::stop_keeping(BlockHalf& half) {
  if (!half.in_memory.is_linked()) return;
  Kept& kept = kept_with(half);
  kept.halves.erase(kept.halves.iterator_to(half));
  kept.bytes -= shapes_[half.block->span].block_bytes(half.kind);
}

void BlockStore::drop_pages(BlockHalf& half) {
  MOEHUB_CHECK(half.pins == 0);
  if (!half.pages) return;
  stop_keeping(half);
  bytes_in_memory_ -= std::exchange(half.pages, nullptr)->bytes();
}

void BlockStore::shrink_to(uint64_t room, uint64_t kept_room) {
  auto& [low, high] = kept_;
  while (low.bytes > std::min(room, kept_room) / kLowWorthShare) drop_pages(low.halves.front());
  for (size_t count = low.halves.size() + high.halves.size();
       count > kMostKeptHalves || (count > 0 && (bytes_in_memory_ > room || kept_bytes() > kept_room));
       --count) {
    MOEHUB_PROBE("engine.block_evicted");
    const bool takes_low = high.halves.empty() || low.halves.size() * kLowWorthShare > count;
    drop_pages((takes_low ? low : high).halves.front());
  }
}

}  // namespace moehub
