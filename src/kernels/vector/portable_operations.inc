// The vector operations for any processor, in the compiler's generic vectors. The other .inc files build every
// kernel from these, once for each instruction set.

static_assert(std::endian::native == std::endian::little);

constexpr uint32_t kLanes = 4;
// The block of sums that a matrix product keeps in registers.
constexpr int kRowsAtOnce = 2;
constexpr int kVectorsAtOnce = 4;
constexpr uint32_t kValueVectorsAtOnce = 1;
using Vec = int32_t __attribute__((vector_size(16)));
using Wide = int64_t __attribute__((vector_size(16)));
using Halves = int16_t __attribute__((vector_size(16)));
using Reals = double __attribute__((vector_size(16)));

template <typename Narrow, typename Out, size_t Count>
MOEHUB_INLINE Out widen(const void* from) {
  Narrow values[Count];
  std::memcpy(values, from, sizeof values);
  Out out{};
  for (size_t i = 0; i < Count; ++i) out[i] = values[i];  // NOLINT(bugprone-signed-char-misuse): numbers
  return out;
}

// Saturates.
template <typename Narrow, size_t Count>
MOEHUB_INLINE void narrow(const Vec (&v)[Count], void* to) {
  using Limits = std::numeric_limits<Narrow>;
  Narrow values[Count * kLanes];
  for (size_t i = 0; i < Count * kLanes; ++i)
    values[i] = std::clamp<int32_t>(v[i / kLanes][i % kLanes], Limits::min(), Limits::max());
  std::memcpy(to, values, sizeof values);
}

MOEHUB_INLINE Vec load_int16(const void* from) { return widen<int16_t, Vec, kLanes>(from); }
MOEHUB_INLINE Vec load_int8(const void* from) { return widen<int8_t, Vec, kLanes>(from); }
// These three saturate.
MOEHUB_INLINE void store_int16(Vec v, void* to) { narrow<int16_t>({v}, to); }
// As int16: four lanes of `a`, then the same four of `b`, and so on.
MOEHUB_INLINE Vec pack_halves(Vec a, Vec b) {
  Vec packed;
  narrow<int16_t>({a, b}, &packed);
  return packed;
}
// As int8, in order.
MOEHUB_INLINE Vec pack_bytes(const Vec (&v)[4]) {
  Vec packed;
  narrow<int8_t>(v, &packed);
  return packed;
}

// Of lanes from 0 to 2^24.
MOEHUB_INLINE Vec bit_widths(Vec v) {
  for (size_t i = 0; i < kLanes; ++i) v[i] = excess_bits(v[i], 0);
  return v;
}

struct HalfWeights {
  // Each int16, which is not negative, with 32767 * 2^(-steps / 16).
  MOEHUB_INLINE void replace(Vec (&steps)[2]) const {
    for (Vec& v : steps) {
      auto halves = reinterpret_cast<Halves>(v);
      for (size_t i = 0; i < 2 * kLanes; ++i)
        halves[i] = table[halves[i] & 15] >> std::min(halves[i] >> 4, kWeightBits);
      v = reinterpret_cast<Vec>(halves);
    }
  }

  const Table& table = kExp2Coarse;
};

// By the low four bits of each lane.
MOEHUB_INLINE Vec lookup(const Table& table, Vec index) {
  return Vec{table[index[0] & 15], table[index[1] & 15], table[index[2] & 15], table[index[3] & 15]};
}
// The same, for a table whose second half repeats its first.
MOEHUB_INLINE Vec lookup_periodic(const Table& table, Vec index) { return lookup(table, index); }
// Each byte takes the one among its 16 that its index names, or 0 if the index is negative.
MOEHUB_INLINE Vec shuffle_bytes(Vec v, Vec index) {
  const auto bytes = std::bit_cast<std::array<int8_t, sizeof v>>(v);
  auto taken = std::bit_cast<std::array<int8_t, sizeof v>>(index);
  for (int8_t& byte : taken) byte = bytes[byte & 15] & ~(byte >> 7);
  return std::bit_cast<Vec>(taken);
}
// Shifts lanes that are not negative to the right, by any count that is not negative.
MOEHUB_INLINE Vec shift_out(Vec v, Vec count) { return v >> (count < 31 ? count : 31); }

// Bit i is set if a[i] >= b[i].
MOEHUB_INLINE uint32_t lanes_at_least(Vec a, Vec b) {
  const Vec bits = (a >= b) & Vec{1, 2, 4, 8};
  return bits[0] | bits[1] | bits[2] | bits[3];
}
// Those whose bits are set.
MOEHUB_INLINE Vec negate_lanes(Vec v, uint32_t lanes) {
  const Vec negates = (Vec{1, 2, 4, 8} & static_cast<int32_t>(lanes)) != 0;
  return (v ^ negates) - negates;
}
// Moves the lanes whose bits are set to the front, in order. The rest hold anything.
MOEHUB_INLINE Vec pack_lanes(Vec v, uint32_t lanes) {
  Vec packed{};
  for (uint32_t lane = 0, next = 0; lane < kLanes; next += lanes >> lane++ & 1) packed[next] = v[lane];
  return packed;
}

