// The vector operations on AVX-512 with VNNI. portable_operations.inc says what each one means.

constexpr uint32_t kLanes = 16;
constexpr int kRowsAtOnce = 6;
constexpr int kVectorsAtOnce = 4;
constexpr uint32_t kValueVectorsAtOnce = 4;
using Vec = int32_t __attribute__((vector_size(64)));
using Wide = int64_t __attribute__((vector_size(64)));
using Halves = int16_t __attribute__((vector_size(64)));
using Reals = double __attribute__((vector_size(64)));
using UnsignedQuads = Vec;
using SignedQuad = Vec;

MOEHUB_INLINE __m512i raw(Vec v) { return reinterpret_cast<__m512i>(v); }
MOEHUB_INLINE Vec vec(__m512i v) { return reinterpret_cast<Vec>(v); }

MOEHUB_INLINE Vec load_int16(const void* from) {
  return vec(_mm512_cvtepi16_epi32(_mm256_loadu_epi16(from)));
}
MOEHUB_INLINE Vec load_int8(const void* from) { return vec(_mm512_cvtepi8_epi32(_mm_loadu_epi8(from))); }
MOEHUB_INLINE void store_int16(Vec v, void* to) { _mm256_storeu_epi16(to, _mm512_cvtsepi32_epi16(raw(v))); }
MOEHUB_INLINE Vec permute(Vec v, Vec index) { return vec(_mm512_permutexvar_epi32(raw(index), raw(v))); }
MOEHUB_INLINE Vec pack_halves(Vec a, Vec b) { return vec(_mm512_packs_epi32(raw(a), raw(b))); }
MOEHUB_INLINE Vec add_halves(Vec a, Vec b) { return vec(_mm512_adds_epi16(raw(a), raw(b))); }
MOEHUB_INLINE Vec subtract_halves(Vec a, Vec b) { return vec(_mm512_subs_epi16(raw(a), raw(b))); }
MOEHUB_INLINE Vec pack_bytes(const Vec (&v)[4]) {
  return permute(vec(_mm512_packs_epi16(raw(pack_halves(v[0], v[1])), raw(pack_halves(v[2], v[3])))),
                 Vec{0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15});
}
MOEHUB_INLINE Vec bit_widths(Vec v) { return 32 - vec(_mm512_lzcnt_epi32(raw(v))); }

class HalfWeights {
 public:
  MOEHUB_INLINE HalfWeights()
      : table_(_mm512_broadcast_i64x4(_mm512_cvtepi32_epi16(_mm512_loadu_si512(kExp2Coarse.data())))) {}
  MOEHUB_INLINE void replace(Vec (&steps)[2]) const {
    MOEHUB_UNROLL for (Vec& v : steps) v =
        vec(_mm512_srlv_epi16(_mm512_permutexvar_epi16(raw(v), table_), _mm512_srli_epi16(raw(v), 4)));
  }

 private:
  __m512i table_;
};

MOEHUB_INLINE Vec lookup(const Table& table, Vec index) {
  return vec(_mm512_permutexvar_epi32(raw(index), _mm512_loadu_si512(table.data())));
}
MOEHUB_INLINE Vec lookup_periodic(const Table& table, Vec index) { return lookup(table, index); }
MOEHUB_INLINE Vec shuffle_bytes(Vec v, Vec index) { return vec(_mm512_shuffle_epi8(raw(v), raw(index))); }
MOEHUB_INLINE Vec shift_out(Vec v, Vec count) { return vec(_mm512_srlv_epi32(raw(v), raw(count))); }

template <int Distance>
MOEHUB_INLINE Vec exchange(Vec v) {
  if constexpr (Distance == 8) return vec(_mm512_shuffle_i32x4(raw(v), raw(v), 0x4e));
  if constexpr (Distance == 4) return vec(_mm512_shuffle_i32x4(raw(v), raw(v), 0xb1));
  return vec(_mm512_shuffle_epi32(raw(v), Distance == 2 ? _MM_PERM_BADC : _MM_PERM_CDAB));
}

// Widened by hand: where GCC 12 spills the result, it writes 16 bits and reads 32.
MOEHUB_INLINE uint32_t lanes_at_least(Vec a, Vec b) {
  uint32_t lanes = 0;
  asm("kmovw %1, %0" : "=r"(lanes) : "k"(_mm512_cmpge_epi32_mask(raw(a), raw(b))));
  return lanes;
}
MOEHUB_INLINE Vec negate_lanes(Vec v, uint32_t lanes) {
  return vec(_mm512_mask_sub_epi32(raw(v), lanes, raw(Vec{}), raw(v)));
}
MOEHUB_INLINE Vec pack_lanes(Vec v, uint32_t lanes) {
  return vec(_mm512_mask_compress_epi32(raw(v), lanes, raw(v)));
}

MOEHUB_INLINE Wide multiply_even(Vec a, Vec b) {
  return reinterpret_cast<Wide>(_mm512_mul_epi32(raw(a), raw(b)));
}

MOEHUB_INLINE Wide load_wide(const int32_t* from) {
  return reinterpret_cast<Wide>(_mm512_cvtepi32_epi64(_mm256_loadu_epi32(from)));
}
MOEHUB_INLINE Reals load_reals(const int32_t* from) { return _mm512_cvtepi32_pd(_mm256_loadu_epi32(from)); }
MOEHUB_INLINE Reals add_floors(Reals large, Reals v) {
  return _mm512_add_round_pd(large, v, _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC);
}
MOEHUB_INLINE Reals fused_multiply_add(Reals a, Reals b, Reals c) { return _mm512_fmadd_pd(a, b, c); }
MOEHUB_INLINE Reals within(Reals v, double least, double most) {
  return _mm512_max_pd(_mm512_min_pd(v, _mm512_set1_pd(most)), _mm512_set1_pd(least));
}

MOEHUB_INLINE UnsignedQuads unsigned_quads(Vec bytes) { return bytes; }
MOEHUB_INLINE SignedQuad signed_quads(Vec bytes) { return bytes; }
MOEHUB_INLINE Vec dot_quads(Vec sum, UnsignedQuads a, SignedQuad b) {
  return vec(_mm512_dpbusd_epi32(raw(sum), raw(a), raw(b)));
}
MOEHUB_INLINE Vec add_quads_in_place(Vec sum, UnsignedQuads a, SignedQuad b) {
  asm("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
  return sum;
}

MOEHUB_INLINE Vec load_pairs(const void* from) { return vec(_mm512_cvtepi8_epi16(_mm256_loadu_epi8(from))); }
MOEHUB_INLINE Vec dot_pairs(Vec sum, Vec a, Vec b) {
  return vec(_mm512_dpwssd_epi32(raw(sum), raw(a), raw(b)));
}
MOEHUB_INLINE Vec add_pairs_in_place(Vec sum, Vec a, Vec b) {
  asm("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(a), "v"(b));
  return sum;
}
MOEHUB_INLINE Vec add_pairs_by(Vec sum, Vec a, const int32_t& pair) {
  asm("vpdpwssd %2%{1to16%}, %1, %0" : "+v"(sum) : "v"(a), "m"(pair));
  return sum;
}
MOEHUB_INLINE Vec settled(Vec sum) { return sum; }
MOEHUB_INLINE Vec add_to_parity(Vec parity, Vec a, Vec b) {
  asm("vpternlogd $0x96, %2, %1, %0" : "+v"(parity) : "v"(a), "v"(b));
  return parity;
}
