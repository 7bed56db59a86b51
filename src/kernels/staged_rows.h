#pragma once

// A product's rows, copied into the order in which one instruction set's kernels read them.

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "kernels/rows.h"

namespace moehub {

// A part of an input that is not among its row's bytes, and is multiplied on its own.
struct Extra {
  uint16_t row = 0;
  uint16_t input = 0;  // within its block
  int32_t value = 0;   // an int16, below 16 zero bits
};

// Few enough rows that their sums for one panel stay in the first-level cache.
struct RowGroup {
  static constexpr size_t kMostRows = 64;

  size_t count = 0;
  Rows<int8_t> bytes;                      // one block of one row at each place()
  std::vector<BlockScale> scales;          // by place(); in version 4 the first block's stand for the row
  std::vector<int32_t> tops;               // by row, before version 4: the octaves of its largest block
  std::vector<double> steps;               // by row, in version 4
  std::vector<std::vector<Extra>> extras;  // by block
  bool has_extras = false;
  Rows<int8_t> prepared;  // what else a Multiplier keeps at each place()

  size_t place(size_t block, size_t row) const { return block * count + row; }
  // With no extras.
  void reshape(size_t rows, uint32_t inputs);
  void add_extra(size_t row, size_t input, int16_t value) {
    has_extras = true;
    extras[input / kBlockSize].push_back({static_cast<uint16_t>(row),
                                          static_cast<uint16_t>(input % kBlockSize),
                                          static_cast<uint16_t>(value)});
  }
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
