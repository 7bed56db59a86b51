// Version 4's attention, but for its products.

// Rotates it first, unless `rotation` is null.
template <uint32_t Size>
__attribute__((noinline)) Step quantize_head(const int32_t* head, const Rotation* rotation, int32_t limit,
                                             Vec (&quantized)[Size / kLanes]) {
  alignas(kCacheLine) int32_t mixed[Size];
  MOEHUB_UNROLL for (size_t i = 0; i < Size; i += kLanes)
      store(rotation ? rotate(head, *rotation, i) : load(head + i), mixed + i);
  const int cut = mix_row(mixed, Size, mixed);
  const Step step = Step::to_reach(peak_of(mixed, Size), limit);
  const Divider divide(step);
  MOEHUB_UNROLL for (size_t i = 0; i < Size; i += kLanes) quantized[i / kLanes] = divide(load(mixed + i));
  return {step.mantissa, step.exponent + cut};
}

// One query's chunks so far.
template <uint32_t Size>
class Fold {
 public:
  MOEHUB_INLINE void begin(int32_t sink) {
    MOEHUB_UNROLL for (WideSums& sum : sums_) sum = WideSums();
    total_ = whole_row::power(sink);
    top_ = sink >> 8;
    high_ = kMaskedScore;
  }

  MOEHUB_INLINE void add(const ChunkTotal& chunk, const void* sums) {
    const int32_t top = std::max(top_, chunk.top);
    total_ = moehub::round_shift(total_, std::min(top - top_, 62)) +
             moehub::round_shift(int64_t{chunk.total}, std::min(top - chunk.top, 62));
    top_ = top;
    if (chunk.high > high_) {
      const int shift = std::min(chunk.high - std::exchange(high_, chunk.high), 62);
      const int64_t half = int64_t{1} << (shift - 1);
      for (WideSums& sum : sums_) sum = {(sum.even + half) >> shift, (sum.odd + half) >> shift};
    }
    const int shift = std::min(high_ - chunk.high, 31);
    const int32_t half = uint32_t{1} << shift >> 1;
    MOEHUB_UNROLL for (size_t v = 0; v < Size / kLanes; ++v) sums_[v] =
        sums_[v].plus((load(static_cast<const int32_t*>(sums) + v * kLanes) + half) >> shift);
  }

  MOEHUB_INLINE void write(int32_t* out) const {
    const Rescaling rescaling = whole_row::attention_rescaling(total_, top_, high_);
    for (size_t v = 0; v < Size / kLanes; ++v) store(sums_[v].scaled(rescaling), out + v * kLanes);
  }

 private:
  WideSums sums_[Size / kLanes];
  int64_t total_;
  int32_t top_;
  int32_t high_;
};

// One query's softmax. Each chunk is weighed against its own best scores.
template <uint32_t Size, bool HasHighKeys>
class ChunkSoftmax {
 public:
  static constexpr bool kNeedsAllScores = false;
  static constexpr HeadShape kShape = HeadShape::of(Arithmetic::kWholeRow, Size, HasHighKeys ? 12 : 8);

  struct Steps {
    explicit Steps(const Chunk& chunk) : chunk(chunk) {
      for (size_t slot = chunk.from; slot < chunk.to; slot += kLanes) {
        keys[slot / kLanes] = StepLanes::numbered(chunk.key_exponents(slot));
        values[slot / kLanes] = StepLanes::numbered(chunk.value_exponents(slot));
      }
    }

    const Chunk& chunk;
    StepLanes keys[kChunkRows / kLanes];
    StepLanes values[kChunkRows / kLanes];
  };

  MOEHUB_INLINE void begin(const Attention& attention, size_t head, Vec (&quantized)[Size / kLanes]) {
    const Step step = quantize_head<Size>(attention.queries + head * Size, attention.rotation,
                                          attention.cache.shape.key_limit(), quantized);
    mantissa_ = step.mantissa;
    shift_ = 20 + ceil_log2(Size) - kDroppedBits - step.exponent;
    fold_.begin(attention.sinks[head]);
    out_ = attention.out + head * Size;
    unfolded_ = attention.unfolded ? attention.unfolded + head : nullptr;
    heads_ = attention.heads;
  }

  MOEHUB_INLINE void score(const Steps& steps, const Attention& attention, int32_t correction, int32_t* scores) {
    const Halves mantissa = halves(splat(mantissa_));
    const Vec shift = splat(shift_);
    Vec best[2] = {splat(INT32_MIN), splat(INT32_MIN)};
    for_each_vector(steps.chunk, attention, [&](size_t slot, const auto& mask) __attribute__((always_inline)) {
      const auto& [mantissas, exponents] = steps.keys[slot / kLanes];
      const Vec product = (load(scores + slot) + correction) >> kDroppedBits;
      const Vec score =
          mask(product * whole(mantissa * halves(mantissas)) >> max(shift - exponents, Vec{}));
      store(score, scores + slot);
      best[0] = max(best[0], score >> 8);
      best[1] = max(best[1], (score >> 8) + steps.values[slot / kLanes].exponents);
    });
    const Vec both = across_each<Larger>(best);
    chunk_.top = both[0];
    chunk_.high = both[1];
  }

  MOEHUB_INLINE void weigh(const Steps& steps, const int32_t* scores, const auto& take) {
    const Vec top = splat(chunk_.top);
    const Vec high = splat(chunk_.high);
    Vec total{};
    for (size_t slot = steps.chunk.from, to = steps.chunk.to; slot < to; slot += 2 * kLanes) {
      Vec weights[2];
      MOEHUB_UNROLL for (size_t v = 0; v < 2; ++v) weights[v] =
          weigh_lanes(load(scores + slot + v * kLanes), top, high, steps.values[slot / kLanes + v], total);
      take(slot, halves_of(weights[0], weights[1]));
    }
    chunk_.total = sum_across(total);
  }

  MOEHUB_INLINE void add(const Vec (&sums)[Size / kLanes]) {
    if (unfolded_ == nullptr) return fold_.add(chunk_, sums);
    static_cast<ChunkTotal&>(*unfolded_) = chunk_;
    std::memcpy(unfolded_->sums, sums, sizeof sums);
    unfolded_ += heads_;
  }
  MOEHUB_INLINE void finish() const {
    if (unfolded_ == nullptr) fold_.write(out_);
  }

 private:
  static constexpr int kDroppedBits = HasHighKeys ? 8 : 0;

  Fold<Size> fold_;
  int32_t* out_;
  ChunkSums* unfolded_;
  uint32_t heads_;
  ChunkTotal chunk_;
  int32_t mantissa_;
  int32_t shift_;
};

template <template <uint32_t, bool> typename Dots>
void attend_by_chunks(std::span<const Attention> attentions, int32_t* scratch) {
  const HeadShape shape = attentions.front().cache.shape;
  with_head_size(shape.size, [&](auto size) {
    if (shape.has_high_keys())
      return attend_in_sheets<Dots<size, true>, ChunkSoftmax<size, true>>(attentions, scratch);
    attend_in_sheets<Dots<size, false>, ChunkSoftmax<size, false>>(attentions, scratch);
  });
}
