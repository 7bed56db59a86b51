#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <boost/intrusive/list.hpp>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "model/page_set.h"
#include "plan/layout.h"
#include "protocol/blocks.h"

namespace moehub {

class BlockStore;
struct Block;

// Whose room gives way to whose: each to all before it.
enum class Rank : uint8_t { kPrimary, kMirror, kPromise, kWaitingMirror, kSpare };
constexpr size_t kRanks = 5;

// What becomes of pages that no stream is using: they are freed at once, or before others, or in their turn.
enum class Worth : uint8_t { kNone, kLow, kHigh };

// A block's layers of one kind. Their pages are never written again.
struct BlockHalf {
  bool exists() const { return pages || slot; }

  Block* block = nullptr;
  LayerKind kind = kFullLayers;
  Worth worth = Worth::kNone;
  bool awaits_disk = false;
  uint32_t pins = 0;
  std::optional<uint32_t> slot;  // on its shelf of the disk
  PageSetPtr pages;
  boost::intrusive::list_member_hook<> in_memory;
  boost::intrusive::list_member_hook<> on_disk;
};

// One span's rows of kBlockRows positions, if they are here at all. It lasts while a later block, a lease or
// a claim refers to it, and then leaves memory and the disk.
struct Block {
  BlockStore* store = nullptr;
  Block* parent = nullptr;
  BlockName name{};
  PartId span = 0;
  uint32_t number = 0;  // of blocks before it
  uint32_t references = 0;
  bool is_vouched_for = false;  // since this process started
  bool is_landmark = false;     // a later prompt is likely to start with its window layers
  std::array<uint32_t, kRanks> leases{};
  std::array<BlockHalf, 2> halves;  // by kind
};

using BlockPtr = boost::intrusive_ptr<Block>;
inline void intrusive_ptr_add_ref(Block* block) { ++block->references; }
void intrusive_ptr_release(Block* block);

// Keeps half of a block from being evicted. Its end counts as the latest use.
class Pin {
 public:
  explicit Pin(BlockHalf& half);
  Pin(Pin&& other) noexcept = default;
  Pin& operator=(Pin&& other) noexcept;
  ~Pin();

  BlockHalf& operator*() const { return block_->halves[kind_]; }
  BlockHalf* operator->() const { return &**this; }

 private:
  BlockPtr block_;
  LayerKind kind_;
};

// Every block of a runner, as a tree in which streams that begin alike share a trunk. It must outlive all
// that refer to its blocks. Only the lane may use it.
class BlockStore {
 public:
  struct FreedSlot {
    PartId span = 0;
    LayerKind kind = kFullLayers;
    uint32_t slot = 0;
  };

  BlockStore(const ModelConfig& config, const Layout& layout);

  const SpanShape& shape(PartId span) const { return shapes_[span]; }
  Block* find(PartId span, const BlockName& name) const;
  // Null if that name follows another block here.
  BlockPtr find_or_add(PartId span, Block* parent, const BlockName& name);
  // How many of a stream's first blocks are here and pass `test`, which no block passes unless its parent
  // does.
  uint32_t count_leading(PartId span, std::span<const BlockName> names, const auto& test) const {
    return std::ranges::partition_point(names,
                                        [&](const BlockName& name) {
                                          const Block* block = find(span, name);
                                          return block && test(*block);
                                        }) -
           names.begin();
  }
  // Those of a stream's first blocks that are here.
  std::vector<Block*> chain(PartId span, std::span<const BlockName> names) const;

  // Room that is leased at exactly this rank. A shared block counts once, at the best rank that leases it.
  uint64_t& leased_at(Rank rank) { return leased_[static_cast<size_t>(rank)]; }
  uint64_t leased_up_to(Rank rank) const;

  // Only while it is pinned and has none.
  void set_pages(BlockHalf& half, PageSetPtr pages);
  void set_slot(BlockHalf& half, uint32_t slot);
  void free_slot(BlockHalf& half);
  // Of those that could be evicted, the least recently used, or null.
  BlockHalf* oldest_on_disk() { return on_disk_.empty() ? nullptr : &on_disk_.front(); }
  // For the disk to take, and to wipe.
  std::vector<FreedSlot>& freed_slots() { return freed_slots_; }

  // In memory, and not pinned.
  uint64_t kept_bytes() const { return kept_[0].bytes + kept_[1].bytes; }
  // Evicts kept pages until all pages fit in `room`, and the kept ones in `kept_room`.
  void shrink_to(uint64_t room, uint64_t kept_room);

 private:
  friend class Pin;
  friend void intrusive_ptr_release(Block* block);

  template <auto Hook>
  using ByUse = boost::intrusive::list<
      BlockHalf, boost::intrusive::member_hook<BlockHalf, boost::intrusive::list_member_hook<>, Hook>>;
  struct Kept {
    ByUse<&BlockHalf::in_memory> halves;
    uint64_t bytes = 0;
  };
  struct NameHash {
    size_t operator()(const BlockName& name) const { return name[0]; }
  };
  using ByName = boost::unordered_flat_map<BlockName, std::unique_ptr<Block>, NameHash>;

  // Many small tables, because growing a large one would stop the lane for milliseconds.
  static constexpr size_t kTablesOfASpan = 64;
  static size_t table_of(PartId span, const BlockName& name) {
    return span * kTablesOfASpan + name[1] % kTablesOfASpan;
  }

  Kept& kept_with(const BlockHalf& half) { return kept_[half.worth == Worth::kHigh]; }
  void pin(BlockHalf& half);
  void unpin(BlockHalf& half);
  void stop_keeping(BlockHalf& half);
  void drop_pages(BlockHalf& half);

  std::vector<SpanShape> shapes_;
  std::vector<ByName> tables_;
  std::array<uint64_t, kRanks> leased_{};
  uint64_t bytes_in_memory_ = 0;
  std::array<Kept, 2> kept_;  // of low and of high worth
  ByUse<&BlockHalf::on_disk> on_disk_;
  std::vector<FreedSlot> freed_slots_;
};

}  // namespace moehub