// Lane i takes lane i ^ Distance.
template <int Distance>
MOEHUB_INLINE Vec exchange(Vec v) {
  return Vec{v[0 ^ Distance], v[1 ^ Distance], v[2 ^ Distance], v[3 ^ Distance]};
}

MOEHUB_INLINE Wide multiply_even(Vec a, Vec b) { return Wide{int64_t{a[0]} * b[0], int64_t{a[2]} * b[2]}; }

// Half as many lanes as a Vec has.
MOEHUB_INLINE Wide load_wide(const int32_t* from) { return widen<int32_t, Wide, kLanes / 2>(from); }
MOEHUB_INLINE Reals load_reals(const int32_t* from) { return widen<int32_t, Reals, kLanes / 2>(from); }
// Adds `v`, rounded down. It is right only where the sum lies between 2^52 and 2^53.
MOEHUB_INLINE Reals add_floors(Reals large, Reals v) { return large + Reals{std::floor(v[0]), std::floor(v[1])}; }
// It rounds only once.
MOEHUB_INLINE Reals fused_multiply_add(Reals a, Reals b, Reals c) {
  return Reals{std::fma(a[0], b[0], c[0]), std::fma(a[1], b[1], c[1])};
}
MOEHUB_INLINE Reals within(Reals v, double least, double most) {
  return Reals{std::clamp(+v[0], least, most), std::clamp(+v[1], least, most)};
}

// Two int8 a lane, widened to two int16.
MOEHUB_INLINE Vec load_pairs(const void* from) {
  return reinterpret_cast<Vec>(widen<int8_t, Halves, 2 * kLanes>(from));
}
MOEHUB_INLINE Vec low_half(Vec v) { return v << 16 >> 16; }
// Each int16 of `a` plus or minus that of `b`. They saturate.
MOEHUB_INLINE Vec add_halves(Vec a, Vec b, int32_t sign = 1) {
  const auto limited = [](Vec v) { return v < INT16_MIN ? INT16_MIN : v > INT16_MAX ? INT16_MAX : v; };
  return (limited(low_half(a) + sign * low_half(b)) & 0xffff) | limited((a >> 16) + sign * (b >> 16)) << 16;
}
MOEHUB_INLINE Vec subtract_halves(Vec a, Vec b) { return add_halves(a, b, -1); }
// Adds to each lane the dot product of its two int16 in `a` and in `b`.
MOEHUB_INLINE Vec dot_pairs(Vec sum, Vec a, Vec b) {
  return sum + low_half(a) * low_half(b) + (a >> 16) * (b >> 16);
}
// The same, for long loops, where GCC would move the sums from register to register.
MOEHUB_INLINE Vec add_pairs_in_place(Vec sum, Vec a, Vec b) { return dot_pairs(sum, a, b); }
// The same, with one pair for all lanes. GCC would spread it by an instruction of its own.
MOEHUB_INLINE Vec add_pairs_by(Vec sum, Vec a, const int32_t& pair) { return dot_pairs(sum, a, Vec{} + pair); }
// The same. Where products and sums are separate instructions, it may keep GCC from making all the products
// of an unrolled loop first, and spilling them.
MOEHUB_INLINE Vec settled(Vec sum) { return sum; }

// Four bytes a lane, made ready for dot_quads().
struct Widened {
  Halves even;
  Halves odd;
};
using UnsignedQuads = Widened;
using SignedQuad = Widened;

MOEHUB_INLINE Widened unsigned_quads(Vec bytes) {
  const auto halves = reinterpret_cast<Halves>(bytes);
  return {halves & 0xff, halves >> 8 & 0xff};
}
MOEHUB_INLINE Widened signed_quads(Vec bytes) {
  const auto halves = reinterpret_cast<Halves>(bytes);
  return {((halves & 0xff) ^ 0x80) - 0x80, halves >> 8};
}
// Adds to each lane the dot product of its four bytes in `a` and in `b`. One product fits in 16 bits.
MOEHUB_INLINE Vec dot_quads(Vec sum, const Widened& a, const Widened& b) {
  const auto even = reinterpret_cast<Vec>(a.even * b.even);
  const auto odd = reinterpret_cast<Vec>(a.odd * b.odd);
  return sum + low_half(even) + (even >> 16) + low_half(odd) + (odd >> 16);
}
// The same, for long runs, whose loads GCC would make first, and spill.
MOEHUB_INLINE Vec add_quads_in_place(Vec sum, const Widened& a, const Widened& b) { return dot_quads(sum, a, b); }
MOEHUB_INLINE Vec add_to_parity(Vec parity, Vec a, Vec b) { return parity ^ a ^ b; }
