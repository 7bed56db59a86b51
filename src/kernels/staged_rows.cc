#include "kernels/staged_rows.h"

#include <algorithm>
#include <functional>

#include "base/wiping.h"

namespace moehub {

void RowGroup::reshape(size_t rows, uint32_t inputs) {
  count = rows;
  const size_t places = rows * block_count(inputs);
  // A tile may be read past the last row.
  bytes.reshape(places + kTile, kBlockSize);
  scales.resize(std::max(scales.size(), places));
  tops.resize(kMostRows);
  steps.resize(kMostRows);
  extras.clear();
  suits_light_blocks = false;
}

void RowGroup::sort_extras_by_block(uint32_t inputs) {
  const auto block_of = [](const Extra& extra) { return extra.input / kBlockSize; };
  extras_by_block.sort(extras, block_count(inputs), block_of, std::identity());
}

std::span<RowGroup> StagedRows::regroup(size_t rows, size_t most_in_a_group, uint32_t inputs) {
  group_count_ = (rows + most_in_a_group - 1) / most_in_a_group;
  groups_.resize(std::max(groups_.size(), group_count_));
  for (size_t i = 0; i < group_count_; ++i)
    groups_[i].reshape((rows + group_count_ - 1 - i) / group_count_, inputs);
  return {groups_.data(), group_count_};
}

void StagedRows::copy(std::span<const QuantizedRow> rows, uint32_t inputs) {
  group_count_ = 0;
  copies_.reshape(rows.size(), inputs);
  for (size_t row = 0; row < rows.size(); ++row) {
    std::copy_n(rows[row].values, inputs, copies_[row].values);
    std::copy_n(rows[row].blocks, block_count(inputs), copies_[row].blocks);
  }
}

StagedRows& thread_staged_rows() {
  thread_local ThreadScratch<StagedRows> rows;
  return rows;
}

int32_t* thread_row(uint32_t width) {
  thread_local ThreadScratch<Rows<int32_t>> row;
  row.reshape(1, width);
  return row[0];
}

}  // namespace moehub
