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

template <uint32_t Count, bool Mix = kWide>
MOEHUB_INLINE void quantize_rows(uint32_t width, const QuantizedRow* out, const auto& values_at) {
  for (size_t block = 0, start = 0; start < width; ++block, start += kBlockSize) {
    with_length(width - start, [&](auto length) {
      QuantizedRow rows[Count];
      std::copy_n(out, Count, rows);
      const BlockScales scales = quantize_blocks<length, Count, Mix, false>(
          [&](size_t row, size_t i) { return values_at(row, start + i); },
          [&](size_t row) { return rows[row].values + start; });
      MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
        rows[row].blocks[block] = {scales.exponents[row], scales.corrections[row]};
        rows[row].values[width + block] = scales.exponents[row];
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

MOEHUB_INLINE InverseRms inverse_rms_of(const int32_t* values, auto width, uint32_t epsilon) {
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
  std::conditional_t<kWide, __uint128_t, uint64_t> total = sum_across_wide(lower)[0];
  if constexpr (kWide) total += static_cast<__uint128_t>(sum_across_wide(upper)[0]) << 32;
  return inverse_rms(total / width, epsilon, kRanges.value_bits);
}

MOEHUB_INLINE Vec normalized(const int32_t* values, const InverseRms& inverse, const int32_t* gains) {
  return times((load(values) >> inverse.before) * inverse.factor >> inverse.after, load(gains),
               kRanges.gain_bits);
}

__attribute__((flatten)) void normalize(RowsView residuals, Norm norm, uint32_t width,
                                        const QuantizedRow* out) {
  with_width(width, [&](auto length) {
    in_fours(residuals.count, [&](size_t first, auto count) {
      InverseRms inverses[count];
      MOEHUB_UNROLL for (size_t row = 0; row < count.value; ++row) {
        inverses[row] = inverse_rms_of(residuals[first + row], length, norm.epsilon);
      }
      quantize_rows<count>(length, out + first, [&](size_t row, size_t i) {
        return normalized(residuals[first + row] + i, inverses[row], norm.gains + i);
      });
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

MOEHUB_INLINE Vec gated(Vec gate, Vec up) {
  gate = times(gate, sigmoid(gate), kWeightBits);
  if constexpr (!kWide) return round_shift(gate * up, kRanges.value_bits);
  return join_saturated(multiply_even(gate, up), multiply_even(exchange<1>(gate), exchange<1>(up)),
                        kRanges.value_bits);
}

// SwiGLU of some gates, whose ups are `width` further on.
MOEHUB_INLINE Vec gated(const int32_t* gates, uint32_t width) { return gated(load(gates), load(gates + width)); }

MOEHUB_INLINE void gate_rows(RowsView gate_up, uint32_t width, uint32_t run, int32_t* out, size_t out_stride,
                             const auto& gate) {
  for (size_t row = 0; row < gate_up.count; ++row, out += out_stride) {
    for (uint32_t i = 0; i < width; i += kLanes) {
      const int32_t* const gates = gate_up[row] + i + (i & -run);
      store(gate(load(gates), load(gates + run)), out + i);
    }
  }
}

void swiglu(RowsView gate_up, uint32_t width, uint32_t run, const Gating& /*gating*/, int32_t* out, size_t out_stride) {
  gate_rows(gate_up, width, run, out, out_stride, [&](Vec gate, Vec up) __attribute__((always_inline)) { return gated(gate, up); });
}

// Version 4's.
[[maybe_unused]] void swiglu_within_limits(RowsView gate_up, uint32_t width, uint32_t run, const Gating& gating, int32_t* out,
                          size_t out_stride) {
  gate_rows(gate_up, width, run, out, out_stride, [gating](Vec gate, Vec up) __attribute__((always_inline)) {
    return gated(min(gate, splat(gating.gate_limit)), clamp(up, -gating.up_limit, gating.up_limit) + gating.up_offset);
  });
}

__attribute__((flatten)) void quantize_gated(RowsView values, uint32_t width, const QuantizedRow* out) {
  in_fours(values.count, [&](size_t first, auto count) {
    quantize_rows<count>(width, out + first, [&](size_t row, size_t i) { return load(values[first + row] + i); });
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
