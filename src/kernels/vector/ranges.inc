// Operations on int32 lanes that depend on the ranges and shapes of kArithmetic.

MOEHUB_INLINE Vec saturate(Vec v) { return clamp(v, -kRanges.value_limit, kRanges.value_limit); }

// Rounded. A wide value is multiplied in two parts, since the whole product would not fit.
MOEHUB_INLINE Vec times(Vec values, Vec factors, int fraction_bits) {
  if constexpr (!kWide) return round_shift(values * factors, fraction_bits);
  return (values >> fraction_bits) * factors +
         round_shift((values & ((1 << fraction_bits) - 1)) * factors, fraction_bits);
}

// Rounds, saturates and joins the 64-bit results of the even and of the odd lanes. `shift` is 3 to 31.
MOEHUB_INLINE Vec join_saturated(Wide even, Wide odd, int shift) {
  const auto evens = reinterpret_cast<Vec>(even + (int64_t{1} << shift >> 1));
  const auto odds = reinterpret_cast<Vec>(odd + (int64_t{1} << shift >> 1));
  // In halves, since AVX2 can neither shift nor compare 64 bits quickly.
  const Vec low = shuffle<in_turn>(evens, exchange<1>(odds), kEachLane);
  const Vec high = clamp(shuffle<in_turn>(exchange<1>(evens), odds, kEachLane),
                         -(1 << (shift - 2)), 1 << (shift - 2));
  return saturate(high << (32 - shift) | (low >> shift & ((1 << (32 - shift)) - 1)));
}

// Passes a block's length as a constant, so that loops over it unroll and stay in registers.
MOEHUB_INLINE void with_length(uint32_t length, const auto& body) {
  if constexpr (kWide) {
    body(Constant<64>{});
  } else if (length >= 64) {
    body(Constant<64>{});
  } else if (length == 16) {
    body(Constant<16>{});
  } else if (length == 32) {
    body(Constant<32>{});
  } else {
    body(Constant<48>{});
  }
}

// Passes the width of a row of one block as a constant, since its loops would cost as much as their bodies.
MOEHUB_INLINE void with_width(uint32_t width, const auto& body) {
  if constexpr (!kWide) {
    if (width == kBlockSize) return body(Constant<kBlockSize>{});
  }
  body(width);
}

MOEHUB_INLINE void with_head_size(uint32_t size, const auto& body) {
  if constexpr (kWide) {
    if (size == 128) return body(Constant<128>{});
  }
  with_length(size, body);
}
