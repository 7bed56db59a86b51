#pragma once

// A product's rows, copied into the order in which one instruction set's kernels read them.

#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <vector>

#include "kernels/rows.h"

namespace moehub {

// A part of an input that is not among its row's bytes, and is multiplied on its own.
struct Extra {
  uint16_t row = 0;
  uint16_t input = 0;
  int32_t value = 0;  // an int16, below 16 zero bits
};

// An outlier's high byte, as a kernel for 4-bit weights reads it.
struct PlacedOutlier {
  uint32_t nibbles = 0;  // where its weights are, from the start of a run of blocks
  uint32_t keys = 0;     // and the first key for their factors
  int32_t shift = 0;     // that makes them the low nibbles
  int32_t quad = 0;      // of inputs, the other three of which are 0
};

// Extras, or what is made of them, in the order of numbered buckets.
template <typename Item>
class SortedExtras {
 public:
  __attribute__((always_inline)) void sort(std::span<const Extra> extras, size_t buckets,
                                           const auto& bucket_of, const auto& item_of) {
    starts_.assign(buckets + 1, 0);
    for (const Extra& extra : extras) ++starts_[bucket_of(extra)];
    std::inclusive_scan(starts_.begin(), starts_.end(), starts_.begin());
    items_.resize(std::max(items_.size(), extras.size()));
    for (const Extra& extra : extras) items_[--starts_[bucket_of(extra)]] = item_of(extra);
  }
  std::span<const Item> in(size_t first_bucket, size_t buckets = 1) const {
    return {items_.data() + starts_[first_bucket], items_.data() + starts_[first_bucket + buckets]};
  }

 private:
  std::vector<Item> items_;
  std::vector<uint32_t> starts_;
};

struct RowStep {
  double step = 0;
  double reach = 0;  // that none of the row's sums passes, times the step
};

// Few enough rows that their sums for one panel stay in the first-level cache.
struct RowGroup {
  static constexpr size_t kMostRows = 64;

  size_t count = 0;
  Rows<int8_t> bytes;              // one block of one row at each place()
  std::vector<BlockScale> scales;  // by place(); in version 4 the first block's stand for the row
  std::vector<int32_t> tops;       // by row, before version 4: the octaves of its largest block
  std::vector<RowStep> steps;      // by row, in version 4
  std::vector<Extra> extras;
  SortedExtras<Extra> extras_by_block;
  SortedExtras<PlacedOutlier> outliers;  // by run of blocks and then row, if a Multiplier wants them so
  bool suits_light_blocks = false;       // if its sets are too short to overflow an int16 with those
  Rows<int8_t> prepared;                 // what else it keeps at each place()

  size_t place(size_t block, size_t row) const { return block * count + row; }
  // With no extras.
  void reshape(size_t rows, uint32_t inputs);
  void add_extra(size_t row, size_t input, int16_t value) {
    extras.push_back(
        {static_cast<uint16_t>(row), static_cast<uint16_t>(input), static_cast<uint16_t>(value)});
  }
  void sort_extras_by_block(uint32_t inputs);
};

// Reusable. It grows to the largest product seen and never shrinks.
class StagedRows {
 public:
  // Into as few groups as can be, the larger ones first, which differ by one row at most.
  std::span<RowGroup> regroup(size_t rows, size_t most_in_a_group, uint32_t inputs);
  std::span<const RowGroup> groups() const { return {groups_.data(), group_count_}; }

  // For the kernels that read rows with a scale a block as they are. It leaves no groups.
  void copy(std::span<const QuantizedRow> rows, uint32_t inputs);
  const QuantizedRow* copies() const { return copies_.data(); }

 private:
  std::vector<RowGroup> groups_;
  size_t group_count_ = 0;
  QuantizedRows copies_;
};

// The calling thread's, for use within one call of a kernel.
StagedRows& thread_staged_rows();
int32_t* thread_row(uint32_t width);

}  // namespace moehub
