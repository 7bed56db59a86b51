#include "import/ingredient.h"

#include <algorithm>

#include <fmt/core.h>

namespace moehub {
namespace {

// A multiple of every head size.
constexpr uint64_t kRowsAtOnce = 256;

// Reads some consecutive rows of an ingredient's slice.
class SliceReader {
 public:
  SliceReader(const Checkpoint& checkpoint, const Ingredient& ingredient)
      : checkpoint_(checkpoint), ingredient_(ingredient) {}

  Result<> read(uint64_t first_row, uint64_t count, std::vector<float>& out) {
    const uint64_t columns = ingredient_.columns();
    const uint64_t rows = ingredient_.rows_of_a_slice();
    const uint64_t start = ingredient_.slice * rows * columns;
    out.resize(count * columns);
    if (!ingredient_.transposed)
      return checkpoint_.read(ingredient_.tensor, start + first_row * columns, out);
    if (transposed_.empty()) {
      transposed_.resize(rows * columns);
      if (Result<> read = checkpoint_.read(ingredient_.tensor, start, transposed_); !read) return read;
    }
    for (size_t column = 0; column < columns; ++column) {
      for (size_t row = 0; row < count; ++row)
        out[row * columns + column] = transposed_[column * rows + first_row + row];
    }
    return {};
  }

 private:
  const Checkpoint& checkpoint_;
  const Ingredient& ingredient_;
  std::vector<float> transposed_;
};

}  // namespace

std::string layer_prefix(uint32_t layer) { return fmt::format("model.layers.{}.", layer); }

Ingredient linear(const std::string& name, uint64_t rows, uint64_t columns, bool has_bias) {
  return {.tensor = name + ".weight",
          .shape = {rows, columns},
          .rows = rows,
          .bias = has_bias ? name + ".bias" : ""};
}

Ingredient numbers(std::string tensor, uint64_t count, double unit) {
  return {.tensor = std::move(tensor), .shape = {count}, .rows = count, .multiplier = unit};
}

Result<> for_each_row(const Checkpoint& checkpoint, const Ingredient& ingredient, const RowVisitor& visit) {
  const size_t columns = ingredient.columns();
  const TurnedHeads& turned = ingredient.turned;
  std::vector<float> biases(ingredient.rows_of_a_slice());
  if (!ingredient.bias.empty()) {
    if (Result<> read = checkpoint.read(ingredient.bias, ingredient.slice * biases.size(), biases); !read)
      return read;
  }
  SliceReader slice(checkpoint, ingredient);
  std::vector<float> rows;
  for (uint64_t first = 0; first < ingredient.rows; first += kRowsAtOnce) {
    const size_t count = std::min(kRowsAtOnce, ingredient.rows - first);
    const uint64_t first_read = ingredient.first_row + first * ingredient.row_step;
    if (Result<> read = slice.read(first_read, (count - 1) * ingredient.row_step + 1, rows); !read)
      return read;
    for (size_t index = 0; index < count; ++index) {
      const size_t within = index % turned.size;
      const bool turns = within / 2 < turned.pairs;
      const size_t source =
          (turns ? index - within + within / 2 + within % 2 * turned.pairs : index) * ingredient.row_step;
      const double multiplier = ingredient.multiplier * (turns ? turned.multiplier : 1);
      Result<> visited = visit({.number = first + index,
                                .weights = std::span(rows).subspan(source * columns, columns),
                                .multiplier = multiplier * ingredient.input_multiplier,
                                .bias = multiplier * biases[first_read + source]});
      if (!visited) return visited;
    }
  }
  return {};
}

}  // namespace moehub
