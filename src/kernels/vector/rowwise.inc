// Kernels that work along one row: the compact form, norms, quantizing, SwiGLU and combining.

void compact(const int32_t* residual, uint32_t count, uint8_t* hidden) {
  Vec largest{};
  for (size_t i = 0; i < count; i += kLanes) largest = max(largest, abs(load(residual + i)));
  const int exponent = excess_bits(std::min(max_across(largest)[0], kResidualLimit), 15);
  for (size_t i = 0; i < count; i += kLanes)
    store_int16(round_shift(load(residual + i), exponent), hidden + 2 * i);
  hidden[2 * count] = exponent;
  hidden[2 * count + 1] = 0;
}

void expand(const uint8_t* hidden, uint32_t count, int32_t* residual) {
  const int exponent = std::min<int>(hidden[2 * count], kHiddenExponentLimit);
  for (size_t i = 0; i < count; i += kLanes) store(load_int16(hidden + 2 * i) << exponent, residual + i);
}

// One block of each of Count rows. `values_at(row, i)` gives the lanes from index i of the block.
template <uint32_t Length, uint32_t Count>
MOEHUB_INLINE std::array<BlockScale, Count> quantize_blocks(const auto& values_at, const auto& out_at) {
  Vec values[Count][Length / kLanes];
  Vec largest[Count] = {};
  MOEHUB_UNROLL for (size_t v = 0; v < Length / kLanes; ++v) {
    MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
      values[row][v] = values_at(row, v * kLanes);
      largest[row] = max(largest[row], abs(values[row][v]));
    }
  }
  const Vec magnitudes = across_each<Larger>(largest);
  std::array<BlockScale, Count> scales;
  Vec sums[Count] = {};
  MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
    scales[row].exponent = excess_bits(magnitudes[row], 7);
    int8_t* out = out_at(row);
    MOEHUB_UNROLL for (size_t v = 0; v < Length / kLanes; ++v) {
      const Vec quantized = min(round_shift(values[row][v], scales[row].exponent), splat(127));
      store_int8(quantized, out + v * kLanes);
      sums[row] += quantized;
    }
  }
  const Vec corrections = across_each<Sum>(sums) * -kUnsignedOffset;
  MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) scales[row].correction = corrections[row];
  return scales;
}

template <uint32_t Count>
MOEHUB_INLINE void quantize_rows(uint32_t width, const QuantizedRow* out, const auto& values_at) {
  for (size_t block = 0, start = 0; start < width; ++block, start += kBlockSize) {
    with_length(width - start, [&](auto length) {
      const auto scales =
          quantize_blocks<length, Count>([&](size_t row, size_t i) { return values_at(row, start + i); },
                                         [&](size_t row) { return out[row].values + start; });
      MOEHUB_UNROLL for (size_t row = 0; row < Count; ++row) {
        out[row].blocks[block] = scales[row];
        out[row].values[width + block] = scales[row].exponent;
      }
    });
  }
}

__attribute__((flatten)) void quantize(RowsView values, uint32_t width, const QuantizedRow* out) {
  in_fours(values.count, [&](size_t first, auto count) {
    quantize_rows<count>(width, out + first,
                         [&](size_t row, size_t i) { return load(values[first + row] + i); });
  });
}

MOEHUB_INLINE uint64_t sum_of_squares(const int32_t* values, uint32_t width) {
  Wide squares{};
  for (size_t i = 0; i < width; i += kLanes) {
    const Vec some = load(values + i);
    squares += square_even(some) + square_even(exchange<1>(some));
  }
  uint64_t total = 0;
  for (size_t lane = 0; lane < kLanes / 2; ++lane) total += squares[lane];
  return total;
}

__attribute__((flatten)) void normalize(RowsView residuals, const int16_t* gains, uint32_t width,
                                        const QuantizedRow* out) {
  in_fours(residuals.count, [&](size_t first, auto count) {
    InverseRms inverses[count];
    MOEHUB_UNROLL for (size_t row = 0; row < count.value; ++row) {
      inverses[row] = inverse_rms(sum_of_squares(residuals[first + row], width), width);
    }
    quantize_rows<count>(width, out + first, [&](size_t row, size_t i) {
      const InverseRms& inverse = inverses[row];
      const Vec unit = (load(residuals[first + row] + i) >> inverse.before) * inverse.factor >> inverse.after;
      return round_shift(unit * load_int16(gains + i), kGainBits);
    });
  });
}

__attribute__((flatten)) void swiglu(RowsView gate_up, uint32_t width, const QuantizedRow* out) {
  in_fours(gate_up.count, [&](size_t first, auto count) {
    quantize_rows<count>(width, out + first, [&](size_t row, size_t i) {
      const int32_t* gates = gate_up[first + row] + i;
      const Vec gate = load(gates);
      const Vec reach = min(abs(gate), splat(8191));
      const Vec upper =
          lookup(kSigmoid, reach >> 9) + (lookup(kSigmoidRise, reach >> 9) * (reach & 511) >> 9);
      const Vec sigmoid = gate < 0 ? (1 << kWeightBits) - upper : upper;
      return round_shift(round_shift(gate * sigmoid, kWeightBits) * load(gates + width), kValueBits);
    });
  });
}

void restore_scales(uint32_t count, QuantizedRow row) {
  for (uint32_t block = 0, start = 0; start < count; ++block, start += kBlockSize) {
    Vec sum{};
    for (size_t i = start; i < std::min(count, start + kBlockSize); i += kLanes)
      sum += load_int8(row.values + i);
    const auto exponent = static_cast<uint8_t>(row.values[count + block]);
    row.blocks[block] = {std::min<int>(exponent, kBlockExponentLimit), -kUnsignedOffset * sum_across(sum)};
  }
}

void add_weighted(const int32_t* values, int32_t weight, uint32_t count, int32_t* total) {
  for (size_t i = 0; i < count; i += kLanes) {
    store(load(total + i) + round_shift(load(values + i) * weight, kWeightBits), total + i);
  }
}

void store_weighted(const int32_t* values, int32_t weight, uint32_t count, uint8_t* partial) {
  for (size_t i = 0; i < count; i += kLanes)
    store_int16(round_shift(load(values + i) * weight, kWeightBits), partial + 2 * i);
}

void store_partial(const int32_t* total, uint32_t count, uint8_t* partial) {
  for (size_t i = 0; i < count; i += kLanes) store_int16(load(total + i), partial + 2 * i);
}

void add_partial(const uint8_t* partial, uint32_t count, int32_t* total) {
  for (size_t i = 0; i < count; i += kLanes) store(load(total + i) + load_int16(partial + 2 * i), total + i);
}
