// Operations on int32 lanes that read the same on every instruction set.

MOEHUB_INLINE Vec load(const void* from) {
  Vec v;
  std::memcpy(&v, from, sizeof v);
  return v;
}
MOEHUB_INLINE void store(Vec v, int32_t* to) {
  using Unaligned __attribute__((aligned(4))) = Vec;
  *reinterpret_cast<Unaligned*>(to) = v;
}

MOEHUB_INLINE Vec splat(int32_t value) { return Vec{} + value; }
// The same four bytes in every lane.
MOEHUB_INLINE Vec splat_bytes(const void* from) {
  int32_t bytes = 0;
  std::memcpy(&bytes, from, sizeof bytes);
  return splat(bytes);
}
MOEHUB_INLINE Vec lane_numbers() {
  static constexpr Table kNumbers{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  return load(kNumbers.data());
}

MOEHUB_INLINE Vec min(Vec a, Vec b) { return a < b ? a : b; }
MOEHUB_INLINE Vec max(Vec a, Vec b) { return a > b ? a : b; }
MOEHUB_INLINE Vec abs(Vec v) { return v < 0 ? -v : v; }
MOEHUB_INLINE Vec saturate(Vec v) { return max(min(v, splat(kValueLimit)), splat(-kValueLimit)); }
MOEHUB_INLINE Vec round_shift(Vec v, int shift) { return (v + (1 << shift >> 1)) >> shift; }

// Leaves the result in every lane.
template <int Distance = kLanes / 2>
MOEHUB_INLINE Vec max_across(Vec v) {
  v = max(v, exchange<Distance>(v));
  if constexpr (Distance > 1) return max_across<Distance / 2>(v);
  return v;
}

template <int Distance = kLanes / 2>
MOEHUB_INLINE int32_t sum_across(Vec v) {
  v += exchange<Distance>(v);
  if constexpr (Distance > 1) return sum_across<Distance / 2>(v);
  return v[0];
}

// For lanes that are not negative and whose sum may pass 31 bits.
MOEHUB_INLINE int64_t wide_sum_across(Vec v) {
  return (int64_t{sum_across(v >> 16)} << 16) + sum_across(v & 0xffff);
}

template <uint32_t Value>
using Constant = std::integral_constant<uint32_t, Value>;

// Passes a block's or a head's length as a constant, so that loops over it unroll and stay in registers.
MOEHUB_INLINE void with_length(uint32_t length, const auto& body) {
  if (length >= 64) {
    body(Constant<64>{});
  } else if (length == 16) {
    body(Constant<16>{});
  } else if (length == 32) {
    body(Constant<32>{});
  } else {
    body(Constant<48>{});
  }
}
