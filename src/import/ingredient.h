#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "import/checkpoint.h"

namespace moehub {

// A tensor's rows or columns, as one end of channels that lead to another tensor. Dividing a channel at the
// end that makes it, and multiplying it at the end that uses it, leaves the float model unchanged.
struct ChannelEnd {
  std::string link;  // the same at both ends
  bool makes = false;
  bool along_columns = false;
  // Each `span` rows or columns go round `period` channels of their own.
  uint64_t span = 1;
  uint64_t period = 1;

  size_t channel(size_t line) const { return line / span * period + line % period; }
};

// Consecutive rows of one of the checkpoint's tensors.
struct Ingredient {
  std::string tensor;
  std::vector<uint64_t> shape;  // that it must have
  uint64_t first_row = 0;
  uint64_t rows = 1;
  double multiplier = 1;
  // If not 0, the rows are heads of this size that RoPE rotates.
  uint32_t rotated_head = 0;
  std::optional<ChannelEnd> channels;
};

// A checkpoint pairs dimension i of a head with i + size / 2 for RoPE, and moehub pairs neighbours. This is
// where the checkpoint has what moehub keeps at `index`.
size_t paired_index(size_t index, size_t head_size);

// Visits the rows in moehub's order, each with its number in the checkpoint's. Stops at the first failure.
Result<> for_each_row(const Checkpoint& checkpoint, const Ingredient& ingredient,
                      const std::function<Result<>(size_t number, std::span<float> row)>& visit);

}  // namespace moehub
