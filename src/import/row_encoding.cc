#include "import/row_encoding.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "base/check.h"
#include "kernels/plain.h"
#include "kernels/whole_row.h"
#include "model/config.h"

namespace moehub {
namespace {

constexpr int kLargestCode = 12;
// With the largest code, the most that fits a byte.
constexpr int kLargestRoundedFactor = 10;
constexpr int kMxfp4Octaves = 3;

// Infinite if any is not a number.
float peak_of(std::span<const float> row) {
  float peak = 0;
  for (const float weight : row) peak = std::isnan(weight) ? INFINITY : std::max(peak, std::abs(weight));
  return peak;
}

// One of version 4.
struct Scale {
  int mantissa = 0;
  int shift = 0;

  int32_t stored() const { return shift << 16 | mantissa; }
  double step() const { return std::ldexp(std::max(mantissa, 1), -shift); }
};

std::optional<Scale> scale_of(double step, bool rounds_up) {
  constexpr int kMostMantissa = 0xffff;
  constexpr int kMostShift = kWholeRowRanges.scale_limit >> 16;
  if (!(step <= kMostMantissa)) return std::nullopt;
  int shift = step > 0 ? std::min(15 - std::ilogb(step), kMostShift) : kMostShift;
  if (std::ldexp(step, shift) > kMostMantissa) --shift;
  const double mantissa = std::ldexp(step, shift);
  return Scale{static_cast<int>(rounds_up ? std::ceil(mantissa) : std::rint(mantissa)), shift};
}

// Makes the row count steps of the scale that it gives, and at most `most` of them.
std::optional<int32_t> count_steps(std::span<float> row, double multiplier, int most) {
  const std::optional<Scale> scale = scale_of(peak_of(row) * multiplier / most, true);
  if (!scale) return std::nullopt;
  const double steps = multiplier / scale->step();
  for (float& weight : row) weight = static_cast<float>(weight * steps);
  return scale->stored();
}

// Finds the nearest of 16 codes.
class CodeFinder {
 public:
  explicit constexpr CodeFinder(const std::array<int8_t, 16>& codes) {
    // Two whole numbers are equally near only at a multiple of a half.
    for (int cell = 0; cell < kCells; ++cell) {
      const auto distance = [&](int code) {
        const int quarters = 2 * (cell - kCells / 2) + 1 - 4 * code;
        return quarters * quarters;
      };
      indexes_[cell] = std::ranges::min_element(codes, {}, distance) - codes.begin();
    }
  }

  uint8_t index_near(float value) const {
    return indexes_[static_cast<int>(std::clamp(2 * value + kCells / 2.0F, 0.0F, kCells - 1.0F))];
  }

