// The vector operations on AVX2. portable_operations.inc says what each one means.

#ifdef __x86_64__
#include <immintrin.h>

#include "kernels/vector/prelude.h"

#pragma GCC target("avx2,fma,bmi,bmi2,lzcnt")

namespace moehub::avx2 {

constexpr uint32_t kLanes = 8;
constexpr int kRowsAtOnce = 2;
constexpr int kVectorsAtOnce = 4;
constexpr uint32_t kValueVectorsAtOnce = 2;
using Vec = int32_t __attribute__((vector_size(32)));
using Wide = int64_t __attribute__((vector_size(32)));
using Halves = int16_t __attribute__((vector_size(32)));
using Reals = double __attribute__((vector_size(32)));

MOEHUB_INLINE __m256i raw(Vec v) { return reinterpret_cast<__m256i>(v); }
MOEHUB_INLINE Vec vec(__m256i v) { return reinterpret_cast<Vec>(v); }
MOEHUB_INLINE __m128i load_128(const void* from) {
  return _mm_loadu_si128(static_cast<const __m128i*>(from));
}
MOEHUB_INLINE __m128i narrow(Vec v) {
  return _mm_packs_epi32(_mm256_castsi256_si128(raw(v)), _mm256_extracti128_si256(raw(v), 1));
}

MOEHUB_INLINE Vec load_int16(const void* from) { return vec(_mm256_cvtepi16_epi32(load_128(from))); }
MOEHUB_INLINE Vec load_int8(const void* from) { return vec(_mm256_cvtepi8_epi32(_mm_loadu_si64(from))); }
MOEHUB_INLINE void store_int16(Vec v, void* to) { _mm_storeu_si128(static_cast<__m128i*>(to), narrow(v)); }
MOEHUB_INLINE Vec permute(Vec v, Vec index) { return vec(_mm256_permutevar8x32_epi32(raw(v), raw(index))); }
MOEHUB_INLINE Vec pack_halves(Vec a, Vec b) { return vec(_mm256_packs_epi32(raw(a), raw(b))); }
MOEHUB_INLINE Vec add_halves(Vec a, Vec b) { return vec(_mm256_adds_epi16(raw(a), raw(b))); }
MOEHUB_INLINE Vec subtract_halves(Vec a, Vec b) { return vec(_mm256_subs_epi16(raw(a), raw(b))); }
MOEHUB_INLINE Vec pack_bytes(const Vec (&v)[4]) {
  return permute(vec(_mm256_packs_epi16(raw(pack_halves(v[0], v[1])), raw(pack_halves(v[2], v[3])))),
                 Vec{0, 4, 1, 5, 2, 6, 3, 7});
}
// Such numbers are exact as floats, whose exponents are then their widths plus 126.
MOEHUB_INLINE Vec bit_widths(Vec v) {
  const __m256i exponents = _mm256_srli_epi32(_mm256_castps_si256(_mm256_cvtepi32_ps(raw(v))), 23);
  return vec(_mm256_subs_epu16(exponents, _mm256_set1_epi32(126)));
}

// Halves cannot be looked up, so this holds their two bytes apart.
class HalfTable {
 public:
  MOEHUB_INLINE HalfTable(const Table& table, int32_t factor) {
    const auto* halves = reinterpret_cast<const __m256i*>(table.data());
    const Vec first = factor * vec(_mm256_loadu_si256(halves));
    const Vec second = factor * vec(_mm256_loadu_si256(halves + 1));
    const Vec bytes =
        pack_bytes({first << 24 >> 24, second << 24 >> 24, first << 16 >> 24, second << 16 >> 24});
    low_ = _mm256_permute2x128_si256(raw(bytes), raw(bytes), 0x00);
    high_ = _mm256_permute2x128_si256(raw(bytes), raw(bytes), 0x11);
  }
  MOEHUB_INLINE HalfTable(__m256i low, __m256i high) : low_(low), high_(high) {}

  // By the low four bits of each byte. The two results are in the order from which the bytes were packed.
  MOEHUB_INLINE std::array<Vec, 2> operator[](Vec bytes) const {
    const __m256i low = _mm256_shuffle_epi8(low_, raw(bytes & 0x0f0f0f0f));
    const __m256i high = _mm256_shuffle_epi8(high_, raw(bytes & 0x0f0f0f0f));
    return {vec(_mm256_unpacklo_epi8(low, high)), vec(_mm256_unpackhi_epi8(low, high))};
  }

