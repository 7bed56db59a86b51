#pragma once

#include <cstddef>
#include <cstdint>

#include "base/result.h"
#include "kernels/layouts.h"
#include "kernels/pages.h"
#include "model/tensor_source.h"

namespace moehub {

// Its product then costs a hub more than three exchanges with the workers do (journal/split-head.md).
inline bool has_large_head(const ModelConfig& model) {
  return uint64_t{model.vocabulary} * model.hidden > 16 * 1024 * 1024;
}

// Consecutive token ids.
struct IdRange {
  // Ranges begin at multiples of this: a panel of the matrix, and a word of a mask.
  static constexpr uint32_t kUnit = PackedMatrix::kPanelOutputs;

  Token first = 0;
  uint32_t count = 0;

  Token end() const { return first + count; }
  bool contains(Token id) const { return id - first < count; }
  bool contains(IdRange other) const { return contains(other.first) && other.count <= end() - other.first; }
  // What lies between two fractions of it. Parts that meet at the same fraction leave no gap.
  IdRange part(double from, double to) const;
  bool operator==(const IdRange&) const = default;
};

// A normalized row, as the output matrix reads it.
inline size_t head_input_bytes(const ModelConfig& config) {
  return quantized_bytes(config.arithmetic, config.hidden, 0);
}
// The extra tile keeps rows of a power-of-two length out of each other's cache sets.
inline size_t logit_row_width(IdRange ids) { return round_up(ids.count, IdRange::kUnit) + kTile; }

// Some rows of the output matrix. Like all weights it is immutable, and cheap to copy.
class HeadShare {
 public:
  // The ids that go with one of so many spans, if the head is split. There may be none.
  static IdRange ids_of(const ModelConfig& config, size_t span, size_t spans) {
    return IdRange{0, config.vocabulary}.part(1.0 * span / spans, (span + 1.0) / spans);
  }
  // Blocks, and meanwhile takes the memory of the whole matrix.
  static Result<HeadShare> load(const TensorSource& source, IdRange ids);
  static size_t bytes_for(const ModelConfig& config, IdRange ids);

  IdRange ids() const { return ids_; }
  // `some` must be among ids().
  PackedMatrix rows(IdRange some) const {
    return matrix_.slice(some.first - ids_.first, round_up(some.count, IdRange::kUnit));
  }

 private:
  IdRange ids_;
  Pages memory_;
  PackedMatrix matrix_;
};

}  // namespace moehub
