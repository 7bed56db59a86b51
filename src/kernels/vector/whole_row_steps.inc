// Version 4's kernels that work along one row.

MOEHUB_INLINE void load_block(const int32_t* from, Block& block) {
  MOEHUB_UNROLL for (size_t v = 0; v < std::size(block); ++v) block[v] = load(from + v * kLanes);
}

void compact(const int32_t* residual, uint32_t count, uint8_t* hidden) {
  for (size_t start = 0; start < count; start += kBlockSize) {
    Block block;
    load_block(residual + start, block);
    hidden[2 * size_t{count} + start / kBlockSize] = shrink_to_halves(block)[0];
    MOEHUB_UNROLL for (size_t v = 0; v < std::size(block); ++v)
        store_int16(block[v], hidden + 2 * (start + v * kLanes));
  }
}

void expand(const uint8_t* hidden, uint32_t count, int32_t* residual) {
  for (size_t start = 0; start < count; start += kBlockSize) {
    const int exponent =
        std::min<int>(hidden[2 * size_t{count} + start / kBlockSize], kRanges.hidden_exponent_limit);
    MOEHUB_UNROLL for (size_t i = 0; i < kBlockSize; i += kLanes)
        store(load_int16(hidden + 2 * (start + i)) << exponent, residual + start + i);
  }
}

void quantize_attended(RowsView values, uint32_t width, const QuantizedRow* out) {
  int32_t* const room = thread_row(width);
  for (size_t row = 0; row < values.count; ++row) quantize_row(values[row], width, room, out[row]);
}

// `out` may be `values`.
void normalize_row(const int32_t* values, uint32_t width, Norm norm, int32_t* out) {
  using Unsigned = uint64_t __attribute__((vector_size(sizeof(Vec))));
  const int cut = excess_bits(peak_of(values, width), whole_row::kNormBits);
  Wide squares{};
  for (size_t i = 0; i < width; i += kLanes) {
    const Vec some = load(values + i) >> cut;
    squares += multiply_even(some, some) + multiply_even(exchange<1>(some), exchange<1>(some));
  }
  const InverseRms inverse = whole_row::inverse_rms(sum_across_wide(squares)[0] / width, norm.epsilon, cut);
  // Only the low half of the quotient is used, so the shift need not keep the sign.
  const auto even_lanes = [&](Vec some, Vec gains) __attribute__((always_inline)) {
    const auto scaled = reinterpret_cast<Unsigned>(multiply_even(some, splat(inverse.factor)));
    return multiply_even(reinterpret_cast<Vec>(scaled >> inverse.after), gains);
  };
  for (size_t i = 0; i < width; i += kLanes) {
    const Vec some = load(values + i) >> cut;
    const Vec gains = load(norm.gains + i);
    store(join_saturated(even_lanes(some, gains), even_lanes(exchange<1>(some), exchange<1>(gains)),
                         whole_row::kNormBits - 1),
          out + i);
  }
}

void normalize(RowsView residuals, Norm norm, uint32_t width, const QuantizedRow* out) {
  int32_t* const room = thread_row(width);
  for (size_t row = 0; row < residuals.count; ++row) {
    normalize_row(residuals[row], width, norm, room);
    quantize_row(room, width, room, out[row]);
  }
}

void normalize_heads(int32_t* values, uint32_t heads, uint32_t head_size, Norm norm) {
  for (uint32_t head = 0; head < heads; ++head, values += head_size)
    normalize_row(values, head_size, norm, values);
}

void make_cache_row(const int32_t* key, const int32_t* value, const Rotation& rotation, HeadShape shape,
                    uint8_t* row) {
  with_head_size(shape.size, [&](auto size) {
    Vec quantized[size / kLanes];
    const auto write_bytes = [&](int added, int shift, uint8_t* to) __attribute__((always_inline)) {
      for (size_t first = 0; first < size / kLanes; first += 4) {
        Vec bytes[4];
        MOEHUB_UNROLL for (size_t v = 0; v < 4; ++v) bytes[v] = (quantized[first + v] + added) << shift >> 24;
        store_bytes(pack_bytes(bytes), to + first * kLanes);
      }
    };
    row[2 * size] = quantize_head<size>(key, &rotation, shape.key_limit(), quantized).number();
    write_bytes(0, 24, row);
    if (shape.has_high_keys()) write_bytes(128, 16, row + 2 * size + 2);
    row[2 * size + 1] = quantize_head<size>(value, nullptr, whole_row::kByteLimit, quantized).number();
    write_bytes(0, 24, row + size);
  });
}

void fold_chunks(const Attention& attention) {
  with_head_size(attention.cache.shape.size, [&](auto size) {
    for (size_t head = 0; head < attention.heads; ++head) {
      Fold<size> fold;
      fold.begin(attention.sinks[head]);
      for (size_t chunk = 0; chunk < attention.chunks(); ++chunk) {
        const ChunkSums& own = attention.unfolded[chunk * attention.heads + head];
        fold.add(own, own.sums);
      }
      fold.write(attention.out + head * size);
    }
  });
}

void route(RowsView logits, const Router& router, Choice* choices) {
  if (router.preferences == nullptr) return wide_arithmetic::route(logits, router, choices);
  // A division an expert is a thousandth of such a model's layer.
  for (size_t row = 0; row < logits.count; ++row, choices += router.wanted) {
    std::ranges::copy(plain::route({logits[row], router.experts}, router.wanted,
                                   {router.preferences, router.experts}, router.groups),
                      choices);
  }
}
