#pragma once

#include <span>
#include <vector>

#include "engine/cache/block_store.h"
#include "protocol/caches.h"

namespace moehub {

// Where a stream with these first blocks could start, ascending. That takes the full layers of all blocks
// before, and the window layers of the last few.
std::vector<BlockRange> starts_in(std::span<Block* const> chain, bool may_read_disk);

// One span's room for a stream to reach `capacity` positions, and a hold on those of its blocks whose names
// are known, computed or not.
class BlockLease {
 public:
  BlockLease(BlockStore& store, PartId span, Rank rank) : rank_(rank), span_(span), store_(store) {}
  BlockLease(const BlockLease&) = delete;
  BlockLease& operator=(const BlockLease&) = delete;
  ~BlockLease() { end(); }

  // How many of these first blocks are leased at `rank` or better already, and so would cost no room.
  static uint32_t shared_blocks(const BlockStore& store, PartId span, std::span<const BlockName> names,
                                Rank rank);

  // What `ranks` would lease less without all of `leases`, which are among them. The blocks of `span` that
  // are `wanted` stay.
  static uint64_t bytes_freed_by(std::span<const BlockLease* const> leases, std::span<const Rank> ranks,
                                 PartId span, std::span<const BlockName> wanted);

  BlockStore& store() const { return store_; }
  Rank rank() const { return rank_; }
  uint32_t capacity() const { return capacity_; }
  std::span<Block* const> blocks() const { return blocks_; }
  // Its room, less that of the full layers of blocks().
  uint64_t own_bytes() const { return own_bytes_; }
  // The first blocks whose full layers are all in memory.
  uint32_t blocks_in_memory() const;
  bool can_start_after(uint32_t block_count, bool may_read_disk) const;

  void set_rank(Rank rank);
  // Never shrinks it.
  void grow_to(uint32_t capacity);
  // False if the names would leave a gap, or contradict those that it has.
  bool add_names(uint32_t first_block, std::span<const BlockName> names);
  // Holds the window layers of blocks [first, end) too, and no longer any others.
  void hold_windows(uint32_t first, uint32_t end);
  // Another stream is likely to start after that many blocks.
  void mark_landmark(uint32_t block_count);
  void end();

 private:
  void count(Block& block, int change);
  void recount_own_bytes();
  void raise_worth(BlockHalf& half) const;

  Rank rank_;
  PartId span_;
  uint32_t capacity_ = 0;
  std::vector<Block*> blocks_;
  BlockStore& store_;
  uint64_t own_bytes_ = 0;
  std::vector<Pin> full_layers_;  // by block
  std::vector<Pin> windows_;
};

}  // namespace moehub
