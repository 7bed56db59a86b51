// The softmaxes of fused_attention.inc, each for a few heads:
//   Panel       what it keeps for 64 slots
//   Steps       what all heads' scores of a stretch share
//   score()     takes a head's products with a stretch's keys
//   is_scored() follows the last stretch. If it is false, all must be scored again
//   weigh()     turns a head's scores of a panel into weights, and adds them to its total

// The tiles whose keys are scored at once: enough for eight sums that do not wait for each other.
template <uint32_t Heads>
struct Stretch {
  static constexpr size_t kHeadsAtOnce = ShortInputs::kBeatsSharing ? 1 : Heads;
  static constexpr size_t kTiles = std::clamp<size_t>(8 / kHeadsAtOnce * kLanes / kTile, 1, kTilesInAPanel);
  static constexpr size_t kVectors = kTiles * kTile / kLanes;

  MOEHUB_INLINE Stretch(Reach reach, size_t first_tile)
      : place(first_tile / kTiles % (kTilesInAPanel / kTiles) * kVectors),
        first(first_tile == 0 ? reach.first : 0),
        last(std::min<ptrdiff_t>(reach.last - first_tile * kTile, kTiles * kTile - 1)) {
    MOEHUB_UNROLL for (size_t i = 0; i < kTiles; ++i) tiles[i] =
        reach.tiles[std::min(first_tile + i, reach.count() - 1)];
  }

  MOEHUB_INLINE bool is_ragged() const { return last - first != kTiles * kTile - 1; }
  MOEHUB_INLINE const uint8_t* keys(size_t v) const { return tiles[v * kLanes / kTile].keys + v * kLanes % kTile * 4; }
  MOEHUB_INLINE Vec exponent_bytes(size_t v, size_t offset) const {
    const Vec bytes = load_int8(tiles[v * kLanes / kTile].exponents + v * kLanes % kTile + offset);
    return kWide ? bytes & 255 : bytes;
  }

  CacheTile tiles[kTiles];
  size_t place;   // of its first vector in its panel
  int16_t first;  // of the slots that are reached
  int16_t last;
};

template <uint32_t Heads>
using StretchSums = Vec[Stretch<Heads>::kVectors];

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
  static constexpr size_t kVectors = Stretch<Heads>::kVectors;

  struct Panel {
    PanelHalves weights[Heads];  // at first the scores, with the values' exponents folded in
    PanelHalves factors;         // what the weights count for in their total
  };

  struct Steps {
    MOEHUB_INLINE Steps(const Stretch<Heads>& stretch, Panel& panel) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; v += 2) {
        const Vec bytes[] = {stretch.exponent_bytes(v, 0), stretch.exponent_bytes(v + 1, 0)};
        const Vec both[] = {value_exponents(bytes[0]), value_exponents(bytes[1])};
        shifts[v] = narrow_score_shifts(key_exponents(bytes[0]));
        shifts[v + 1] = narrow_score_shifts(key_exponents(bytes[1]));
        bonuses[v / 2] = pack_halves(both[0], both[1]);
        panel.factors[stretch.place / 2 + v / 2] = pack_halves(narrow_factors(both[0]), narrow_factors(both[1]));
      }
    }

    Vec shifts[kVectors];
    Vec bonuses[kVectors / 2];
  };

  MOEHUB_INLINE NarrowSoftmax(const Attention& /*attention*/, Vec exponents) {
    store(exponents, exponents_);
    begin_from(Vec{});
  }

  MOEHUB_INLINE void score(StretchSums<Heads>& sums, size_t head, const Stretch<Heads>& stretch, const Steps& steps, Panel& panel) {
    constexpr size_t kCount = kVectors / 2;
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[v] >>= steps.shifts[v] - exponents_[head];
    if (zeros_[head] != 0) [[unlikely]] {
      MOEHUB_UNROLL for (Vec& sum : sums) sum -= zeros_[head];
    }
    Halves scores[kCount];
    MOEHUB_UNROLL for (size_t v = 0; v < kCount; ++v) scores[v] =
        halves(add_halves(pack_halves(sums[2 * v], sums[2 * v + 1]), steps.bonuses[v]));
    if (stretch.is_ragged()) [[unlikely]] {
      MOEHUB_UNROLL for (size_t v = 0; v < kCount; ++v) {
        const Halves slots =
            halves(pack_halves(lane_numbers(), lane_numbers() + int{kLanes})) + static_cast<int16_t>(2 * v * kLanes);
        scores[v] = ((slots < stretch.first) | (slots > stretch.last)) ? halves(splat(kMaskedHalves)) : scores[v];
      }
    }
    Halves highest = halves(highest_[head]);
    MOEHUB_UNROLL for (size_t v = 0; v < kCount; ++v) {
      panel.weights[head][stretch.place / 2 + v] = whole(scores[v]);
      highest = highest > scores[v] ? highest : scores[v];
    }
    highest_[head] = whole(highest);
  }

  MOEHUB_INLINE bool is_scored() {
    constexpr int32_t kFarthest = 32000;
    MOEHUB_UNROLL for (Vec& each : highest_) each = larger_halves(each);
    best_ = across_each<Larger>(highest_);
    if (lanes_at_least(abs(best_), splat(kFarthest)) == 0) [[likely]]
      return true;
    begin_from(load(zeros_) + best_);
    return false;
  }

  MOEHUB_INLINE Vec weigh(Panel& panel, size_t /*index*/, size_t head, Vec total) const {
    const Vec top = lane_of_each_four(in_both_halves(best_), head);
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors / 2; v += 2) {
      Vec weights[] = {subtract_halves(top, panel.weights[head][v]), subtract_halves(top, panel.weights[head][v + 1])};
      half_weights_.replace(weights);
      MOEHUB_UNROLL for (size_t i = 0; i < 2; ++i) {
        total = settled(dot_pairs(total, weights[i], panel.factors[v + i]));
        panel.weights[head][v + i] = weights[i];
      }
    }
    return total;
  }

  MOEHUB_INLINE int32_t gap(size_t /*head*/) const { return 0; }

 private:
  static constexpr int32_t kMaskedHalves = 0x80008000;

  MOEHUB_INLINE void begin_from(Vec zeros) {
    store(zeros, zeros_);
    MOEHUB_UNROLL for (Vec& each : highest_) each = splat(kMaskedHalves);
  }

  Vec highest_[Heads];
  Vec best_;  // lane h is head h's
  HalfWeights half_weights_;
  int32_t exponents_[kLanes];
  int32_t zeros_[kLanes];
};

