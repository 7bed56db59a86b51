// What all of attention's kernels share in kArithmetic.

template <uint32_t Size>
using RowCheckOf = RowCheck<HeadShape::of(kArithmetic, Size)>;

MOEHUB_INLINE Vec rotate(const int32_t* head, const Rotation& rotation, size_t i) {
  const auto turn = [&](Vec v) __attribute__((always_inline)) {
    return v * load_int16(&rotation.cosines[i]) + exchange<1>(v) * load_int16(&rotation.sines[i]);
  };
  const Vec values = load(head + i);
  if constexpr (!kWide) return saturate(round_shift(turn(values), kRotationBits));
  return saturate(turn(values >> kRotationBits) +
                  round_shift(turn(values & ((1 << kRotationBits) - 1)), kRotationBits));
}

// Both take the bytes that a cache holds.
MOEHUB_INLINE Vec key_exponents(Vec bytes) { return kWide ? bytes : bytes & 15; }
// In the units of a score.
MOEHUB_INLINE Vec value_exponents(Vec bytes) { return kWide ? bytes << 5 : bytes & 0xf0; }
// What narrow weights count for in the total, given their value_exponents(). Both are int16.
MOEHUB_INLINE Vec narrow_factors(Vec exponents) {
  constexpr int16_t kLargest = 1 << kCacheExponentLimit;
  static constexpr auto kBelowLargest = [] {
    std::array<uint8_t, sizeof(Vec)> bytes{};
    // An exponent that a flipped bit took past its limit still counts, or the total could be 0 before the check.
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = kLargest - std::max(kLargest >> i % 16, 1);
    return bytes;
  }();
  return whole(kLargest - halves(shuffle_bytes(load(kBelowLargest.data()), exponents >> 4)));
}

// For a key whose exponent is 0.
MOEHUB_INLINE Vec narrow_score_shifts(Vec query_exponents) { return 16 - query_exponents; }

template <uint32_t Size>
MOEHUB_INLINE Vec score_of(Vec products, Vec query_exponent, Vec key_exponents) {
  if constexpr (!kWide) return products >> (narrow_score_shifts(query_exponent) - key_exponents);
  const Vec exponents = key_exponents + query_exponent;
  return products * lookup_periodic(kExp2Eighths, exponents) >>
         clamp(wide_score_shift(Size) - (exponents >> 3), kLeastScoreShift, 31);
}

// Weighs the wide scores of two vectors of positions after another.
class WideWeigher {
 public:
  MOEHUB_INLINE WideWeigher(const FineWeights& fine_weights, uint32_t position, bool dithers)
      : fine_weights_(fine_weights), dither_step_(dithers ? dither_at(2 * kLanes) : 0), to_dither_of_total_(dithers ? 7 : kWeightBits) {
    MOEHUB_UNROLL for (size_t v = 0; v < 2; ++v) dithers_[v] =
        dithers ? (dither_at(position + v * kLanes) + lane_numbers() * kDitherStep) & kDitherMask : splat(1 << (kWeightBits - 1));
  }

  // Replaces how far plain scores are below the best by weights. With the values' exponents they are `further` below.
  MOEHUB_INLINE void replace(Vec (&below)[2], const Vec (&further)[2], Vec& total) const {
    Vec fine[] = {below[0] + further[0], below[1] + further[1], below[0], below[1]};
    fine_weights_.replace(fine);
    MOEHUB_UNROLL for (size_t v = 0; v < 2; ++v) {
      total = settled(total + ((fine[2 + v] + (dithers_[v] >> to_dither_of_total_)) >> 8));
      below[v] = (fine[v] + dithers_[v]) >> kWeightBits;
    }
  }

  MOEHUB_INLINE void advance() {
    MOEHUB_UNROLL for (Vec& dither : dithers_) dither = (dither + dither_step_) & kDitherMask;
  }

 private:
  Vec dithers_[2];
  const FineWeights& fine_weights_;
  int32_t dither_step_;
  int32_t to_dither_of_total_;
};

// 64 bits for each lane. Given an array of numbers, GCC adds them one at a time.
struct WideSums {
  Wide even;
  Wide odd;

  MOEHUB_INLINE WideSums plus(Vec v) const {
    const auto pairs = reinterpret_cast<Wide>(v);
    return {even + (pairs << 32 >> 32), odd + (pairs >> 32)};
  }
  MOEHUB_INLINE Vec scaled(Rescaling rescaling) const {
    const auto [factor, shift] = rescaling;
    if constexpr (kWide) {
      const int early = std::max(shift - 3, 0);
      return join_saturated(even * factor >> early, odd * factor >> early, 3);
    }
    // The shift is more than 32, and nothing saturates.
    const int64_t half = int64_t{1} << (shift - 1);
    const auto evens = reinterpret_cast<Vec>(even * factor + half);
    const auto odds = reinterpret_cast<Vec>(odd * factor + half);
    return ((lane_numbers() & 1) != 0 ? odds : exchange<1>(evens)) >> (shift - 32);
  }
};
