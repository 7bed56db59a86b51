// Version 4's compact form of one block.

using Block = Vec[kBlockSize / kLanes];

// Leaves int16s, and returns their exponent in every lane.
MOEHUB_INLINE Vec shrink_to_halves(Block& block) {
  Vec largest{};
  MOEHUB_UNROLL for (const Vec v : block) largest = max(largest, abs(v));
  const Vec exponent = bit_widths(min(max_across(largest), splat(kWholeRowRanges.residual_limit())) >> 15);
  MOEHUB_UNROLL for (Vec& v : block) v = clamp((v + (1 << exponent >> 1)) >> exponent, INT16_MIN, INT16_MAX);
  return exponent;
}
