// What several of version 4's kernels do to a block or a row: the compact form, mixing and dividing.

using whole_row::Step;
using Block = Vec[kBlockSize / kLanes];

// Of the block's compact form, in every lane.
MOEHUB_INLINE Vec exponent_of(const Block& block) {
  Vec largest = abs(block[0]);
  MOEHUB_UNROLL for (size_t v = 1; v < std::size(block); ++v) largest = max(largest, abs(block[v]));
  return bit_widths(min(max_across(largest), splat(kWholeRowRanges.residual_limit())) >> 15);
}

// Leaves int16s, and returns their exponent in every lane.
MOEHUB_INLINE Vec shrink_to_halves(Block& block) {
  const Vec exponent = exponent_of(block);
  MOEHUB_UNROLL for (Vec& v : block) v = clamp((v + (1 << exponent >> 1)) >> exponent, INT16_MIN, INT16_MAX);
  return exponent;
}

// Makes saturated values what their compact form stands for.
MOEHUB_INLINE void round_to_halves(Block& block) {
  const Vec exponent = exponent_of(block);
  MOEHUB_UNROLL for (Vec& v : block) v = min((v + (1 << exponent >> 1)) & -1 << exponent, INT16_MAX << exponent);
}

// Combines `term` of each vector of a row, in four chains that do not wait for each other.
template <typename Combine>
MOEHUB_INLINE int32_t over_row(const int32_t* values, size_t width, const auto& term) {
  Vec chains[4] = {};
  for (size_t i = 0; i < width; i += 4 * kLanes) {
    MOEHUB_UNROLL for (size_t v = 0; v < 4; ++v) chains[v] =
        Combine::of(chains[v], term(load(values + i + v * kLanes)));
  }
  return across<Combine>(Combine::of(Combine::of(chains[0], chains[1]), Combine::of(chains[2], chains[3])))[0];
}

MOEHUB_INLINE int32_t peak_of(const int32_t* values, size_t width) {
  return over_row<Larger>(values, width, [&](Vec v) __attribute__((always_inline)) { return abs(v); });
}

// Stages whose distances are `least` and its next doubles, in one pass. `least` is at least kLanes, but need not
// be a multiple.
template <size_t Stages>
MOEHUB_INLINE void mix_stages(int32_t* values, size_t width, size_t least) {
  using Some = Vec[1 << Stages];
  for (int32_t* first = values; first < values + width; first += least << Stages) {
    const auto read = [&](size_t i, Some& some) __attribute__((always_inline)) {
      MOEHUB_UNROLL for (size_t v = 0; v < 1 << Stages; ++v) some[v] = load(first + i + v * least);
    };
    const auto replace = [&](size_t i, Some& some) __attribute__((always_inline)) {
      mix_vectors(some);
      MOEHUB_UNROLL for (size_t v = 0; v < 1 << Stages; ++v) store(some[v], first + i + v * least);
    };
    // The last vectors may overlap those before, so they are read first.
    const size_t last = least - kLanes;
    Some ends;
    read(last, ends);
    for (size_t i = 0; i < last; i += kLanes) {
      Some some;
      read(i, some);
      replace(i, some);
    }
    replace(last, ends);
  }
}

// The stages whose distances are longer than a block's.
__attribute__((noinline)) void mix_blocks(int32_t* values, uint32_t width) {
  const whole_row::MixStages stages(width);
  for (int first = ceil_log2(kBlockSize), count = 0; first < stages.count(); first += count) {
    // The distances first double, and then halve from half of the row.
    const int near = std::countr_zero(width);
    count = std::min((first < near ? near : stages.count()) - first, 3);
    const size_t least = std::min(stages.distance(first), stages.distance(first + count - 1));
    with_constant<3>(count, [&](auto known) { mix_stages<known>(values, width, least); });
  }
}

// Returns how many low bits it cut off first. `mixed` may be `values`.
MOEHUB_INLINE int mix_row(const int32_t* values, uint32_t width, int32_t* mixed) {
  const int cut = excess_bits(peak_of(values, width), 30 - whole_row::MixStages(width).count());
  for (size_t start = 0; start < width; start += kBlockSize) {
    const uint64_t signs = whole_row::mix_signs(start / kBlockSize);
    Block block;
    MOEHUB_UNROLL for (size_t i = 0; i < kBlockSize; i += kLanes)
        block[i / kLanes] = negate_lanes(load(values + start + i) >> splat(cut), signs >> i);
    mix(block);
    MOEHUB_UNROLL for (size_t v = 0; v < std::size(block); ++v) store(block[v], mixed + start + v * kLanes);
  }
  if (width > kBlockSize) mix_blocks(mixed, width);
  return cut;
}

// Gives the nearest number of steps, up to kOutlierLimit, with halves rounded up. A value is first moved to
// the nearest odd quarter of 2^exponent. Its quotient is then at least 1/60 from any half, and a float's
// error is under 1/200, so the result is exact.
class Divider {
 public:
  MOEHUB_INLINE explicit Divider(Step step)
      : left_(splat(std::max(2 - step.exponent, 0))),
        right_(splat(std::max(step.exponent - 2, 0))),
        inverse_(0.25F / step.mantissa) {}

  MOEHUB_INLINE Vec operator()(Vec values) const {
    // Whatever is added to this is rounded to a whole number, which ends up in the low bits.
    constexpr float kRounder = 3 << 22;
    const Floats quarters = __builtin_convertvector(values << left_ >> right_ | 1, Floats);
    return reinterpret_cast<Vec>(quarters * inverse_ + kRounder) - std::bit_cast<int32_t>(kRounder);
  }

 private:
  using Floats = float __attribute__((vector_size(sizeof(Vec))));

  Vec left_;
  Vec right_;
  float inverse_;
};
