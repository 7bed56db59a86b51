#pragma once

#include <cstdint>

namespace moehub {

// The versions of docs/reference/model.md and docs/reference/arithmetic-4.md. The presets are narrow. Trained
// models need the wide one's ranges, and 4-bit experts need products that add up a whole row.
enum class Arithmetic : uint8_t { kNarrow = 1, kWide = 2, kWholeRow = 4 };

struct Ranges {
  // A value is an integer in units of 2^-value_bits.
  int value_bits;
  // What matrices and rotations saturate at: short of a power of two, so that any partial sum of experts fits
  // in partial_bytes.
  int32_t value_limit;
  int32_t logit_limit;
  int32_t least_scale;
  int32_t scale_limit;
  int gain_bits;
  int32_t gain_limit;
  int hidden_exponent_limit;
  // A block's exponent counts 2^-step_bits of an octave.
  int step_bits;
  int block_exponent_limit;
  uint32_t cache_exponent_bytes;
  uint32_t partial_bytes;
  // The fraction bits of RoPE's frequencies, in octaves.
  int frequency_bits;

  constexpr int32_t residual_limit() const { return (1 << (15 + hidden_exponent_limit)) - 1; }
};

// In both versions a logit is in units of 2^-10.
constexpr int kLogitBits = 10;
constexpr int32_t kLogitLimit = 512'000;

constexpr Ranges kNarrowRanges{.value_bits = 10,
                               .value_limit = 32'000,
                               .logit_limit = 32'000,
                               .least_scale = -1023,
                               .scale_limit = 1023,
                               .gain_bits = 12,
                               .gain_limit = 16'383,
                               .hidden_exponent_limit = 8,
                               .step_bits = 0,
                               .block_exponent_limit = 24,
                               .cache_exponent_bytes = 1,
                               .partial_bytes = 2,
                               .frequency_bits = 16};
constexpr Ranges kWideRanges{.value_bits = 14,
                             .value_limit = 32'000 << 14,
                             .logit_limit = kLogitLimit,
                             .least_scale = 0,
                             .scale_limit = 16'383,
                             .gain_bits = 8,
                             .gain_limit = 32'767,
                             .hidden_exponent_limit = 14,
                             .step_bits = 3,
                             .block_exponent_limit = 255,
                             .cache_exponent_bytes = 2,
                             .partial_bytes = 4,
                             .frequency_bits = 24};
// Its gains are values. It has neither blocks' exponents nor frequencies in octaves.
constexpr Ranges kWholeRowRanges{.value_bits = 14,
                                 .value_limit = kWideRanges.value_limit,
                                 .logit_limit = kLogitLimit,
                                 .least_scale = 0,
                                 .scale_limit = (1 << 23) - 1,
                                 .gain_bits = 14,
                                 .gain_limit = kWideRanges.value_limit,
                                 .hidden_exponent_limit = 14,
                                 .cache_exponent_bytes = 2,
                                 .partial_bytes = 4};

constexpr const Ranges& ranges_of(Arithmetic arithmetic) {
  if (arithmetic == Arithmetic::kWholeRow) return kWholeRowRanges;
  return arithmetic == Arithmetic::kWide ? kWideRanges : kNarrowRanges;
}

}  // namespace moehub
