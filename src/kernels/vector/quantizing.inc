// Mixing and quantizing blocks.

template <int Distance = 1>
MOEHUB_INLINE Vec mix_lanes(Vec v) {
  // Those whose numbers have the bit Distance.
  constexpr uint32_t kUpperLanes = UINT32_MAX / ((1U << Distance) + 1) << Distance;
  if constexpr (Distance < int{kLanes})
    return mix_lanes<2 * Distance>(exchange<Distance>(v) + negate_lanes(v, kUpperLanes));
  return v;
}

template <size_t Vectors>
MOEHUB_INLINE void mix_vectors(Vec (&block)[Vectors]) {
  MOEHUB_UNROLL for (size_t distance = 1; distance < Vectors; distance *= 2) {
    MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
      if ((v & distance) != 0) continue;
      const Vec difference = block[v] - block[v + distance];
      block[v] += block[v + distance];
      block[v + distance] = difference;
    }
  }
}

// The Hadamard transform.
template <size_t Vectors>
MOEHUB_INLINE void mix(Vec (&block)[Vectors]) {
  MOEHUB_UNROLL for (Vec& v : block) v = mix_lanes(v);
  mix_vectors(block);
}

// Lane i of the result is that of blocks[i].
template <size_t Count, size_t Vectors>
MOEHUB_INLINE Vec largest_magnitudes(const Vec (&blocks)[Count][Vectors]) {
  Vec largest[Count];
  MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
    largest[row] = abs(blocks[row][0]);
    MOEHUB_UNROLL for (size_t v = 1; v < Vectors; ++v) largest[row] = max(largest[row], abs(blocks[row][v]));
  }
  return across_each<Larger>(largest);
}

// Scales each block down to 8 bits, but for a narrow 128 that packing makes 127. Returns their exponents.
template <size_t Count, size_t Vectors>
MOEHUB_INLINE Vec shrink_to_fit(Vec (&blocks)[Count][Vectors]) {
  const Vec magnitudes = largest_magnitudes(blocks);
  Vec exponents = kWide ? Vec{} : bit_widths(magnitudes >> 7);
  MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
    if constexpr (kWide) {
      const int exponent = block_exponent(kArithmetic, magnitudes[row]);
      const int octaves = exponent >> 3;
      exponents = (lane_numbers() & int{Count - 1}) == static_cast<int>(row) ? splat(exponent) : exponents;
      MOEHUB_UNROLL for (Vec& v : blocks[row]) {
        const Vec scaled = (v << std::max(7 - octaves, 0)) >> std::max(octaves - 7, 0);
        v = clamp(round_shift(scaled * kExp2Coarse[2 * (exponent & 7)], 22), -127, 127);
      }
    } else {
      const Vec half = lane_of_each_four(1 << exponents >> 1, row);
      MOEHUB_UNROLL for (Vec& v : blocks[row]) v = (v + half) >> lane_of_each_four(exponents, row);
    }
  }
  return exponents;
}

// Lane i of each is that of block i modulo their number.
struct BlockScales {
  Vec exponents;
  Vec corrections;
};

// One block of each of Count rows. `values_at(row, i)` gives the lanes from index i of the block. If
// Adjacent, so are the rows that `out_at(row)` points to.
template <uint32_t Length, uint32_t Count, bool Mix, bool Adjacent>
MOEHUB_INLINE BlockScales quantize_blocks(const auto& values_at, const auto& out_at) {
  constexpr size_t kVectors = Length / kLanes;
  Vec values[Count][kVectors];
  MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) values[row][v] = values_at(row, v * kLanes);
  }
  Vec cuts{};
  if constexpr (Mix) {
    cuts = bit_widths(largest_magnitudes(values) >> kMixedBits);
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
      MOEHUB_UNROLL for (Vec& v : values[row]) v >>= lane_of_each_four(cuts, row);
      mix(values[row]);
    }
  }
  const Vec exponents = shrink_to_fit(values) + 8 * cuts;
  // Four vectors make one of bytes, and short blocks may share it.
  constexpr size_t kRows = Adjacent && 4 % kVectors == 0 ? std::min<size_t>(4 / kVectors, Count) : 1;
  Vec sums[Count] = {};
  MOEHUB_UNROLL for (size_t row = 0; row < Count; row += kRows) {
    MOEHUB_UNROLL for (size_t first = 0; first < kVectors; first += 4) {
      const size_t count = std::min<size_t>(4, kRows * kVectors - first);
      Vec some[4] = {};
      MOEHUB_UNROLL for (size_t v = 0; v < count; ++v) some[v] =
          values[row + v / kVectors][first + v % kVectors];
      const Vec bytes = pack_bytes(some);
      std::memcpy(out_at(row) + first * kLanes, &bytes, count * kLanes);
      MOEHUB_UNROLL for (size_t r = 0; r < kRows; ++r) {
        const Vec own = kRows == 1 ? splat(-1) : lane_numbers() / int{Length / 4} == static_cast<int>(r);
        sums[row + r] = dot_quads(sums[row + r], unsigned_quads(own & 0x01010101), signed_quads(bytes));
      }
    }
  }
  return {exponents, across_each<Sum>(sums) * -kUnsignedOffset};
}

// Into `out`, one block after another.
template <uint32_t Length, uint32_t Count>
MOEHUB_INLINE BlockScales quantize_together(const auto& values_at, int8_t* out) {
  return quantize_blocks<Length, Count, kWide, true>(values_at,
                                                     [&](size_t row) { return out + row * Length; });
}
