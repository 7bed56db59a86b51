#pragma once

// A row of real weights in each form of matrix. Every encoder may overwrite `row`, writes its weights to
// `out` and gives its scale, or nothing if the weights are too large for any.

#include <array>
#include <cstdint>
#include <optional>
#include <span>

namespace moehub {

// For weights that are rounded to 4 bits. A factor's sign can turn them round, so they need not be symmetric.
constexpr std::array<int8_t, 16> kRoundedCodes = {-12, -9, -7, -5, -4, -3, -2, -1, 0, 1, 2, 3, 4, 5, 7, 10};

// Sums of squares.
struct RoundingLoss {
  double error = 0;
  double weights = 0;
};

// The wide arithmetic, whose input is mixed by blocks of this length.
std::optional<int32_t> encode_by_blocks(std::span<float> row, double multiplier, size_t block, uint8_t* out);

// The rest are version 4's. With `mixed_heads`, the input was mixed by heads of that size before it was mixed
// whole.
std::optional<int32_t> encode_eight_bits(std::span<float> row, double multiplier, size_t mixed_heads,
                                         uint8_t* out);
// Adds to `loss`.
std::optional<int32_t> encode_rounded_four_bits(std::span<float> row, double multiplier, uint8_t* out,
                                                int8_t* factors, RoundingLoss& loss);
// Each block must be MXFP4's codes times a power of two, and is kept exactly.
std::optional<int32_t> encode_mxfp4(std::span<const float> row, double multiplier, uint8_t* out,
                                    int8_t* factors);

}  // namespace moehub
