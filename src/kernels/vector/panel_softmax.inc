// The softmaxes of the narrow and the wide arithmetic, each for a few heads and a *panel* of 64 slots at a time:
//   Panel       what it keeps of one
//   Steps       what all heads' scores of one share
//   score()     takes a head's products with a panel's keys
//   is_scored() follows the last panel. If it is false, all must be scored again
//   weigh()     turns a panel's scores into weights, and adds them to the heads' totals

// Keys meet a query as a panel's weights meet a row.
constexpr size_t kTilesInAPanel = kPanelOutputs / kTile;
constexpr size_t kToValueExponents = kWide ? kBlockRows : 0;
constexpr size_t kExponentBytesInAPage = kToValueExponents + kBlockRows;
template <uint32_t Size>
constexpr size_t kPlaneBytes = size_t{kBlockRows} * Size;

// Of which the slots [first, last] are reached. Either may lie outside.
struct PanelTiles {
  MOEHUB_INLINE bool is_ragged() const { return first > 0 || last < int{kPanelOutputs} - 1; }
  MOEHUB_INLINE const uint8_t* keys(size_t v) const { return tiles[v * kLanes / kTile].keys + v * kLanes % kTile * 4; }
  MOEHUB_INLINE Vec exponent_bytes(size_t v, size_t offset) const {
    const Vec bytes = load_int8(tiles[v * kLanes / kTile].exponents + v * kLanes % kTile + offset);
    return kWide ? bytes & 255 : bytes;
  }

  int32_t first;
  int32_t last;
  CacheTile tiles[kTilesInAPanel];
};

using PanelProducts = Vec[kPanelVectors];

// An int16 for each slot of a panel, in the order that pack_halves() leaves.
using PanelHalves = UnalignedVec[kPanelVectors / 2];
constexpr size_t place_among_halves(size_t slot) {
  return slot / (2 * kLanes) * 2 * kLanes + slot % kLanes / 4 * 8 + slot / kLanes % 2 * 4 + slot % 4;
}

// Keeps its scores in 16 bits. Only differences matter, so if a head's best is near the end of that range it
// becomes the new zero.
template <uint32_t Size, uint32_t Heads>
class NarrowSoftmax {
 public:
  struct Panel {
    PanelHalves scores[Heads];  // with the values' exponents folded in
    PanelHalves factors;        // what the weights count for in their total
  };

  struct Steps {
    MOEHUB_INLINE Steps(const PanelTiles& tiles, Panel& panel) {
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; v += 2) {
        const Vec bytes[] = {tiles.exponent_bytes(v, 0), tiles.exponent_bytes(v + 1, 0)};
        keys[v] = key_exponents(bytes[0]);
        keys[v + 1] = key_exponents(bytes[1]);
        bonuses[v / 2] = pack_halves(bytes[0], bytes[1]) & 0x00f000f0;
        panel.factors[v / 2] = narrow_factors(bonuses[v / 2]);
      }
    }

    Vec keys[kPanelVectors];
    Vec bonuses[kPanelVectors / 2];
  };

  MOEHUB_INLINE NarrowSoftmax(const Attention& /*attention*/, Vec exponents) {
    store(narrow_score_shifts(exponents), shifts_);
    begin_from(Vec{});
  }

  MOEHUB_INLINE void score(PanelProducts& sums, size_t head, const PanelTiles& tiles, const Steps& steps, Panel& panel) {
    constexpr size_t kCount = kPanelVectors / 2;
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[v] >>= shifts_[head] - steps.keys[v];
    if (zeros_[head] != 0) [[unlikely]] {
      MOEHUB_UNROLL for (Vec& sum : sums) sum -= zeros_[head];
    }
    Halves scores[kCount];
    MOEHUB_UNROLL for (size_t v = 0; v < kCount; ++v) scores[v] =
        halves(add_halves(pack_halves(sums[2 * v], sums[2 * v + 1]), steps.bonuses[v]));
    if (tiles.is_ragged()) [[unlikely]] {
      const int16_t first = std::max(tiles.first, 0);
      const int16_t last = std::min<int32_t>(tiles.last, kPanelOutputs);
      MOEHUB_UNROLL for (size_t v = 0; v < kCount; ++v) {
        const Halves slots =
            halves(pack_halves(lane_numbers(), lane_numbers() + int{kLanes})) + static_cast<int16_t>(2 * v * kLanes);
        scores[v] = ((slots < first) | (slots > last)) ? halves(splat(kMaskedHalves)) : scores[v];
      }
    }
    Halves highest = halves(highest_[head]);
    MOEHUB_UNROLL for (size_t v = 0; v < kCount; ++v) {
      panel.scores[head][v] = whole(scores[v]);
      highest = highest > scores[v] ? highest : scores[v];
    }
    highest_[head] = whole(highest);
  }

  MOEHUB_INLINE bool is_scored() {
    constexpr int32_t kFarthest = 32000;
    Vec highest[Heads];
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) highest[h] = larger_halves(highest_[h]);
    const Vec best = across_each<Larger>(highest);
    best_ = in_both_halves(best);
    if (lanes_at_least(abs(best), splat(kFarthest)) == 0) [[likely]]
      return true;
    begin_from(load(zeros_) + best);
    return false;
  }

  MOEHUB_INLINE void weigh(const Panel& panel, uint32_t /*position*/, Vec (&totals)[Heads], PanelHalves (&out)[Heads]) const {
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      const Vec top = lane_of_each_four(best_, h);
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors / 2; v += 2) {
        Vec weights[] = {subtract_halves(top, panel.scores[h][v]), subtract_halves(top, panel.scores[h][v + 1])};
        half_weights_.replace(weights);
        MOEHUB_UNROLL for (size_t i = 0; i < 2; ++i) {
          totals[h] = settled(dot_pairs(totals[h], weights[i], panel.factors[v + i]));
          out[h][v + i] = weights[i];
        }
      }
    }
  }

  MOEHUB_INLINE int32_t gap(size_t /*head*/) const { return 0; }

 private:
  static constexpr int32_t kMaskedHalves = 0x80008000;

  MOEHUB_INLINE void begin_from(Vec zeros) {
    store(zeros, zeros_);
    MOEHUB_UNROLL for (Vec& each : highest_) each = splat(kMaskedHalves);
  }

  Vec highest_[Heads];
  Vec best_;  // lane h is head h's, twice
  HalfWeights half_weights_;
  int32_t shifts_[kLanes];
  int32_t zeros_[kLanes];
};

