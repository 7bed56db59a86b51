#pragma once

// The constants, scalar functions and tables of docs/reference/model.md. Plain and vector kernels share them.

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "kernels/arithmetic.h"
#include "kernels/parity.h"

namespace moehub {

constexpr int kEmbeddingShift = 5;
constexpr int kRotationBits = 14;
// Of routing weights, attention weights and sigmoids.
constexpr int kWeightBits = 15;
constexpr uint32_t kBlockSize = 64;
constexpr int kCacheExponentLimit = 8;  // in the narrow arithmetic
// What is mixed is first cut to this many bits, since 128 values may add up.
constexpr int kMixedBits = 23;

// One of the experts that a row is routed to.
struct Choice {
  uint16_t expert = 0;
  uint16_t weight = 0;  // in units of 2^-15; a row's weights add up to at most 1

  bool operator==(const Choice&) const = default;
};

// A router by sigmoids may first choose among equal groups of consecutive experts.
struct ExpertGroups {
  uint32_t count = 1;
  uint32_t chosen = 1;
};

constexpr uint32_t block_count(uint32_t values) { return (values + kBlockSize - 1) / kBlockSize; }
constexpr int ceil_log2(uint32_t value) { return std::bit_width(value - 1); }

// Halves round up.
template <typename Integer>
constexpr Integer round_shift(Integer value, int shift) {
  return (value + (Integer{1} << shift >> 1)) >> shift;
}

// How far to shift so that `magnitude` has at most `bits` bits.
constexpr int excess_bits(uint32_t magnitude, int bits) { return std::bit_width(magnitude >> bits); }

// A narrow matrix's real weight is its int8 times its row's scale times 2^-scale_bits.
constexpr int scale_bits(uint32_t inputs) { return 13 + (ceil_log2(inputs) + 1) / 2; }

constexpr uint64_t integer_sqrt(uint64_t value) {
  uint64_t root = 0;
  for (uint64_t bit = uint64_t{1} << 31; bit != 0; bit >>= 1) {
    if ((root + bit) * (root + bit) <= value) root += bit;
  }
  return root;
}

// The SplitMix64 generator's output number `index` (from 0) for the state `seed`.
constexpr uint64_t random_at(uint64_t seed, uint64_t index) {
  uint64_t bits = seed + (index + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return bits ^ bits >> 31;
}

constexpr int64_t kLog2E = 94548;  // times 2^16

// 2^30 * 2^(-power / 2^fraction_bits), for powers under 31 octaves.
int64_t exp2_negative(uint32_t power, int fraction_bits = 16);

// Sixteen entries fill one AVX-512 register, so a look-up is one permutation and never a gather.
using Table = std::array<int32_t, 16>;
extern const Table kExp2Coarse;   // 32767 * 2^(-i / 16)
extern const Table kExp2Fine;     // 32767 * 2^(-i / 256)
extern const Table kExp2Eighths;  // 2^kEighthsBits * 2^(i % 8 / 8)
extern const Table kSigmoid;      // 2^15 * sigmoid(i / 2)
extern const Table kSigmoidRise;
extern const Table kSigmoidBend;  // how far the curve is above the straight line, half way to the next
extern const std::array<int16_t, 768> kInverseRoot;  // 2^16 / sqrt(256 + i)

extern const std::array<uint8_t, 256> kEighthsToFit;  // how far i must shrink to fit an int8
constexpr int kEighthsBits = 9;

// Of 2^kRotationBits * sin(i / kQuarterTurn * pi / 2).
constexpr uint32_t kQuarterTurn = 1024;
extern const std::array<int16_t, kQuarterTurn + 1> kQuarterSine;

// Reports a flipped bit in any of the tables above. Call it after their use, and before results leave.
void check_tables();

// Of the scale at which a block of this largest magnitude fits int8.
inline int block_exponent(Arithmetic arithmetic, uint32_t magnitude) {
  if (arithmetic == Arithmetic::kNarrow) return excess_bits(magnitude, 7);
  const int octaves = excess_bits(magnitude, 8);
  return 8 * octaves + kEighthsToFit[magnitude >> octaves];
}

// A wide product's sum loses this many bits before it meets its row's 8-bit mantissa.
constexpr int kSumCutBits = 7;
// What it is then shifted right by, but for the row's exponent.
constexpr int wide_product_shift(int headroom, int top, bool gives_logits) {
  return kEighthsBits - kSumCutBits - headroom - top +
         (gives_logits ? kWideRanges.value_bits - kLogitBits : 0);
}

struct Norm {
  const int32_t* gains = nullptr;
  uint32_t epsilon = 0;
};

// What an expert does to its gates and ups before SwiGLU. Only version 4 may change these.
struct Gating {
  int32_t gate_limit = kWholeRowRanges.value_limit;
  int32_t up_limit = kWholeRowRanges.value_limit;
  int32_t up_offset = 0;
};

// What a product gives. Version 4 rounds an expert's outputs to their compact form.
enum class OutputKind : uint8_t { kValues, kLogits, kExpert };

// So many 4-bit weights share a factor. Each factor past the largest whole one is half of the last, from 1/2.
constexpr uint32_t kFactorBlock = 32;
constexpr int kLargestWholeFactor = 15;

// A value over its row's root mean square is (value >> before) * factor >> after.
struct InverseRms {
  int before = 0;
  int32_t factor = 0;
  int after = 0;
};

inline InverseRms inverse_rms(uint64_t mean_square, uint32_t epsilon, int value_bits) {
  const uint64_t mean = mean_square + epsilon;
  const int octaves = (static_cast<int>(std::bit_width(mean)) - 9) / 2;
  const int before = std::max(octaves - 7, 0);
  return {before, kInverseRoot[(mean >> 2 * octaves) - 256], 16 - value_bits + octaves - before};
}

// What softmax_weight() multiplies by at this temperature (16 fraction bits, not 0).
constexpr int32_t softmax_rate(uint32_t temperature) { return (kLog2E << 14) / temperature; }
// In 256ths of an octave: from here down every weight is 0.
constexpr int32_t kSoftmaxSteps = 22 * 256;

// Just under 2^30 * 2^(-steps / 256).
inline int32_t fine_weight_below(int64_t steps) {
  return kExp2Coarse[steps >> 4 & 15] * kExp2Fine[steps & 15] >> std::min<int64_t>(steps >> 8, 31);
}

// Just under 2^22 * 2^(-steps / 256).
inline int32_t weight_below(int64_t steps) { return fine_weight_below(steps) >> 8; }

// What a wide attention adds to a fine weight before it drops the low 15 bits. Always adding a half would
// drop every position that weighs under 2^-16 of the strongest, however many there are. Multiples of the
// golden ratio are spread so evenly that the errors cancel.
constexpr int32_t kDitherMask = (1 << kWeightBits) - 1;
constexpr int32_t kDitherStep = 20251;
constexpr int32_t dither_at(uint32_t position) { return position * kDitherStep & kDitherMask; }

// Just under 2^22 * exp(-below_best / temperature).
inline int32_t softmax_weight(int32_t below_best, int32_t rate) {
  return weight_below(int64_t{below_best} * rate >> 16);
}

// Turns a wide query's and key's product, times kExp2Eighths, into 256ths of an octave, but for their
// exponents.
constexpr int wide_score_shift(uint32_t head_size) {
  return 2 * kWideRanges.value_bits + ceil_log2(head_size) + kEighthsBits - 8;
}
// Keeps scores far from overflow.
constexpr int kLeastScoreShift = 3;

// Attention takes positions in chunks, and version 4 weighs each against its own strongest.
constexpr uint32_t kChunkRows = 256;

// An attention's output is its weighted sum times `factor`, shifted right with rounding.
struct Rescaling {
  int64_t factor = 0;
  int shift = 0;
};

// `gap` is how far the best score with its value's exponent is above the best without, if wide.
inline Rescaling attention_rescaling(Arithmetic arithmetic, int64_t total, int32_t gap) {
  if (arithmetic == Arithmetic::kNarrow) return {(int64_t{1} << 54) / total, 54 - kCacheExponentLimit};
  const int octaves = (gap + 255) >> 8;
  const int cut = static_cast<int>(std::bit_width(static_cast<uint64_t>(total) >> 23));
  return {(int64_t{weight_below(256 * octaves - gap)} << 22) / (total >> cut), 37 + cut - octaves};
}

// The point in [0, total) that picks the token at `position`.
inline uint64_t draw_below(uint64_t total, uint64_t seed, uint32_t position) {
  return static_cast<__uint128_t>(random_at(random_at(seed, 0), position)) * total >> 64;
}

// The least softmax weight that min_p (16 fraction bits, at most 1) keeps.
inline int32_t least_weight(uint32_t min_p) { return (int64_t{softmax_weight(0, 0)} * min_p + 0xffff) >> 16; }

// The least mass that top_p (16 fraction bits) keeps of `total`.
constexpr uint64_t nucleus_mass(uint64_t total, uint32_t top_p) {
  return std::clamp<uint64_t>((total * std::min(top_p, 1U << 16) + 0xffff) >> 16, 1, total);
}

constexpr uint32_t kHeadSizeLimit = 128;

// RoPE at one position: y[i] = x[i] * cosines[i] + x[i ^ 1] * sines[i], with 14 fraction bits.
struct Rotation {
  std::array<int16_t, kHeadSizeLimit> cosines;
  std::array<int16_t, kHeadSizeLimit> sines;
};

class Rope {
 public:
  Rope(Arithmetic arithmetic, uint32_t head_size, uint32_t base);
  // Version 4's, from a table like turns().
  explicit Rope(std::span<const uint32_t> turns);
  std::span<const uint32_t> turns() const { return std::span(turns_).first(pairs_); }
  // Before version 4, the query's rotation also scales by log2(e) / sqrt(head_size).
  void at(uint32_t position, Rotation& query, Rotation& key) const;

 private:
  void set_turns(uint32_t pair, uint32_t turns);

  uint32_t pairs_;
  int32_t query_scale_ = 1 << 15;
  bool interpolates_ = false;
  std::array<uint32_t, kHeadSizeLimit / 2> turns_{};       // a position, in units of 2^-32
  Parity parity_ = pairs_ ^ query_scale_ ^ interpolates_;  // and of the turns
};

}  // namespace moehub
