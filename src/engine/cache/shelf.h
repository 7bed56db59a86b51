#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include <boost/icl/interval_set.hpp>

#include "engine/context.h"
#include "model/page_set.h"
#include "protocol/blocks.h"

namespace moehub {

// Says what is in a slot, and names a stream that contains it.
struct SlotLabel {
  BlockName name{};
  BlockName parent{};
  uint32_t number = 0;
  Claimant claimant;
};

// Free slots that may still hold text.
struct Wipe {
  std::vector<std::pair<uint32_t, uint32_t>> ranges;  // [first, end)
  uint32_t end = 0;                                   // all from here on too
};

// The disk's two files for one span's layers of one kind: equal slots of pages, and a label for each. A file
// for each block would cost more to create than a light model's block does to compute.
// docs/internals/caches.md has the format. It never changes, so any thread may use it, but only one at a time
// the disk.
class Shelf {
 public:
  // Each has a record in memory, and a start reads all their labels.
  static constexpr uint32_t kMostSlots = 1 << 17;

  Shelf(const EngineContext& context, const SpanShape& shape, LayerKind kind);

  // Whether this or an earlier release writes files with such a name.
  static bool is_a_cache_file(const std::string& name);
  bool owns(const std::string& name) const { return name == rows_file_ || name == labels_file_; }
  // With its label.
  uint64_t slot_bytes() const;

  // Those that are sound, by slot. `sizes` are the disk's list().
  std::map<uint32_t, SlotLabel> read_labels(const std::map<std::string, uint64_t>& sizes) const;
  // Null unless the slot has that block, whole. `buffer` is scratch.
  PageSetPtr read(uint32_t slot, const BlockName& name, Bytes& buffer) const;
  // Does not touch the disk.
  void encode(const PageSet& pages, const BlockName& name, Bytes& contents) const;
  bool write(uint32_t slot, const SlotLabel& label, ByteView contents) const;
  bool write_label(uint32_t slot, const SlotLabel& label) const;
  bool wipe(const Wipe& wipe) const;

 private:
  uint64_t checksum(ByteView bytes, const BlockName& name = {}) const;

  CheckpointDisk* disk_;
  SpanShape shape_;
  LayerKind kind_;
  size_t rows_bytes_;
  std::string rows_file_;
  std::string labels_file_;
  uint64_t seed_;
};

// Which slots of a shelf are free. The lowest is used first, so most are overwritten before they need a wipe.
class FreeSlots {
 public:
  // All but these may hold anything.
  void begin_with(const std::vector<uint32_t>& used);
  uint32_t used() const { return used_; }
  // Of those that are free.
  uint32_t unwiped() const { return unwiped_count_; }
  bool needs_wipe() const { return unwiped_count_ > 0 || may_have_a_tail_; }

  bool next_is_unwiped() const {
    return !unwiped_.empty() && unwiped_.begin()->lower() == free_.begin()->lower();
  }
  uint32_t take();
  void give_back(uint32_t slot);
  // Some of what needs_wipe(). Nothing may be taken until it is done, or has been handed to wipe_failed().
  Wipe next_wipe();
  void wipe_failed(const Wipe& wipe);

 private:
  using Slots = boost::icl::interval_set<uint32_t, std::less, boost::icl::right_open_interval<uint32_t>>;

  Slots free_;
  Slots unwiped_;
  uint32_t end_ = 0;
  uint32_t used_ = 0;
  uint32_t unwiped_count_ = 0;
  bool may_have_a_tail_ = false;  // the files may go on past end_
};

}  // namespace moehub
