// Kernels that work along one row: the compact form, norms, quantizing, SwiGLU and combining.

void compact(const int32_t* residual, uint32_t count, uint8_t* hidden) {
  Vec largest{};
  for (size_t i = 0; i < count; i += kLanes) largest = max(largest, abs(load(residual + i)));
  const int exponent = excess_bits(std::min(max_across(largest)[0], kRanges.residual_limit()), 15);
  for (size_t i = 0; i < count; i += kLanes)
    store_int16(round_shift(load(residual + i), exponent), hidden + 2 * i);
  hidden[2 * count] = exponent;
  hidden[2 * count + 1] = 0;
}

void expand(const uint8_t* hidden, uint32_t count, int32_t* residual) {
  const int exponent = std::min<int>(hidden[2 * count], kRanges.hidden_exponent_limit);
  for (size_t i = 0; i < count; i += kLanes) store(load_int16(hidden + 2 * i) << exponent, residual + i);
}

template <int Distance = 1>
MOEHUB_INLINE Vec mix_lanes(Vec v) {
  if constexpr (Distance < int{kLanes})
    return mix_lanes<2 * Distance>(exchange<Distance>(v) + ((lane_numbers() & Distance) != 0 ? -v : v));
  return v;
}

// The Hadamard transform.
template <size_t Vectors>
MOEHUB_INLINE void mix(Vec (&block)[Vectors]) {
  MOEHUB_UNROLL for (Vec& v : block) v = mix_lanes(v);
  MOEHUB_UNROLL for (size_t distance = 1; distance < Vectors; distance *= 2) {
    MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
      if ((v & distance) != 0) continue;
      const Vec difference = block[v] - block[v + distance];
      block[v] += block[v + distance];
      block[v + distance] = difference;
    }
  }
}

// Lane i of the result is that of blocks[i].
template <size_t Count, size_t Vectors>
MOEHUB_INLINE Vec largest_magnitudes(const Vec (&blocks)[Count][Vectors]) {
  Vec largest[Count] = {};
  MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) largest[row] =
        max(largest[row], abs(blocks[row][v]));
  }
  return across_each<Larger>(largest);
}

// The wide arithmetic's.
MOEHUB_INLINE Vec shrink(Vec v, int exponent) {
  const int octaves = exponent >> 3;
  const Vec scaled = (v << std::max(7 - octaves, 0)) >> std::max(octaves - 7, 0);
  return clamp(round_shift(scaled * kExp2Coarse[2 * (exponent & 7)], 22), -127, 127);
}

// One block of each of Count rows. `values_at(row, i)` gives the lanes from index i of the block.
template <uint32_t Length, uint32_t Count, bool Mix = kWide>
MOEHUB_INLINE std::array<BlockScale, Count> quantize_blocks(const auto& values_at, const auto& out_at) {
  Vec values[Count][Length / kLanes];
  MOEHUB_UNROLL for (size_t v = 0; v < Length / kLanes; ++v) {
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) values[row][v] = values_at(row, v * kLanes);
  }
  Vec magnitudes = largest_magnitudes(values);
  int cuts[Count] = {};
  if constexpr (Mix) {
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
      cuts[row] = excess_bits(magnitudes[row], kMixedBits);
      MOEHUB_UNROLL for (Vec& v : values[row]) v >>= cuts[row];
      mix(values[row]);
    }
    magnitudes = largest_magnitudes(values);
  }
  std::array<BlockScale, Count> scales;
  const Vec octaves = bit_widths(magnitudes >> 7);
  Vec sums[Count] = {};
  MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
    const int exponent = kWide ? block_exponent(kArithmetic, magnitudes[row]) : octaves[row];
    scales[row].exponent = exponent + 8 * cuts[row];
    const Vec shift = lane_of_each_four(octaves, row);
    int8_t* out = out_at(row);
    MOEHUB_UNROLL for (size_t first = 0; first < Length / kLanes; first += 4) {
      const size_t count = std::min<size_t>(4, Length / kLanes - first);
      Vec some[4] = {};
      MOEHUB_UNROLL for (size_t v = 0; v < count; ++v) {
        const Vec value = values[row][first + v];
        some[v] = kWide ? shrink(value, exponent) : (value + (1 << shift >> 1)) >> shift;
      }
      const Vec bytes = pack_bytes(some);
      std::memcpy(out + first * kLanes, &bytes, count * kLanes);
      sums[row] = dot_quads(sums[row], unsigned_quads(splat(0x01010101)), signed_quads(bytes));
    }
  }
  const Vec corrections = across_each<Sum>(sums) * -kUnsignedOffset;
  MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) scales[row].correction = corrections[row];
  return scales;
}

template <uint32_t Count, bool Mix = kWide>
MOEHUB_INLINE void quantize_rows(uint32_t width, const QuantizedRow* out, const auto& values_at) {
  for (size_t block = 0, start = 0; start < width; ++block, start += kBlockSize) {
    with_length(width - start, [&](auto length) {
      const auto scales =
          quantize_blocks<length, Count, Mix>([&](size_t row, size_t i) { return values_at(row, start + i); },
                                              [&](size_t row) { return out[row].values + start; });
      MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
        out[row].blocks[block] = scales[row];
        out[row].values[width + block] = scales[row].exponent;
      }
    });
  }
}

__attribute__((flatten)) void quantize_attended(RowsView values, uint32_t width, const QuantizedRow* out) {
  in_fours(values.count, [&](size_t first, auto count) {
    quantize_rows<count, false>(width, out + first,
                                [&](size_t row, size_t i) { return load(values[first + row] + i); });
  });
}

