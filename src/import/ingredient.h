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
  // Each `span` rows or columns go round `period` channels of their own, with `width` of them to a channel.
  uint64_t span = 1;
  uint64_t period = 1;
  uint64_t width = 1;

  size_t channel(size_t line) const { return line / span * period + line / width % period; }
};

// Rows that make heads which RoPE turns. A checkpoint has each pair's first halves and then their second
// ones, and moehub pairs neighbours.
struct TurnedHeads {
  uint32_t size = 1;
  uint32_t pairs = 0;
  double multiplier = 1;  // of the rows that turn
};

// Evenly spaced rows of one of the checkpoint's tensors. A vector's rows have one column.
struct Ingredient {
  std::string tensor;
  std::vector<uint64_t> shape;  // that it must have once it is not transposed; a first of three counts slices
  uint64_t slice = 0;
  uint64_t first_row = 0;
  uint64_t row_step = 1;
  uint64_t rows = 0;
  bool transposed = false;
  std::string bias;             // a tensor with a number for each row of `tensor`, if there is one
  double multiplier = 1;        // of the outputs
  double input_multiplier = 1;  // which the bias does not get
  TurnedHeads turned;
  std::optional<ChannelEnd> channels;

  uint64_t columns() const { return shape.size() == 1 ? 1 : shape.back(); }
  uint64_t rows_of_a_slice() const { return shape[shape.size() == 3 ? 1 : 0]; }
};

// "model.layers.7."
std::string layer_prefix(uint32_t layer);
// All of the matrix `name`.weight.
Ingredient linear(const std::string& name, uint64_t rows, uint64_t columns, bool has_bias = false);
Ingredient numbers(std::string tensor, uint64_t count, double unit = 1);

// Its output is multiplier * dot(weights, input) + bias.
struct WeightRow {
  size_t number = 0;  // within its ingredient
  std::span<float> weights;
  double multiplier = 1;
  double bias = 0;
};

using RowVisitor = std::function<Result<>(WeightRow row)>;

// Visits the rows in moehub's order, until one fails.
Result<> for_each_row(const Checkpoint& checkpoint, const Ingredient& ingredient, const RowVisitor& visit);

}  // namespace moehub
