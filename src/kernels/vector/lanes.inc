// Operations on int32 lanes that read the same on every instruction set.

MOEHUB_INLINE Vec load(const void* from) {
  Vec v;
  std::memcpy(&v, from, sizeof v);
  return v;
}
using UnalignedVec __attribute__((aligned(4))) = Vec;
MOEHUB_INLINE void store(Vec v, int32_t* to) { *reinterpret_cast<UnalignedVec*>(to) = v; }

MOEHUB_INLINE void store_bytes(Vec v, void* to) { std::memcpy(to, &v, sizeof v); }

// Each lane as two int16, and back.
MOEHUB_INLINE Halves halves(Vec v) { return reinterpret_cast<Halves>(v); }
MOEHUB_INLINE Vec whole(Halves v) { return reinterpret_cast<Vec>(v); }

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

// The low half of each lane, twice.
MOEHUB_INLINE Vec in_both_halves(Vec v) {
  return shuffle_bytes(v, (lane_numbers() & 3) * 0x04040404 + 0x01000100);
}

// Lane i takes lane Source(i) of `a` and `b` in a row.
template <auto Source, size_t... Lane>
MOEHUB_INLINE Vec shuffle(Vec a, Vec b, std::index_sequence<Lane...> /*lanes*/) {
  return __builtin_shufflevector(a, b, Source(Lane)...);
}
constexpr std::make_index_sequence<kLanes> kEachLane;

template <size_t Lane>
constexpr size_t same_of_four(size_t lane) {
  return lane / 4 * 4 + Lane;
}
// Each four lanes all take this one among them.
template <size_t Lane = 3>
MOEHUB_INLINE Vec lane_of_each_four(Vec v, size_t lane) {
  if constexpr (Lane > 0) {
    if (lane < Lane) return lane_of_each_four<Lane - 1>(v, lane);
  }
  return shuffle<same_of_four<Lane>>(v, v, kEachLane);
}

MOEHUB_INLINE Vec min(Vec a, Vec b) { return a < b ? a : b; }
MOEHUB_INLINE Vec max(Vec a, Vec b) { return a > b ? a : b; }
MOEHUB_INLINE Vec larger_halves(Vec v) { return max(v, v << 16) >> 16; }
MOEHUB_INLINE Vec abs(Vec v) { return v < 0 ? -v : v; }
MOEHUB_INLINE Vec clamp(Vec v, int32_t least, int32_t most) { return max(min(v, splat(most)), splat(least)); }
MOEHUB_INLINE Vec round_shift(Vec v, int shift) { return (v + (1 << shift >> 1)) >> shift; }

// fine_weight_below() of each lane, shifted right by `dropped_bits`. By default that is weight_below().
MOEHUB_INLINE Vec weights_below(Vec steps, int dropped_bits = 8) {
  return shift_out(lookup(kExp2Coarse, steps >> 4) * lookup(kExp2Fine, steps), dropped_bits + (steps >> 8));
}

// An instruction set's FineWeights, unless it has a quicker way for four vectors.
struct LookedUpWeights {
  MOEHUB_INLINE void replace(Vec (&steps)[4]) const {
    MOEHUB_UNROLL for (Vec& v : steps) v = weights_below(v, 0);
  }
};

struct Larger {
  static MOEHUB_INLINE Vec of(Vec a, Vec b) { return max(a, b); }
};
struct Xor {
  static MOEHUB_INLINE Vec of(Vec a, Vec b) { return a ^ b; }
};
struct Sum {
  static MOEHUB_INLINE Vec of(Vec a, Vec b) { return a + b; }
};

// Combines all lanes whose numbers are equal modulo Distance, and leaves the result in each.
template <typename Combine, uint32_t Distance = 1>
MOEHUB_INLINE Vec across(Vec v) {
  if constexpr (Distance < kLanes)
    return across<Combine, 2 * Distance>(Combine::of(v, exchange<Distance>(v)));
  return v;
}

// Within each four lanes, takes Width lanes from two vectors in turn, starting at lane First of each.
template <size_t Width, size_t First>
constexpr size_t interleaved(size_t lane) {
  return lane / Width % 2 * kLanes + lane / 4 * 4 + First + (Width == 1 ? lane / 2 % 2 : lane % 2);
}

// The even lanes of one vector and the odd lanes of another.
constexpr size_t in_turn(size_t lane) { return lane % 2 * kLanes + lane; }

// Within each four lanes, takes every other lane of one vector from First on, and then of another.
template <size_t First>
constexpr size_t each_other(size_t lane) {
  return lane / 2 % 2 * kLanes + lane / 4 * 4 + lane % 2 * 2 + First;
}

template <typename Combine, size_t Width>
MOEHUB_INLINE Vec fold(Vec a, Vec b) {
  return Combine::of(shuffle<interleaved<Width, 0>>(a, b, kEachLane),
                     shuffle<interleaved<Width, 2>>(a, b, kEachLane));
}

// Lane i of the result combines the lanes of v[i % Count].
template <typename Combine, size_t Count>
MOEHUB_INLINE Vec across_each(const Vec (&v)[Count]) {
  static_assert(Count == 1 || Count == 2 || Count == 4);
  if constexpr (Count == 1) {
    return across<Combine>(v[0]);
  } else if constexpr (Count == 2) {
    return across<Combine, 2>(fold<Combine, 1>(v[0], v[1]));
  } else {
    return across<Combine, 4>(fold<Combine, 2>(fold<Combine, 1>(v[0], v[1]), fold<Combine, 1>(v[2], v[3])));
  }
}

// Adds up all 64-bit lanes whose numbers are equal modulo Distance.
template <uint32_t Distance = 1>
MOEHUB_INLINE Wide sum_across_wide(Wide v) {
  if constexpr (2 * Distance < kLanes)
    return sum_across_wide<2 * Distance>(
        v + reinterpret_cast<Wide>(exchange<2 * Distance>(reinterpret_cast<Vec>(v))));
  return v;
}

MOEHUB_INLINE Vec max_across(Vec v) { return across<Larger>(v); }
MOEHUB_INLINE int32_t sum_across(Vec v) { return across<Sum>(v)[0]; }

// Each two lanes, added in 64 bits.
MOEHUB_INLINE Wide sum_neighbours(Vec v) {
  return multiply_even(v, splat(1)) + multiply_even(exchange<1>(v), splat(1));
}

// Hides a loop's bound. GCC unrolls a short loop whatever a pragma says, and then spills.
MOEHUB_INLINE size_t unknown(size_t count) {
  asm("" : "+r"(count));
  return count;
}

template <uint32_t Value>
using Constant = std::integral_constant<uint32_t, Value>;

// Calls body(a Constant), for a count from 1 to Most.
template <uint32_t Most>
MOEHUB_INLINE void with_constant(size_t count, const auto& body) {
  if constexpr (Most > 1) {
    if (count < Most) return with_constant<Most - 1>(count, body);
  }
  body(Constant<Most>{});
}

// Calls body(first, how many) for four rows at a time, and then for single ones. A short row is one chain of
// steps that wait for each other, so four take little longer than one.
MOEHUB_INLINE void in_fours(size_t rows, const auto& body) {
  size_t row = 0;
  for (; row + 4 <= rows; row += 4) body(row, Constant<4>{});
  for (; row < rows; ++row) body(row, Constant<1>{});
}