template <uint32_t Size, uint32_t Heads>
class WideSoftmax {
 public:
  struct Panel {
    UnalignedVec scores[Heads][kPanelVectors];
    UnalignedVec bonuses[kPanelVectors];
  };

  struct Steps {
    MOEHUB_INLINE Steps(const PanelTiles& tiles, Panel& panel) {
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        keys[v] = key_exponents(tiles.exponent_bytes(v, 0));
        panel.bonuses[v] = bonuses[v] = value_exponents(tiles.exponent_bytes(v, kToValueExponents));
      }
    }

    Vec keys[kPanelVectors];
    Vec bonuses[kPanelVectors];
  };

  MOEHUB_INLINE WideSoftmax(const Attention& attention, Vec exponents) : dithers_(attention.dithers) {
    store(exponents, exponents_);
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) highest_[h] = highest_plain_[h] = splat(kMaskedScore);
  }

  MOEHUB_INLINE void score(PanelProducts& sums, size_t head, const PanelTiles& tiles, const Steps& steps, Panel& panel) {
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) sums[v] =
        score_of<Size>(sums[v], splat(exponents_[head]), steps.keys[v]);
    if (tiles.is_ragged()) [[unlikely]] {
      MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
        const Vec slots = lane_numbers() + static_cast<int32_t>(v * kLanes);
        sums[v] = ((slots < tiles.first) | (slots > tiles.last)) ? splat(kMaskedScore) : sums[v];
      }
    }
    Vec highest = highest_[head];
    Vec highest_plain = highest_plain_[head];
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; ++v) {
      panel.scores[head][v] = sums[v];
      highest = max(highest, sums[v] + steps.bonuses[v]);
      highest_plain = max(highest_plain, sums[v]);
    }
    highest_[head] = highest;
    highest_plain_[head] = highest_plain;
  }

  MOEHUB_INLINE bool is_scored() {
    const Vec best_plain = across_each<Larger>(highest_plain_);
    store(best_plain, best_plain_);
    store(across_each<Larger>(highest_) - best_plain, gaps_);
    return true;
  }

  MOEHUB_INLINE void weigh(const Panel& panel, uint32_t position, Vec (&totals)[Heads], PanelHalves (&out)[Heads]) const {
    WideWeigher weigher(fine_weights_, position, dithers_);
    for (size_t v = 0; v < unknown(kPanelVectors); v += 2, weigher.advance()) {
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        Vec weights[] = {best_plain_[h] - panel.scores[h][v], best_plain_[h] - panel.scores[h][v + 1]};
        weigher.replace(weights, {gaps_[h] - panel.bonuses[v], gaps_[h] - panel.bonuses[v + 1]}, totals[h]);
        out[h][v / 2] = pack_halves(weights[0], weights[1]);
      }
    }
  }

  MOEHUB_INLINE int32_t gap(size_t head) const { return gaps_[head]; }

 private:
  Vec highest_[Heads];
  Vec highest_plain_[Heads];  // without the values' exponents
  FineWeights fine_weights_;
  int32_t best_plain_[kLanes];
  int32_t gaps_[kLanes];
  int32_t exponents_[kLanes];
  bool dithers_;
};
