#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <vector>

#include "engine/cache/claims.h"
#include "engine/cache/shelf.h"

namespace moehub {

// Moves halves of blocks to and from a runner's own disk, so that they outlast its memory and its process.
// One that fails its checksum is dropped, and the hub computes those rows again. The disk's thread has one
// small job at a time, and the lane can take the rows out of that, so a disk that hangs keeps no user's text
// in memory. Without a disk it does nothing.
class BlockDisk {
 public:
  // Takes up what an earlier process left, as soon as the disk is ready.
  BlockDisk(const EngineContext& context, BlockStore& store, Claims& claims);

  // Does nothing if it is there already or not in memory, or if the disk is behind, or full of what is in
  // use.
  void save(BlockHalf& half, const Claimant& claimant, Micros now);
  void erase(BlockHalf& half);
  // It has just started, and is about to know what it has.
  bool is_reading_labels(Micros now) const { return now < labels_due_at_; }
  bool can_be_read(Micros now) const { return now < hangs_at(); }
  // Brings them into memory, unless one is damaged or the disk is too slow. Either way a later poll() calls
  // `then`. The shortest lists go first.
  void load(std::vector<Pin> halves, std::function<void()> then);
  // Returns when to be called again.
  Micros poll(Micros now);
  uint64_t bytes() const { return bytes_; }

 private:
  struct Unwritten {
    Pin half;
    Claimant claimant;
    Micros give_up_at = 0;
  };
  struct Load {
    std::vector<Pin> halves;
    size_t next = 0;
    std::function<void()> then;
    Micros give_up_at = 0;
  };
  // What the disk's thread may touch.
  struct Transfer {
    const Shelf* shelf = nullptr;
    uint32_t slot = 0;
    SlotLabel label;
    PageSetPtr pages;
    bool is_done = false;
  };
  struct DiskJob final : Job {
    bool run_slice() override {
      work(*this);
      return true;
    }

    std::function<void(DiskJob&)> work;
    std::function<void(DiskJob&)> then;  // on the lane
    std::vector<Pin> halves;             // the lane's; one for each transfer, until it is given up
    std::mutex mutex;                    // for the rest
    std::vector<Transfer> transfers;
    Bytes buffer;
    std::atomic<bool> is_given_up = false;
  };

  static size_t shelf_of(PartId span, LayerKind kind) { return span * kLayerKinds.size() + kind; }
  static size_t shelf_of(const BlockHalf& half) { return shelf_of(half.block->span, half.kind); }
  Micros hangs_at() const;
  void start(std::unique_ptr<DiskJob> job, Micros now);
  void take_up(Micros now);
  void take_up_span(PartId span, std::span<const std::map<uint32_t, SlotLabel>> labels);
  void give_back(size_t shelf, uint32_t slot);
  void collect_freed_slots();
  uint64_t room() const;
  bool evict_oldest();
  void evict_to(uint64_t bytes);
  bool must_wipe_before_using(size_t shelf) const;
  bool make_room(size_t shelf);
  void start_wipe(Micros now);
  void start_reads(Micros now);
  void start_writes(Micros now);
  void start_labels(Micros now);
  Unwritten next_unwritten();
  void finish_loads(Micros now);
  void give_up_late_work(Micros now);

  EngineContext context_;
  BlockStore& store_;
  Claims& claims_;
  bool is_taken_up_ = false;
  Micros labels_due_at_ = 0;
  std::vector<Shelf> shelves_;
  std::vector<FreeSlots> slots_;  // by shelf
  std::vector<std::string> useless_files_;
  uint64_t bytes_ = 0;
  std::deque<Unwritten> unwritten_;
  uint64_t unwritten_bytes_ = 0;
  std::list<Load> loads_;
  Micros wipe_at_ = kNever;
  bool has_failed_to_wipe_ = false;
  bool last_job_was_a_wipe_ = false;
  std::unique_ptr<DiskJob> job_;
  Micros job_since_ = 0;
};

}  // namespace moehub
