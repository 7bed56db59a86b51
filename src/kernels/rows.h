#pragma once

// Reusable row storage for the vector kernels. It grows to the largest batch seen and never shrinks.

#include <cstddef>
#include <cstdint>
#include <new>
#include <vector>

#include "kernels/fixed_point.h"
#include "kernels/layouts.h"

namespace moehub {

// Through operator delete, which a worker has overwrite the block.
template <typename T>
struct LineAllocator {
  using value_type = T;

  T* allocate(size_t count) {
    return static_cast<T*>(operator new(count * sizeof(T), std::align_val_t{kCacheLine}));
  }
  void deallocate(T* block, size_t /*count*/) { operator delete(block, std::align_val_t{kCacheLine}); }
  bool operator==(const LineAllocator&) const = default;
};

template <typename T>
class Rows {
 public:
  // Keeps the contents if the width is unchanged.
  void reshape(size_t rows, size_t width) {
    // A team may be reading it.
    if (width_ != width) width_ = width;
    if (data_.size() < rows * width) data_.resize(rows * width);
  }
  size_t width() const { return width_; }
  T* operator[](size_t row) { return data_.data() + row * width_; }
  const T* operator[](size_t row) const { return data_.data() + row * width_; }
  void prefetch(size_t first, size_t end) const {
    for (size_t i = first * width_; i < end * width_; i += kCacheLine / sizeof(T))
      __builtin_prefetch(&data_[i]);
  }
  RowsView view(size_t first, size_t count) const { return {(*this)[first], count, width_}; }

 private:
  size_t width_ = 0;
  std::vector<T, LineAllocator<T>> data_;
};

// Each row's values begin its quantized_bytes(): the form in which it crosses a wire.
class QuantizedRows {
 public:
  // Keeps the contents if only the number of rows changes.
  void reshape(size_t rows, uint32_t width, uint32_t outliers = 0) {
    if (width == width_ && outliers == outliers_ && rows <= views_.size()) return;
    width_ = width;
    outliers_ = outliers;
    const size_t bytes = std::max(quantized_bytes(Arithmetic::kWide, width, 0),
                                  quantized_bytes(Arithmetic::kWholeRow, width, outliers));
    values_.reshape(rows, round_up(bytes, kTile));
    blocks_.reshape(rows, block_count(width));
    views_.resize(rows);
    for (size_t row = 0; row < rows; ++row) views_[row] = {values_[row], blocks_[row], outliers};
  }
  const QuantizedRow& operator[](size_t row) const { return views_[row]; }
  const QuantizedRow* data() const { return views_.data(); }
  uint32_t outliers() const { return outliers_; }

 private:
  uint32_t width_ = 0;
  uint32_t outliers_ = 0;
  Rows<int8_t> values_;
  Rows<BlockScale> blocks_;
  std::vector<QuantizedRow> views_;
};

}  // namespace moehub
