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

// `values_at(i)` gives the lanes from index i of the block.
template <uint32_t Length>
MOEHUB_INLINE BlockScale quantize_block(const auto& values_at, void* out) {
  Vec values[Length / kLanes];
  Vec largest{};
  MOEHUB_UNROLL for (size_t v = 0; v < Length / kLanes; ++v) {
    values[v] = values_at(v * kLanes);
    largest = max(largest, abs(values[v]));
  }
  const int exponent = excess_bits(max_across(largest)[0], 7);
  Vec sum{};
  MOEHUB_UNROLL for (size_t v = 0; v < Length / kLanes; ++v) {
    const Vec quantized = min(round_shift(values[v], exponent), splat(127));
    store_int8(quantized, static_cast<int8_t*>(out) + v * kLanes);
    sum += quantized;
  }
  return {exponent, -kUnsignedOffset * sum_across(sum)};
}

MOEHUB_INLINE void quantize_row(uint32_t count, QuantizedRow out, const auto& values_at) {
  for (size_t block = 0, start = 0; start < count; ++block, start += kBlockSize) {
    with_length(count - start, [&](auto length) {
      const BlockScale scale =
          quantize_block<length>([&](size_t i) { return values_at(start + i); }, out.values + start);
      out.blocks[block] = scale;
      out.values[count + block] = scale.exponent;
    });
  }
}

__attribute__((flatten)) void quantize(const int32_t* values, uint32_t count, QuantizedRow out) {
  quantize_row(count, out, [&](size_t i) { return load(values + i); });
}

__attribute__((flatten)) void normalize(const int32_t* residual, const int16_t* gains, uint32_t count,
                                        QuantizedRow out) {
  Wide squares{};
  for (size_t i = 0; i < count; i += kLanes) {
    const Vec values = load(residual + i);
    squares += square_even(values) + square_even(exchange<1>(values));
  }
  uint64_t total = 0;
  for (size_t lane = 0; lane < kLanes / 2; ++lane) total += squares[lane];
  const InverseRms inverse = inverse_rms(total, count);
  quantize_row(count, out, [&](size_t i) {
    const Vec unit = (load(residual + i) >> inverse.before) * inverse.factor >> inverse.after;
    return round_shift(unit * load_int16(gains + i), kGainBits);
  });
}

__attribute__((flatten)) void swiglu(const int32_t* gate_up, uint32_t width, QuantizedRow out) {
  quantize_row(width, out, [&](size_t i) {
    const Vec gate = load(gate_up + i);
    const Vec reach = min(abs(gate), splat(8191));
    const Vec upper = lookup(kSigmoid, reach >> 9) + (lookup(kSigmoidRise, reach >> 9) * (reach & 511) >> 9);
    const Vec sigmoid = gate < 0 ? (1 << kWeightBits) - upper : upper;
    return round_shift(round_shift(gate * sigmoid, kWeightBits) * load(gate_up + width + i), kValueBits);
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
