// From the sums of a product's blocks to its outputs.

// Some outputs of one panel.
struct Strip {
  const uint8_t* weights;
  const uint8_t* scales;
  size_t quad_bytes;  // from one four inputs to the next
  uint32_t inputs;
  bool gives_logits;
  // Reading a weight fetches the one `ahead` bytes on; from `turn` on, `ahead_after_turn` bytes.
  size_t ahead;
  const uint8_t* turn;
  size_t ahead_after_turn;
  // Instead, for a panel that is in the cache: `far_step` more bytes from `far` on for each four inputs.
  const uint8_t* far = nullptr;
  size_t far_step = 0;
  // Only in the last pass over the panel, whose weights begin at `all_weights`.
  PanelCheck* check = nullptr;
  const uint8_t* all_weights = nullptr;
};

// Brings a block's sum to the scale of its row's largest block, which is `top` octaves.
MOEHUB_INLINE Vec align(Vec sum, int exponent, int top, int headroom) {
  if constexpr (!kWide) return sum >> (top - exponent);
  return sum * kExp2Eighths[exponent & 7] >> std::min(top - (exponent >> 3) + headroom, 31);
}

// `strip` should be a copy, which stores to the output cannot change.
MOEHUB_INLINE Vec rescale(Vec sum, const Strip& strip, int vector, int top, int headroom) {
  const Vec scales = load_int16(strip.scales + vector * kLanes * sizeof(int16_t));
  if constexpr (!kWide)
    return saturate(
        round_shift((sum >> headroom) * scales, std::max(scale_bits(strip.inputs) - headroom - top, 0)));
  // A large output is shifted left, so it saturates first. The last bit of the shift rounds.
  const Vec shift = (scales >> 8) + (wide_product_shift(headroom, top, strip.gives_logits) - 1);
  const Vec left = clamp(-shift, 0, 30);
  const Vec bound = splat(2 * (strip.gives_logits ? kRanges.logit_limit : kRanges.value_limit)) >> left;
  const Vec product = (sum >> kSumCutBits) * (scales & 255) >> clamp(shift, 0, 31);
  return round_shift(max(min(product, bound), -bound) << left, 1);
}
