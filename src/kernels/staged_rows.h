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
  uint16_t input = 0;  // within its segment
  int32_t value = 0;   // an int16, below 16 zero bits
};

// Few enough rows that their sums for one panel stay in the first-level cache.
struct RowGroup {
  static constexpr size_t kMostRows = 64;

  size_t count = 0;
  Rows<int8_t> bytes;  // one block of one row at each place()
  // Where sums of 16 bits are used, what they start from lies this far after their first bytes.
  size_t to_starts = 0;
  std::vector<BlockScale> scales;          // by place(); in version 4 the first block's stand for the row
  std::vector<double> steps;               // by row, in version 4
  std::vector<std::vector<Extra>> extras;  // by segment of kFactorBlock inputs

  size_t place(size_t block, size_t row) const { return block * count + row; }
  // With no extras.
  void reshape(size_t rows, uint32_t inputs);
  void add_extra(size_t row, size_t input, int16_t value) {
    extras[input / kFactorBlock].push_back({static_cast<uint16_t>(row),
                                            static_cast<uint16_t>(input % kFactorBlock),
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
