#include "kernels/latent_chunks.h"

#include <algorithm>
#include <cstring>
#include <numeric>

namespace moehub::latent {

void HeadVectors::reshape(uint32_t heads, uint32_t bytes) {
  heads_ = heads;
  bytes_ = bytes;
  const size_t tiles = round_up(heads, kTile) / kTile;
  tiles_.reshape(tiles, kTile * (bytes / sizeof(int32_t)));
  numbers_.reshape(3, tiles * kTile);
  if (heads % kTile == 0) return;
  std::fill(tiles_[tiles - 1], tiles_[tiles], 0);
  std::fill(numbers_[0], numbers_[3], 0);
}

template <typename Value>
void HeadVectors::set(uint32_t head, const Value* values, Step step) {
  constexpr size_t kInAWord = sizeof(int32_t) / sizeof(Value);
  const size_t size = bytes_ / sizeof(Value);
  int32_t* word = tiles_[head / kTile] + head % kTile;
  for (size_t i = 0; i < size; i += kInAWord, word += kTile) std::memcpy(word, values + i, sizeof *word);
  numbers_[0][head] = step.mantissa;
  numbers_[1][head] = step.exponent;
  numbers_[2][head] = sizeof(Value) == 1 ? -kUnsignedOffset * std::accumulate(values, values + size, 0) : 0;
}

void HeadVectors::set(uint32_t head, const Quantized& vector) {
  if (vector.values.size() < bytes_) return set(head, vector.values.data(), vector.step);
  const std::vector<int8_t> bytes(vector.values.begin(), vector.values.end());
  set(head, bytes.data(), vector.step);
}

void HeadVectors::set(uint32_t head, QuantizedRow vector) {
  set(head, vector.values, whole_row::TailReader(vector.values, bytes_).step());
}

}  // namespace moehub::latent
