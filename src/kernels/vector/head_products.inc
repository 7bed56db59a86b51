// The products of up to four heads, for short and long attention. Each takes a step of its `fetcher` whenever it has
// read kLinesReadInAStep cache lines.

template <uint32_t Size, uint32_t Heads>
class Queries {
 public:
  MOEHUB_INLINE Queries(const int32_t* values, const Rotation& rotation) {
    constexpr size_t kBytes = round_up(Heads * Size, 32);
    alignas(kCacheLine) int8_t quantized[kBytes];
    std::fill(quantized + Heads * Size, quantized + kBytes, 0);
    const BlockScales scales = quantize_together<Size, Heads>(
        [&](size_t h, size_t i) { return rotate(values + h * Size, rotation, i); }, quantized);
    inputs_.put<kBytes>(0, quantized);
    store(scales.corrections, corrections_);
    exponents = scales.exponents;
  }

  template <typename Softmax>
  MOEHUB_INLINE void score(const PanelTiles& tiles, Softmax& softmax, typename Softmax::Panel& panel,
                           auto& fetcher) const {
    constexpr size_t kAtOnce = ShortInputs::kBeatsSharing ? 1 : Heads;
    const auto multiply = [&](size_t head, PanelProducts (&sums)[kAtOnce]) __attribute__((always_inline)) {
      const auto keys_of = [&](size_t, size_t v) { return tiles.keys(v); };
      inputs_.multiply<Size>(head * Size, &corrections_[head], keys_of, 4 * kTile, sums, [&](size_t line) __attribute__((always_inline)) {
        if (line % (Heads / kAtOnce * fetcher.kLinesReadInAStep) == 0) fetcher.step();
      }, RowReader());
    };
    PanelProducts sums[kAtOnce];
    // While all heads' sums are made, no registers are left for the steps.
    if (kAtOnce == Heads) multiply(0, sums);
    const typename Softmax::Steps steps(tiles, panel);
    for (size_t first = 0; first < Heads; first += kAtOnce) {
      if (kAtOnce < Heads) multiply(first, sums);
      MOEHUB_UNROLL for (size_t i = 0; i < kAtOnce; ++i) softmax.score(sums[i], first + i, tiles, steps, panel);
    }
  }

  Vec exponents;  // lane h is head h's

 private:
  ShortInputs inputs_;
  int32_t corrections_[kLanes];
};

template <uint32_t Size, uint32_t Heads>
using SoftmaxOf = std::conditional_t<kWide, WideSoftmax<Size, Heads>, NarrowSoftmax<Size, Heads>>;

// Weighted sums of as many of the values' dimensions as fit in registers.
template <uint32_t Size, size_t Heads>
class ValueSums {
 public:
  static constexpr size_t kVectors = Size / kLanes % kValueVectorsAtOnce == 0 ? kValueVectorsAtOnce : 1;

  // Of `count` tiles, which is not 0. `weights` are those of their panels.
  MOEHUB_INLINE ValueSums(const auto& values_of, size_t count, size_t dimension, const PanelHalves (*weights)[Heads],
                          auto& fetcher) {
    size_t tile = 0;
    do {
      add(values_of(tile), dimension, weights[tile / kTilesInAPanel], tile % kTilesInAPanel, fetcher);
    } while (++tile < count);
  }

  MOEHUB_INLINE Vec of(size_t head, size_t v) const {
    return sums_[0][head][v] + (kSets == 2 ? sums_[kSets - 1][head][v] : Vec{});
  }

 private:
  // Two sets hide the latency of the multiply-add.
  static constexpr size_t kSets = kVectors == 1 ? 2 : 1;

  MOEHUB_INLINE void add(const uint8_t* values, size_t dimension, const PanelHalves (&of_panel)[Heads], size_t tile,
                         auto& fetcher) {
    values += dimension / kTile * kTile * kTile + dimension % kTile * 2;
    const int32_t* const pairs = reinterpret_cast<const int32_t*>(of_panel) + place_among_halves(tile * kTile) / 2;
    MOEHUB_UNROLL for (size_t slot = 0; slot < kTile; slot += 2) {
      Vec some[kVectors];
      MOEHUB_UNROLL for (size_t i = 0; i < kVectors * kLanes; i += kLanes) some[i / kLanes] =
          load_pairs(values + i / kTile * kTile * kTile + i % kTile * 2 + slot * kTile);
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const int32_t& pair = pairs[(h * kPanelOutputs + place_among_halves(slot)) / 2];
        MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
          const size_t work = ((slot / 2 * Heads + h) * kVectors + v) * 2 * kLanes;
          if (work % (Heads * kCacheLine * fetcher.kLinesReadInAStep) == 0) fetcher.step();
          Vec& sum = sums_[slot / 2 % kSets][h][v];
          sum = kVectors == 1 ? add_pairs_by(sum, some[v], pair) : add_pairs_in_place(sum, some[v], splat(pair));
        }
      }
    }
  }

  Vec sums_[kSets][Heads][kVectors] = {};
};