 private:
  __m256i low_;
  __m256i high_;
};

// Nor can halves be shifted by lane, so a multiplication by a power of two does that.
class HalfWeights {
 public:
  MOEHUB_INLINE HalfWeights() : table_(kExp2Coarse, 2) {}
  MOEHUB_INLINE void replace(Vec (&steps)[2]) const {
    constexpr int64_t kPowers = 0x0102040810204080;
    const HalfTable by_octave(_mm256_setr_epi64x(0, kPowers, 0, kPowers),
                              _mm256_setr_epi64x(kPowers, 0, kPowers, 0));
    const Vec bytes = vec(_mm256_packus_epi16(raw(steps[0]), raw(steps[1])));
    const auto weights = table_[bytes];
    const auto powers = by_octave[bytes >> 4];
    MOEHUB_UNROLL for (size_t i = 0; i < 2; ++i) steps[i] =
        vec(_mm256_mulhi_epu16(raw(weights[i]), raw(powers[i])));
  }

 private:
  HalfTable table_;
};

class FineWeights {
 public:
  MOEHUB_INLINE FineWeights() : coarse_(kExp2Coarse, 1), fine_(kExp2Fine, 1) {}
  MOEHUB_INLINE void replace(Vec (&steps)[4]) const {
    const Vec bytes = vec(_mm256_packus_epi16(raw(pack_halves(steps[0], steps[1]) & 0x00ff00ff),
                                              raw(pack_halves(steps[2], steps[3]) & 0x00ff00ff)));
    const auto coarse = coarse_[bytes >> 4];
    const auto fine = fine_[bytes];
    MOEHUB_UNROLL for (size_t i = 0; i < 4; ++i) {
      const __m256i low = _mm256_mullo_epi16(raw(coarse[i / 2]), raw(fine[i / 2]));
      const __m256i high = _mm256_mulhi_epu16(raw(coarse[i / 2]), raw(fine[i / 2]));
      const __m256i products =
          i % 2 == 0 ? _mm256_unpacklo_epi16(low, high) : _mm256_unpackhi_epi16(low, high);
      steps[i] = vec(_mm256_srlv_epi32(products, raw(steps[i] >> 8)));
    }
  }

