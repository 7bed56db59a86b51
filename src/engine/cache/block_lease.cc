#include "engine/cache/block_lease.h"

#include <map>

#include <algorithm>

#include "base/check.h"
#include "engine/tuning/caches.h"

namespace moehub {
namespace {

// kRanks if nobody leases it.
size_t best_rank(const Block& block) {
  return std::ranges::find_if(block.leases, [](uint32_t count) { return count > 0; }) - block.leases.begin();
}

}  // namespace

std::vector<BlockRange> starts_in(std::span<Block* const> chain, bool may_read_disk) {
  std::vector<BlockRange> starts;
  const auto is_there = [&](const BlockHalf& half) { return half.pages || (may_read_disk && half.slot); };
  uint32_t windows_from = 0;
  for (const Block* block : chain) {
    if (!is_there(block->halves[kFullLayers])) break;
    const uint32_t count = block->number + 1;
    if (!is_there(block->halves[kWindowLayers])) windows_from = count * kBlockRows;
    if (block->store->shape(block->span).window_start(count * kBlockRows) < windows_from) continue;
    if (starts.empty() || starts.back().last + 1 < count) starts.push_back({count});
    starts.back().last = count;
  }
  return starts;
}

uint32_t BlockLease::shared_blocks(const BlockStore& store, PartId span, std::span<const BlockName> names,
                                   Rank rank) {
  return store.count_leading(
      span, names, [&](const Block& block) { return best_rank(block) <= static_cast<size_t>(rank); });
}

uint64_t BlockLease::bytes_freed_by(std::span<const BlockLease* const> leases, std::span<const Rank> ranks,
                                    PartId span, std::span<const BlockName> wanted) {
  const auto users_of = [&](const Block* block) {
    uint32_t users =
        block->span == span && block->number < wanted.size() && wanted[block->number] == block->name;
    for (const Rank rank : ranks) users += block->leases[static_cast<size_t>(rank)];
    return users;
  };
  uint64_t bytes = 0;
  // Each is counted at its last shared block, and from there towards the first, so a trunk is walked once.
  std::map<std::pair<uint32_t, const Block*>, uint32_t, std::greater<>> leaving;
  for (const BlockLease* lease : leases) {
    const std::vector<Block*>& blocks = lease->blocks_;
    const auto own =
        std::ranges::partition_point(blocks, [&](const Block* block) { return users_of(block) > 1; });
    bytes +=
        lease->own_bytes_ + (blocks.end() - own) * lease->store_.shape(lease->span_).block_bytes(kFullLayers);
    if (own != blocks.begin()) ++leaving[{own[-1]->number, own[-1]}];
  }
  while (!leaving.empty()) {
    const auto last = leaving.extract(leaving.begin());
    const Block* block = last.key().second;
    if (last.mapped() == users_of(block)) bytes += block->store->shape(block->span).block_bytes(kFullLayers);
    if (block->parent != nullptr) leaving[{block->parent->number, block->parent}] += last.mapped();
  }
  return bytes;
}

uint32_t BlockLease::blocks_in_memory() const {
  const auto lacks_pages = [](const Block* it) { return !it->halves[kFullLayers].pages; };
  return std::ranges::find_if(blocks_, lacks_pages) - blocks_.begin();
}

bool BlockLease::can_start_after(uint32_t block_count, bool may_read_disk) const {
  if (block_count > blocks_.size()) return false;
  const std::vector<BlockRange> starts = starts_in(blocks().first(block_count), may_read_disk);
  return !starts.empty() && starts.back().last == block_count;
}

void BlockLease::count(Block& block, int change) {
  const uint64_t bytes = store_.shape(span_).block_bytes(kFullLayers);
  if (const size_t before = best_rank(block); before < kRanks)
    store_.leased_at(static_cast<Rank>(before)) -= bytes;
  MOEHUB_CHECK(change > 0 || block.leases[static_cast<size_t>(rank_)] > 0);
  block.leases[static_cast<size_t>(rank_)] += change;
  if (const size_t after = best_rank(block); after < kRanks)
    store_.leased_at(static_cast<Rank>(after)) += bytes;
}

void BlockLease::recount_own_bytes() {
  MOEHUB_CHECK(store_.leased_at(rank_) >= own_bytes_);
  const SpanShape& shape = store_.shape(span_);
  store_.leased_at(rank_) -= own_bytes_;
  own_bytes_ =
      capacity_ == 0 ? 0 : shape.bytes_for(capacity_) - blocks_.size() * shape.block_bytes(kFullLayers);
  store_.leased_at(rank_) += own_bytes_;
}

void BlockLease::set_rank(Rank rank) {
  if (rank == rank_) return;
  for (Block* block : blocks_) count(*block, -1);
  store_.leased_at(std::exchange(rank_, rank)) -= own_bytes_;
  store_.leased_at(rank_) += own_bytes_;
  for (Block* block : blocks_) count(*block, 1);
}

void BlockLease::grow_to(uint32_t capacity) {
  capacity_ = std::max(capacity_, capacity);
  recount_own_bytes();
}

bool BlockLease::add_names(uint32_t first_block, std::span<const BlockName> names) {
  if (first_block > blocks_.size()) return false;
  const uint32_t landmark_period = kLandmarkPeriod * blocks_for(store_.shape(span_).window);
  for (size_t number = first_block; const BlockName& name : names) {
    if (number == blocks_.size()) {
      const BlockPtr block = store_.find_or_add(span_, number == 0 ? nullptr : blocks_.back(), name);
      if (!block) return false;
      full_layers_.emplace_back(block->halves[kFullLayers]);
      count(*blocks_.emplace_back(block.get()), 1);
      grow_to(blocks_.size() * kBlockRows);
      if (blocks_.size() % landmark_period == 0) mark_landmark(blocks_.size());
    }
    if (blocks_[number++]->name != name) return false;
  }
  return true;
}

// A mirror could take over only where its stream is. It is the primary that keeps the windows in between.
void BlockLease::raise_worth(BlockHalf& half) const {
  const bool is_wanted = half.kind == kFullLayers || half.block->is_landmark;
  const bool is_a_copy = rank_ == Rank::kMirror || rank_ == Rank::kSpare;
  if (is_wanted || !is_a_copy) half.worth = std::max(half.worth, Worth::kLow);
  if (is_wanted && rank_ <= Rank::kMirror) half.worth = Worth::kHigh;
}

void BlockLease::hold_windows(uint32_t first, uint32_t end) {
  MOEHUB_CHECK(end <= blocks_.size());
  std::vector<Pin> before = std::exchange(windows_, {});
  for (uint32_t block = first; block < end; ++block)
    windows_.emplace_back(blocks_[block]->halves[kWindowLayers]);
  for (const Pin& pin : before) raise_worth(*pin);
}

void BlockLease::mark_landmark(uint32_t block_count) {
  if (block_count > blocks_.size()) return;
  const uint32_t first = store_.shape(span_).first_window_block(block_count);
  for (uint32_t block = first; block < block_count; ++block) blocks_[block]->is_landmark = true;
}

// From the last block to the first, since eviction goes in that order and each needs all before it.
void BlockLease::end() {
  hold_windows(0, 0);
  for (; !blocks_.empty(); blocks_.pop_back(), full_layers_.pop_back()) {
    Block& block = *blocks_.back();
    if (block.is_landmark) raise_worth(*Pin(block.halves[kWindowLayers]));
    raise_worth(block.halves[kFullLayers]);
    count(block, -1);
  }
  capacity_ = 0;
  recount_own_bytes();
}

}  // namespace moehub
