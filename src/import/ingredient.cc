#include "import/ingredient.h"

#include <algorithm>

namespace moehub {
namespace {

// A multiple of every head size.
constexpr uint64_t kRowsAtOnce = 256;

}  // namespace

size_t paired_index(size_t index, size_t head_size) {
  const size_t within = index % head_size;
  return index - within + within / 2 + within % 2 * (head_size / 2);
}

Result<> for_each_row(const Checkpoint& checkpoint, const Ingredient& ingredient,
                      const std::function<Result<>(size_t, std::span<float>)>& visit) {
  const size_t columns = ingredient.shape.back();
  std::vector<float> rows;
  for (uint64_t first = 0; first < ingredient.rows; first += kRowsAtOnce) {
    const size_t count = std::min(kRowsAtOnce, ingredient.rows - first);
    rows.resize(count * columns);
    if (Result<> read = checkpoint.read(ingredient.tensor, (ingredient.first_row + first) * columns, rows);
        !read)
      return read;
    for (size_t index = 0; index < count; ++index) {
      const size_t source =
          ingredient.rotated_head != 0 ? paired_index(index, ingredient.rotated_head) : index;
      if (Result<> visited = visit(first + source, std::span(rows).subspan(source * columns, columns));
          !visited)
        return visited;
    }
  }
  return {};
}

}  // namespace moehub