 private:
  HalfTable coarse_;
  HalfTable fine_;
};

MOEHUB_INLINE Vec lookup_periodic(const Table& table, Vec index) {
  return permute(vec(_mm256_loadu_si256(reinterpret_cast<const __m256i*>(table.data()))), index);
}
MOEHUB_INLINE Vec lookup(const Table& table, Vec index) {
  const auto* halves = reinterpret_cast<const __m256i*>(table.data());
  const Vec low = vec(_mm256_permutevar8x32_epi32(_mm256_loadu_si256(halves), raw(index)));
  const Vec high = vec(_mm256_permutevar8x32_epi32(_mm256_loadu_si256(halves + 1), raw(index)));
  return vec(_mm256_slli_epi32(raw(index), 28)) < 0 ? high : low;
}
MOEHUB_INLINE Vec shuffle_bytes(Vec v, Vec index) { return vec(_mm256_shuffle_epi8(raw(v), raw(index))); }
MOEHUB_INLINE Vec shift_out(Vec v, Vec count) { return vec(_mm256_srlv_epi32(raw(v), raw(count))); }

template <int Distance>
MOEHUB_INLINE Vec exchange(Vec v) {
  if constexpr (Distance == 4) return vec(_mm256_permute2x128_si256(raw(v), raw(v), 1));
  return vec(_mm256_shuffle_epi32(raw(v), Distance == 2 ? 0x4e : 0xb1));
}

MOEHUB_INLINE uint32_t lanes_at_least(Vec a, Vec b) {
  return _mm256_movemask_ps(_mm256_castsi256_ps(raw(a < b))) ^ 0xff;
}
MOEHUB_INLINE Vec negate_lanes(Vec v, uint32_t lanes) {
  const Vec signs = (Vec{} + static_cast<int32_t>(lanes)) << Vec{31, 30, 29, 28, 27, 26, 25, 24} | 1;
  return vec(_mm256_sign_epi32(raw(v), raw(signs)));
}
MOEHUB_INLINE Vec pack_lanes(Vec v, uint32_t lanes) {
  return vec(_mm256_permutevar8x32_epi32(raw(v), raw(load_int8(&kSetLanes[lanes * kLanesInASet]))));
}

MOEHUB_INLINE Wide multiply_even(Vec a, Vec b) {
  return reinterpret_cast<Wide>(_mm256_mul_epi32(raw(a), raw(b)));
}

MOEHUB_INLINE Wide load_wide(const int32_t* from) {
  return reinterpret_cast<Wide>(_mm256_cvtepi32_epi64(load_128(from)));
}
MOEHUB_INLINE Reals load_reals(const int32_t* from) { return _mm256_cvtepi32_pd(load_128(from)); }
MOEHUB_INLINE Reals add_floors(Reals large, Reals v) { return large + _mm256_floor_pd(v); }
MOEHUB_INLINE Reals fused_multiply_add(Reals a, Reals b, Reals c) { return _mm256_fmadd_pd(a, b, c); }
MOEHUB_INLINE Reals within(Reals v, double least, double most) {
  return _mm256_max_pd(_mm256_min_pd(v, _mm256_set1_pd(most)), _mm256_set1_pd(least));
}

MOEHUB_INLINE Vec load_pairs(const void* from) { return vec(_mm256_cvtepi8_epi16(load_128(from))); }
MOEHUB_INLINE Vec dot_pairs(Vec sum, Vec a, Vec b) { return sum + vec(_mm256_madd_epi16(raw(a), raw(b))); }
MOEHUB_INLINE Vec add_pairs_in_place(Vec sum, Vec a, Vec b) {
  Vec products;
  asm("vpmaddwd %3, %2, %1; vpaddd %1, %0, %0" : "+x"(sum), "=&x"(products) : "x"(a), "x"(b));
  return sum;
}
MOEHUB_INLINE Vec settled(Vec sum) {
  asm("" : "+x"(sum));
  return sum;
}

MOEHUB_INLINE Vec add_to_parity(Vec parity, Vec a, Vec b) { return settled(parity ^ (a ^ b)); }

MOEHUB_INLINE Vec add_pairs_by(Vec sum, Vec a, const int32_t& pair) {
  return add_pairs_in_place(sum, a, Vec{} + pair);
}

// Bytes are widened to 16 bits first, because the 8-bit multiply-add saturates.
struct Widened {
  Vec even;
  Vec odd;
};
using UnsignedQuads = Widened;
using SignedQuad = Widened;

MOEHUB_INLINE Widened unsigned_quads(Vec bytes) {
  return {bytes & 0x00ff00ff, vec(_mm256_srli_epi16(raw(bytes), 8))};
}
MOEHUB_INLINE Widened signed_quads(Vec bytes) {
  return {vec(_mm256_srai_epi16(_mm256_slli_epi16(raw(bytes), 8), 8)), vec(_mm256_srai_epi16(raw(bytes), 8))};
}
MOEHUB_INLINE Vec dot_quads(Vec sum, const Widened& a, const Widened& b) {
  return dot_pairs(dot_pairs(sum, a.even, b.even), a.odd, b.odd);
}
MOEHUB_INLINE Vec add_quads_in_place(Vec sum, const Widened& a, const Widened& b) {
  return add_pairs_in_place(add_pairs_in_place(sum, a.even, b.even), a.odd, b.odd);
}

namespace {
// clang-format off
#include "kernels/vector/lanes.inc"
#include "kernels/vector/panels.inc"
#include "kernels/vector/byte_pairs.inc"
#include "kernels/vector/pair_codes.inc"
#include "kernels/vector/pair_inputs.inc"
#include "kernels/vector/pair_multiplier.inc"
// clang-format on
using ShortInputs = PairInputs;
using Multiplier = PairMultiplier;
}  // namespace

#include "kernels/vector/every_arithmetic.inc"

}  // namespace moehub::avx2
#endif
