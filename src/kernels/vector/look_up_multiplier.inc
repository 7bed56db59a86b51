// AVX-512's Multiplier. With VBMI, one look-up turns a nibble and its factor into a weight, in under half of
// the instructions. The table has room for four factors, which are those of MXFP4.

class LookUpDecoder {
 public:
  // Each byte has the table's row above four bits that keep the nibble. 0 gives the first code, which must be 0.
  using Key = Vec;

  MOEHUB_INLINE explicit LookUpDecoder(Vec raised_codes)
      : table_(CodeScaler(halves(splat(0x10001) << lane_numbers() / 4))(raised_codes)),
        all_keys_(splat((raised_codes[0] & 0xff) == kCodeOffset ? 0 : kUnknown)) {}

  MOEHUB_INLINE Key key_for(Nibbles nibbles) {
    constexpr int16_t kNo = kUnknown;
    // By a factor's low five bits. Fractions come later, and count as 0 here.
    constexpr Halves kKeys{0, 0x0f0f, 0x1f1f, kNo, 0x2f2f, kNo, kNo, kNo, 0x3f3f, kNo, kNo, kNo, kNo, kNo, kNo, kNo,
                           0, kNo,    kNo,    kNo, kNo,    kNo, kNo, kNo, kNo,    kNo, kNo, kNo, kNo, kNo, kNo, kNo};
    const __m512i factors = _mm512_min_epi16(raw(whole(nibbles.factors())), _mm512_set1_epi16(kLargestWholeFactor + 1));
    const Key key = vec(_mm512_permutexvar_epi16(factors, raw(whole(kKeys))));
    all_keys_ |= key;
    return key;
  }
  MOEHUB_INLINE bool knew_all_factors() const {
    return _mm512_test_epi16_mask(raw(all_keys_), _mm512_set1_epi16(kUnknown)) == 0;
  }

  MOEHUB_INLINE Vec operator()(Vec nibbles, const Key& key) const {
    // As assembly, so that the compiler uses VBMI nowhere else.
    asm("vpternlogd $0xa8, %1, %2, %0; vpermb %3, %0, %0" : "+&v"(nibbles) : "m"(key), "v"(splat(0x30303030)), "v"(table_));
    return nibbles;
  }

 private:
  static constexpr int16_t kUnknown = 0x40;

  Vec table_;
  Vec all_keys_;
};

class LookUpMultiplier : public QuadMultiplier {
 public:
  using QuadMultiplier::QuadMultiplier;

  MOEHUB_INLINE void multiply_codes(const BlockRun& run, const Vec& table, const RowGroup& group, PanelSums* sums) {
    looks_up_ = looks_up_ && multiply_if_decodable(LookUpDecoder(table), run, group, sums);
    if (!looks_up_) QuadMultiplier::multiply_codes(run, table, group, sums);
  }

 private:
  bool looks_up_ = __builtin_cpu_supports("avx512vbmi");
};