MOEHUB_INLINE InverseRms inverse_rms_of(const int32_t* values, uint32_t width, uint32_t epsilon) {
  // A wide row's sum passes 64 bits, so its upper part is kept apart.
  Wide lower{};
  Wide upper{};
  for (size_t i = 0; i < width; i += kLanes) {
    const Vec some = load(values + i);
    const Vec others = exchange<1>(some);
    const Wide squares = multiply_even(some, some) + multiply_even(others, others);
    lower += kWide ? squares & UINT32_MAX : squares;
    if (kWide) upper += squares >> 32;
  }
  std::conditional_t<kWide, __uint128_t, uint64_t> total = 0;
  for (size_t lane = 0; lane < kLanes / 2; ++lane)
    total += (static_cast<decltype(total)>(upper[lane]) << 32) + lower[lane];
  return inverse_rms(total / width, epsilon, kRanges.value_bits);
}

MOEHUB_INLINE Vec normalized(const int32_t* values, const InverseRms& inverse, const int16_t* gains) {
  return times((load(values) >> inverse.before) * inverse.factor >> inverse.after, load_int16(gains),
               kRanges.gain_bits);
}

__attribute__((flatten)) void normalize(RowsView residuals, Norm norm, uint32_t width,
                                        const QuantizedRow* out) {
  in_fours(residuals.count, [&](size_t first, auto count) {
    InverseRms inverses[count];
    MOEHUB_UNROLL for (size_t row = 0; row < count.value; ++row) {
      inverses[row] = inverse_rms_of(residuals[first + row], width, norm.epsilon);
    }
    quantize_rows<count>(width, out + first, [&](size_t row, size_t i) {
      return normalized(residuals[first + row] + i, inverses[row], norm.gains + i);
    });
  });
}

void normalize_heads(int32_t* values, uint32_t heads, uint32_t head_size, Norm norm) {
  for (uint32_t head = 0; head < heads; ++head, values += head_size) {
    const InverseRms inverse = inverse_rms_of(values, head_size, norm.epsilon);
    for (size_t i = 0; i < head_size; i += kLanes)
      store(normalized(values + i, inverse, norm.gains + i), values + i);
  }
}

MOEHUB_INLINE Vec sigmoid(Vec gate) {
  constexpr int kBits = kRanges.value_bits - 1;  // of the table's steps
  const Vec reach = min(abs(gate), splat((16 << kBits) - 1));
  const Vec step = reach >> kBits;
  const Vec part = reach & ((1 << kBits) - 1);
  Vec rise = lookup(kSigmoidRise, step);
  if (kWide) rise += lookup(kSigmoidBend, step) * ((1 << kBits) - part) >> (kBits - 2);
  Vec upper = lookup(kSigmoid, step) + (rise * part >> kBits);
  if (kWide) upper = reach < abs(gate) ? splat(1 << kWeightBits) : upper;
  return gate < 0 ? (1 << kWeightBits) - upper : upper;
}

// SwiGLU of some gates, whose ups are `width` further on.
MOEHUB_INLINE Vec gated(const int32_t* gates, uint32_t width) {
  const Vec gate = times(load(gates), sigmoid(load(gates)), kWeightBits);
  const Vec up = load(gates + width);
  if constexpr (!kWide) return round_shift(gate * up, kRanges.value_bits);
  return join_saturated(multiply_even(gate, up), multiply_even(exchange<1>(gate), exchange<1>(up)),
                        kRanges.value_bits);
}

__attribute__((flatten)) void swiglu(RowsView gate_up, uint32_t width, const QuantizedRow* out) {
  in_fours(gate_up.count, [&](size_t first, auto count) {
    quantize_rows<count>(width, out + first,
                         [&](size_t row, size_t i) { return gated(gate_up[first + row] + i, width); });
  });
}

void restore_scales(uint32_t count, QuantizedRow row) {
  for (uint32_t block = 0, start = 0; start < count; ++block, start += kBlockSize) {
    Vec sum{};
    for (size_t i = start; i < std::min(count, start + kBlockSize); i += kLanes)
      sum += load_int8(row.values + i);
    const auto exponent = static_cast<uint8_t>(row.values[count + block]);
    row.blocks[block] = {std::min<int>(exponent, kRanges.block_exponent_limit),
                         -kUnsignedOffset * sum_across(sum)};
  }
}

void add_weighted(const int32_t* values, int32_t weight, uint32_t count, int32_t* total) {
  for (size_t i = 0; i < count; i += kLanes)
    store(load(total + i) + times(load(values + i), splat(weight), kWeightBits), total + i);
}

MOEHUB_INLINE void store_in_partial(Vec v, uint8_t* partial, size_t i) {
  if constexpr (!kWide) return store_int16(v, partial + 2 * i);
  std::memcpy(partial + 4 * i, &v, sizeof v);
}

void store_weighted(const int32_t* values, int32_t weight, uint32_t count, uint8_t* partial) {
  for (size_t i = 0; i < count; i += kLanes)
    store_in_partial(times(load(values + i), splat(weight), kWeightBits), partial, i);
}

void store_partial(const int32_t* total, uint32_t count, uint8_t* partial) {
  for (size_t i = 0; i < count; i += kLanes) store_in_partial(load(total + i), partial, i);
}

void add_partial(const uint8_t* partial, uint32_t count, int32_t* total) {
  for (size_t i = 0; i < count; i += kLanes)
    store(load(total + i) + (kWide ? load(partial + 4 * i) : load_int16(partial + 2 * i)), total + i);
}
