// What several of version 4's kernels do to a block or a row: the compact form, mixing and dividing.

using whole_row::Step;
using Block = Vec[kBlockSize / kLanes];

// Leaves int16s, and returns their exponent in every lane.
MOEHUB_INLINE Vec shrink_to_halves(Block& block) {
  Vec largest{};
  MOEHUB_UNROLL for (const Vec v : block) largest = max(largest, abs(v));
  const Vec exponent = bit_widths(min(max_across(largest), splat(kWholeRowRanges.residual_limit())) >> 15);
  MOEHUB_UNROLL for (Vec& v : block) v = clamp((v + (1 << exponent >> 1)) >> exponent, INT16_MIN, INT16_MAX);
  return exponent;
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

// `distance` is at least kLanes, but need not be a multiple.
MOEHUB_INLINE void mix_stage(int32_t* values, size_t width, size_t distance) {
  for (int32_t* first = values; first < values + width; first += 2 * distance) {
    const auto replace = [&](size_t i, Vec a, Vec b) __attribute__((always_inline)) {
      store(a + b, first + i);
      store(a - b, first + i + distance);
    };
    // The last vectors may overlap those before, so they are read first.
    const size_t last = distance - kLanes;
    const Vec ends[] = {load(first + last), load(first + last + distance)};
    for (size_t i = 0; i < last; i += kLanes) replace(i, load(first + i), load(first + i + distance));
    replace(last, ends[0], ends[1]);
  }
}

// Returns how many low bits it cut off first. `mixed` may be `values`.
MOEHUB_INLINE int mix_row(const int32_t* values, uint32_t width, int32_t* mixed) {
  const whole_row::MixStages stages(width);
  const int cut = excess_bits(peak_of(values, width), 30 - stages.count());
  for (size_t start = 0; start < width; start += kBlockSize) {
    const uint64_t signs = whole_row::mix_signs(start / kBlockSize);
    Block block;
    MOEHUB_UNROLL for (int i = 0; i < int{kBlockSize}; i += kLanes) {
      const Vec negates = splat(signs >> i / 32 * 32) << (31 - i % 32 - lane_numbers()) >> 31;
      block[i / kLanes] = (load(values + start + i) >> cut ^ negates) - negates;
    }
    mix(block);
    MOEHUB_UNROLL for (size_t v = 0; v < std::size(block); ++v) store(block[v], mixed + start + v * kLanes);
  }
  for (int stage = ceil_log2(kBlockSize); stage < stages.count(); ++stage)
    mix_stage(mixed, width, stages.distance(stage));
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