template <uint32_t Size, uint32_t Heads>
class WideSoftmax {
 public:
  static constexpr size_t kVectors = Stretch<Heads>::kVectors;

  struct Panel {
    PanelHalves weights[Heads];
    UnalignedVec scores[Heads][kPanelVectors];
    UnalignedVec bonuses[kPanelVectors];
  };

  struct Steps {
    MOEHUB_INLINE Steps(const Stretch<Heads>& stretch, Panel& panel) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
        keys[v] = key_exponents(stretch.exponent_bytes(v, 0));
        panel.bonuses[stretch.place + v] = bonuses[v] = value_exponents(stretch.exponent_bytes(v, kToValueExponents));
      }
    }

    Vec keys[kVectors];
    Vec bonuses[kVectors];
  };

  MOEHUB_INLINE WideSoftmax(const Attention& attention, Vec exponents)
      : start_(attention.first / kTile * kTile), dithers_(attention.dithers) {
    store(exponents, exponents_);
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) highest_[h] = highest_plain_[h] = splat(kMaskedScore);
  }

  MOEHUB_INLINE void score(StretchSums<Heads>& sums, size_t head, const Stretch<Heads>& stretch, const Steps& steps, Panel& panel) {
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[v] =
        score_of<Size>(sums[v], splat(exponents_[head]), steps.keys[v]);
    if (stretch.is_ragged()) [[unlikely]] {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
        const Vec slots = lane_numbers() + static_cast<int32_t>(v * kLanes);
        sums[v] = ((slots < stretch.first) | (slots > stretch.last)) ? splat(kMaskedScore) : sums[v];
      }
    }
    Vec highest = highest_[head];
    Vec highest_plain = highest_plain_[head];
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
      panel.scores[head][stretch.place + v] = sums[v];
      highest = max(highest, sums[v] + steps.bonuses[v]);
      highest_plain = max(highest_plain, sums[v]);
    }
    highest_[head] = highest;
    highest_plain_[head] = highest_plain;
  }

  MOEHUB_INLINE bool is_scored() {
    best_ = across_each<Larger>(highest_);
    best_plain_ = across_each<Larger>(highest_plain_);
    return true;
  }

  MOEHUB_INLINE Vec weigh(Panel& panel, size_t index, size_t head, Vec total) const {
    WideWeigher weigher(lane_of_each_four(best_, head), lane_of_each_four(best_plain_, head),
                        start_ + index * kPanelOutputs, dithers_);
    MOEHUB_UNROLL for (size_t v = 0; v < kPanelVectors; v += 2) {
      const Vec first = weigher.next(panel.scores[head][v], panel.bonuses[v], total);
      panel.weights[head][v / 2] =
          pack_halves(first, weigher.next(panel.scores[head][v + 1], panel.bonuses[v + 1], total));
    }
    return total;
  }

  MOEHUB_INLINE int32_t gap(size_t head) const { return (best_ - best_plain_)[head]; }

 private:
  Vec highest_[Heads];
  Vec highest_plain_[Heads];  // without the values' exponents
  Vec best_;                  // lane h is head h's
  Vec best_plain_;
  int32_t exponents_[kLanes];
  uint32_t start_;
  bool dithers_;
};
