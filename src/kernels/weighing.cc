#include "kernels/weighing.h"

#include "kernels/cloned.h"

namespace moehub::whole_row {
namespace {

// `sums` are in units of 2^unit, and `later` in units of 2^later_unit. Returns the new unit.
MOEHUB_CLONED int fold(std::span<int64_t> sums, int unit, const int32_t* later, int later_unit) {
  const int both = std::max(unit, later_unit);
  for (size_t i = 0; i < sums.size(); ++i)
    sums[i] = rounded(sums[i], both - unit) + rounded(later[i], both - later_unit);
  return both;
}

MOEHUB_CLONED void rescale(std::span<const int64_t> sums, Rescaling by, int32_t* out) {
  for (const int64_t sum : sums) *out++ = saturate(round_shift(sum * by.factor, by.shift));
}

}  // namespace

MOEHUB_CLONED ChunkTotal weigh_chunk(ValueView scores, const Step* value_steps, int16_t* weights) {
  int32_t top = INT32_MIN;
  int32_t high = INT32_MIN;
  for (size_t t = 0; t < scores.size(); ++t) {
    top = std::max(top, scores[t] >> 8);
    high = std::max(high, (scores[t] >> 8) + value_steps[t].exponent);
  }
  int32_t total = 0;
  for (size_t t = 0; t < scores.size(); ++t) {
    const int octave = scores[t] >> 8;
    total += power(scores[t]) >> std::min(top - octave, 31);
    weights[t] = round_shift(power(scores[t]) * value_steps[t].mantissa,
                             std::min(8 + high - octave - value_steps[t].exponent, 30));
  }
  return {total, top, high};
}

ChunkFolder::ChunkFolder(size_t value_size, int32_t sink)
    : total_(power(sink)), top_(sink >> 8), sums_(value_size) {}

void ChunkFolder::add(const ChunkTotal& chunk, const int32_t* sums) {
  top_ = fold({&total_, 1}, top_, &chunk.total, chunk.top);
  high_ = fold(sums_, high_, sums, chunk.high);
}

void ChunkFolder::write(int32_t* out) const { rescale(sums_, attention_rescaling(total_, top_, high_), out); }

}  // namespace moehub::whole_row
