// One query's softmax in the narrow or the wide arithmetic. It weighs against the best of all its scores, so
// that no bit depends on how positions are grouped.
template <uint32_t Size>
class BlockSoftmax {
 public:
  static constexpr bool kNeedsAllScores = true;
  static constexpr HeadShape kShape = HeadShape::of(kArithmetic, Size);

  struct Steps {
    explicit Steps(const Chunk& chunk) : chunk(chunk) {
      for (size_t slot = chunk.from; slot < chunk.to; slot += kLanes) {
        keys[slot / kLanes] = key_exponents(chunk.key_exponents(slot));
        values[slot / kLanes] = value_exponents(chunk.value_exponents(slot));
      }
      for (size_t v = chunk.from / kLanes; !kWide && v < chunk.to / kLanes; v += 2)
        factors[v / 2] = narrow_factors(halves_of(values[v], values[v + 1]));
    }

    const Chunk& chunk;
    Vec keys[kChunkRows / kLanes];
    Vec values[kChunkRows / kLanes];
    Vec factors[kChunkRows / kLanes / 2];
  };

  MOEHUB_INLINE void begin(const Attention& attention, size_t head, Vec (&quantized)[Size / kLanes]) {
    int8_t bytes[Size];
    const auto rotated = [&](size_t, size_t i) __attribute__((always_inline)) {
      return rotate(attention.queries + head * Size, *attention.rotation, i);
    };
    exponent_ = quantize_together<Size, 1>(rotated, bytes).exponents[0];
    MOEHUB_UNROLL for (size_t v = 0; v < Size / kLanes; ++v) {
      quantized[v] = load_int8(bytes + v * kLanes);
      sums_[v] = WideSums();
    }
    best_ = best_plain_ = kMaskedScore;
    total_ = 0;
    dithers_ = attention.dithers;
    out_ = attention.out + head * Size;
  }

  // Each with its value's exponent folded in.
  MOEHUB_INLINE void score(const Steps& steps, const Attention& attention, int32_t correction, int32_t* scores) {
    const Vec exponent = splat(exponent_);
    Vec best = splat(best_);
    Vec best_plain = splat(best_plain_);
    for_each_vector(steps.chunk, attention, [&](size_t slot, const auto& mask) __attribute__((always_inline)) {
      const Vec plain =
          mask(score_of<Size>(load(scores + slot) + correction, exponent, steps.keys[slot / kLanes]));
      const Vec folded = plain + steps.values[slot / kLanes];
      store(folded, scores + slot);
      best = max(best, folded);
      best_plain = max(best_plain, plain);
    });
    best_ = max_across(best)[0];
    if (kWide) best_plain_ = max_across(best_plain)[0];
  }

  MOEHUB_INLINE void weigh(const Steps& steps, const int32_t* scores, const auto& take) {
    const Vec best = splat(best_);
    const HalfWeights half_weights;
    const FineWeights fine_weights;
    WideWeigher weigher(fine_weights, steps.chunk.start + steps.chunk.from, dithers_);
    Vec total{};
    for (size_t slot = steps.chunk.from, to = steps.chunk.to; slot < to; slot += 2 * kLanes, weigher.advance()) {
      const Vec bonuses[] = {steps.values[slot / kLanes], steps.values[slot / kLanes + 1]};
      Vec own[2];  // weights if wide, else what to look them up by
      MOEHUB_UNROLL for (size_t v = 0; v < 2; ++v) {
        const Vec score = load(scores + slot + v * kLanes);
        own[v] = kWide ? best_plain_ - score + bonuses[v] : best - score;
      }
      if constexpr (kWide) weigher.replace(own, {best - best_plain_ - bonuses[0], best - best_plain_ - bonuses[1]}, total);
      Vec weights[2] = {halves_of(own[0], own[1])};
      if constexpr (!kWide) {
        half_weights.replace(weights);
        total = dot_pairs(total, weights[0], steps.factors[slot / kLanes / 2]);
      }
      take(slot, weights[0]);
    }
    total_ += sum_across(total);
  }

  MOEHUB_INLINE void add(const Vec (&sums)[Size / kLanes]) {
    MOEHUB_UNROLL for (size_t v = 0; v < Size / kLanes; ++v) sums_[v] = sums_[v].plus(sums[v]);
  }

  MOEHUB_INLINE void finish() const {
    const Rescaling rescaling = attention_rescaling(kArithmetic, total_, kWide ? best_ - best_plain_ : 0);
    for (size_t v = 0; v < Size / kLanes; ++v) store(sums_[v].scaled(rescaling), out_ + v * kLanes);
  }

 private:
  WideSums sums_[Size / kLanes];
  int64_t total_;
  int32_t* out_;
  int32_t exponent_;
  int32_t best_;
  int32_t best_plain_;  // without the values' exponents, if wide
  bool dithers_;
};

// The heads have 64 or 128 values.
template <template <uint32_t, bool> typename Dots>
void attend_by_blocks(std::span<const Attention> attentions, int32_t* scratch) {
  if constexpr (kWide) {
    if (attentions.front().cache.shape.size == 128)
      return attend_in_sheets<Dots<128, false>, BlockSoftmax<128>>(attentions, scratch);
  }
  attend_in_sheets<Dots<64, false>, BlockSoftmax<64>>(attentions, scratch);
}
