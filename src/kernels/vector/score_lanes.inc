// Version 4's steps and weights, a lane each, which ordinary and latent attention have in common.

// Step::numbered().
struct StepLanes {
  static MOEHUB_INLINE StepLanes numbered(Vec numbers) {
    const Vec exponents = max((numbers >> 3) - 1, Vec{});
    return {numbers - 8 * exponents, exponents};
  }

  Vec mantissas;
  Vec exponents;
};

// As weigh_chunk(), once `top` and `high` are known. It adds to `total`.
MOEHUB_INLINE Vec weigh_lanes(Vec scores, Vec top, Vec high, const StepLanes& values, Vec& total) {
  const Vec root = (scores & 255) | 256;
  const Vec power = dot_pairs(splat(1 << 17), root, root);
  total += shift_out(power, top - (scores >> 8));
  // One bit is left for rounding.
  return (shift_out(power * values.mantissas, high + 7 - values.exponents - (scores >> 8)) + 1) >> 1;
}