 private:
  static constexpr int kCells = 4 * (kLargestCode + 1);
  std::array<uint8_t, kCells> indexes_{};
};

constexpr CodeFinder kRoundedFinder(kRoundedCodes);
constexpr CodeFinder kMxfp4Finder(kMxfp4Codes);

// Codes a block in units of `unit`, and gives its squared error in the block's own units.
double code_block(std::span<const float> block, double unit, const CodeFinder& finder,
                  const std::array<int8_t, 16>& codes, uint8_t* nibbles) {
  const double inverse = 1 / unit;
  double error = 0;
  for (size_t i = 0; i < block.size(); ++i) {
    const uint8_t index = finder.index_near(static_cast<float>(block[i] * inverse));
    const double miss = codes[index] * unit - block[i];
    error += miss * miss;
    nibbles[i / 2] = i % 2 == 0 ? index : nibbles[i / 2] | index << 4;
  }
  return error;
}

}  // namespace

std::optional<int32_t> encode_by_blocks(std::span<float> row, double multiplier, size_t block, uint8_t* out) {
  constexpr int kMostShift = kWideRanges.scale_limit >> 8;
  // The input is mixed too, and the two together multiply by the block's length.
  const auto factor = static_cast<float>(multiplier / static_cast<double>(block));
  for (float& weight : row) weight *= factor;
  for (size_t start = 0; start < row.size(); start += block) plain::mix(row.subspan(start, block));
  const float peak = peak_of(row);
  if (peak > 127 * 255) return std::nullopt;
  const double least_step = peak / 127.0;
  int shift = kMostShift;
  while (std::ldexp(least_step, shift) > 255) --shift;
  const int mantissa = std::max(static_cast<int>(std::ceil(std::ldexp(least_step, shift))), 1);
  const float per_step = std::ldexp(1.0F, shift) / static_cast<float>(mantissa);
  for (const float weight : row) *out++ = static_cast<int>(std::rint(weight * per_step));
  return 256 * shift + mantissa;
}

std::optional<int32_t> encode_eight_bits(std::span<float> row, double multiplier, size_t mixed_heads,
                                         uint8_t* out) {
  const auto mix = [&](size_t length) {
    for (size_t start = 0; start < row.size(); start += length) whole_row::mix(row.subspan(start, length));
    multiplier = std::ldexp(multiplier, -whole_row::MixStages(length).count());
  };
  if (mixed_heads != 0) mix(mixed_heads);
  mix(row.size());
  const std::optional<int32_t> scale = count_steps(row, multiplier, 127);
  if (scale) std::ranges::transform(row, out, [](float steps) { return static_cast<int>(std::rint(steps)); });
  return scale;
}

std::optional<int32_t> encode_rounded_four_bits(std::span<float> row, double multiplier, uint8_t* out,
                                                int8_t* factors, RoundingLoss& loss) {
  const std::optional<int32_t> scale = count_steps(row, multiplier, kLargestCode * kLargestRoundedFactor);
  if (!scale) return std::nullopt;
  for (size_t start = 0; start < row.size(); start += kFactorBlock) {
    const std::span<const float> block = row.subspan(start, kFactorBlock);
    const auto code_with = [&](int factor) {
      return code_block(block, factor, kRoundedFinder, kRoundedCodes, out + start / 2);
    };
    std::pair best{std::numeric_limits<double>::infinity(), 0};
    for (int factor = 1; factor <= kLargestRoundedFactor; ++factor)
      best = std::min({best, {code_with(factor), factor}, {code_with(-factor), -factor}});
    *factors++ = static_cast<int8_t>(best.second);
    loss.error += code_with(best.second);
    for (const double weight : block) loss.weights += weight * weight;
  }
  return scale;
}

std::optional<int32_t> encode_mxfp4(std::span<const float> row, double multiplier, uint8_t* out,
                                    int8_t* factors) {
  // The octave of a unit in which the peak's code is 8 or 12. All the others are then codes too.
  const auto lowest_octave = [](float peak) { return std::ilogb(peak) - 3; };
  const float peak = peak_of(row);
  const int top = peak > 0 ? lowest_octave(peak) : 0;
  for (size_t start = 0; start < row.size(); start += kFactorBlock) {
    const std::span<const float> block = row.subspan(start, kFactorBlock);
    const auto is_exact = [&](int below) {
      return code_block(block, std::ldexp(1, top - below), kMxfp4Finder, kMxfp4Codes, out + start / 2) == 0;
    };
    const float own_peak = peak_of(block);
    int below = own_peak > 0 ? top - lowest_octave(own_peak) : 0;
    // A fraction takes a slower path, which a block of few codes can avoid.
    if (below > kMxfp4Octaves && is_exact(kMxfp4Octaves)) below = kMxfp4Octaves;
    const int fraction = kLargestWholeFactor + below - kMxfp4Octaves;
    if (fraction > INT8_MAX) return std::nullopt;
    MOEHUB_CHECK(is_exact(below));
    *factors++ = static_cast<int8_t>(below <= kMxfp4Octaves ? 1 << (kMxfp4Octaves - below) : fraction);
  }
  const std::optional<Scale> scale = scale_of(std::ldexp(multiplier, top - kMxfp4Octaves), false);
  return scale ? std::optional(scale->stored()) : std::nullopt;
}

}  // namespace moehub
