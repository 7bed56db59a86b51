// What all of attention's kernels share in kArithmetic.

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
// What a narrow weight counts for in the total, given its value_exponents().
MOEHUB_INLINE Vec narrow_factors(Vec exponents) { return (1 << kCacheExponentLimit) >> (exponents >> 4); }

// For a query whose exponent is 0.
MOEHUB_INLINE Vec narrow_score_shifts(Vec key_exponents) { return settled(16 - key_exponents); }

template <uint32_t Size>
MOEHUB_INLINE Vec score_of(Vec products, Vec query_exponent, Vec key_exponents) {
  if constexpr (!kWide) return products >> (narrow_score_shifts(key_exponents) - query_exponent);
  const Vec exponents = key_exponents + query_exponent;
  return products * lookup(kExp2Eighths, exponents) >>
         clamp(wide_score_shift(Size) - (exponents >> 3), kLeastScoreShift, 31);
}

// Weighs the wide scores of one vector of positions after another.
class WideWeigher {
 public:
  // The best scores, with and without the values' exponents.
  MOEHUB_INLINE WideWeigher(Vec best, Vec best_plain, uint32_t position, bool dithers)
      : best_(best),
        best_plain_(best_plain),
        dither_(dithers ? dither_at(position) + lane_numbers() * kDitherStep : splat(1 << (kWeightBits - 1))),
        dither_step_(splat(dithers ? dither_at(kLanes) : 0)),
        to_dither_of_total_(splat(dithers ? 7 : kWeightBits)) {}

  // `bonuses` are the value_exponents().
  MOEHUB_INLINE Vec next(Vec plain_scores, Vec bonuses, Vec& total) {
    const Vec dither = dither_ & kDitherMask;
    dither_ = dither + dither_step_;
    total = settled(total + ((weights_below(best_plain_ - plain_scores, 0) + (dither >> to_dither_of_total_)) >> 8));
    return (weights_below(best_ - bonuses - plain_scores, 0) + dither) >> kWeightBits;
  }

 private:
  Vec best_;
  Vec best_plain_;
  Vec dither_;  // in its low bits
  Vec dither_step_;
  Vec to_dither_of_total_;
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
