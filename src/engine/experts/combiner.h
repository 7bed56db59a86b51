#pragma once

#include <vector>

#include "model/layers.h"

namespace moehub {

// Where the partial sums of a batch's open calls go. While another thread has the batch, they are put by.
class Combiner {
 public:
  void begin(Batch& batch) { batch_ = &batch; }
  const Batch& batch() const { return *batch_; }

  // `partials` has one for each of `rows`.
  void add(std::span<const uint32_t> rows, ByteView partials) {
    if (is_lent_) {
      rows_.insert(rows_.end(), rows.begin(), rows.end());
      partials_.insert(partials_.end(), partials.begin(), partials.end());
      return;
    }
    for (size_t i = 0, size = partials.size() / std::max<size_t>(rows.size(), 1); i < rows.size(); ++i)
      batch_->add_partial(rows[i], partials.subspan(i * size, size));
  }

  void lend() { is_lent_ = true; }
  void take_back() {
    is_lent_ = false;
    add(rows_, partials_);
    rows_.clear();
    partials_.clear();
  }

  uint32_t calls_open = 0;

 private:
  Batch* batch_ = nullptr;
  bool is_lent_ = false;
  std::vector<uint32_t> rows_;
  Bytes partials_;
};

}  // namespace moehub
