// How short_attention.inc goes through a TileList.

template <uint32_t Size>
constexpr size_t kTilesAhead = Size == kTile ? 16 : 8;

// Goes through a TileList ahead of the keys or the values that are read, kTile dimensions of a tile in a step.
// It asks for each line twice, for the reason that plane_fetcher.inc gives.
template <uint32_t Size, bool Keys>
class TileFetcher {
 public:
  static constexpr size_t kLinesReadInAStep = size_t{kTile} * kTile / kCacheLine;

  MOEHUB_INLINE explicit TileFetcher(std::span<const CacheTile> all)
      : first_(all.data()), next_(first_), end_of_all_(next_ + all.size()) {
    for (size_t i = 0; Keys && i < std::min(all.size(), kExponentsAhead); ++i) fetch_exponents(&all[i]);
    aim_beyond(next_);
    catch_up();
  }

  MOEHUB_INLINE void aim_beyond(const CacheTile* end) {
    end_ = end + std::min<size_t>(end_of_all_ - end, kTilesAhead<Size>);
  }
  MOEHUB_INLINE void step() {
    if (next_ >= end_) return;
    const size_t offset = Size == kTile ? 0 : offset_;
    const size_t to_lines = (Keys ? 0 : kPlaneBytes<Size>) + offset;
    const uint8_t* const far = next_->keys + to_lines;
    const uint8_t* const near = next_[-std::min<ptrdiff_t>(next_ - first_, kTilesAhead<Size> / 2)].keys + to_lines;
    spares_caches_ ? fetch<0>(far, near) : fetch<3>(far, near);
    if (Keys) fetch_exponents(next_ + std::min<size_t>(end_of_all_ - next_ - 1, kExponentsAhead));
    const bool ends_tile = offset + kStep == kTile * Size;
    next_ += ends_tile;
    if (Size != kTile) offset_ = ends_tile ? 0 : offset + kStep;
  }
  MOEHUB_INLINE void catch_up() {
    while (next_ < end_) step();
  }

 private:
  static constexpr size_t kStep = kLinesReadInAStep * kCacheLine;
  // Exponents begin a page, and go further ahead, since its address takes as long to translate as a line to come.
  static constexpr size_t kExponentsAhead = 24;

  template <int Locality>
  static MOEHUB_INLINE void fetch(const uint8_t* far, const uint8_t* near) {
    MOEHUB_UNROLL for (size_t i = 0; i < kStep; i += kCacheLine) {
      __builtin_prefetch(far + i, 0, Locality);
      __builtin_prefetch(near + i, 0, Locality);
    }
  }
  static MOEHUB_INLINE void fetch_exponents(const CacheTile* tile) {
    __builtin_prefetch(tile->exponents - kBlockRows);  // the parities
    __builtin_prefetch(tile->exponents);
    if (kWide) __builtin_prefetch(tile->exponents + kToValueExponents);
  }

  const CacheTile* first_;
  const CacheTile* next_;
  const CacheTile* end_;
  const CacheTile* end_of_all_;
  size_t offset_ = 0;
  // Rows that are read once a token should not push out the weights. But on Intel's processors such a
  // non-temporal fetch halves attention's speed.
  bool spares_caches_ = is_amd_processor();
};

template <uint32_t Size>
struct Fetchers {
  TileFetcher<Size, true> keys;
  TileFetcher<Size, false> values;
};

// The slots [first, last] of some tiles.
struct Reach {
  const CacheTile* tiles;
  int16_t first;
  uint32_t last;

  MOEHUB_INLINE size_t count() const { return last / kTile + 1; }
  MOEHUB_INLINE size_t panels() const { return last / kPanelOutputs + 1; }
  MOEHUB_INLINE PanelTiles panel(size_t index) const {
    const int32_t start = index * kPanelOutputs;
    PanelTiles own{first - start, static_cast<int32_t>(last) - start};
    MOEHUB_UNROLL for (size_t i = 0; i < kTilesInAPanel; ++i) own.tiles[i] =
        tiles[std::min(index * kTilesInAPanel + i, count() - 1)];
    return own;
  }
};

// A window's first and last tiles each lack just the slots that the other has. Order does not matter to the
// result, so they are joined, which saves a ninth of a window of 128.
template <uint32_t Size>
class JoinedTile {
 public:
  // The slots before `border` are those of `last`.
  MOEHUB_INLINE CacheTile join(CacheTile first, CacheTile last, int8_t border) {
    const auto blend = [&]<size_t Bytes>(const int8_t* slots, const uint8_t* from_first, const uint8_t* from_last,
                                         uint8_t* to) __attribute__((always_inline)) {
      // GCC drops `aligned(1)` from a vector whose size is a template's parameter, and the table is not aligned.
      using Some __attribute__((vector_size(Bytes))) = int8_t;
      Some own_slots, of_first, of_last;
      std::memcpy(&own_slots, slots, Bytes);
      std::memcpy(&of_first, from_first, Bytes);
      std::memcpy(&of_last, from_last, Bytes);
      const Some blended = own_slots < border ? of_last : of_first;
      std::memcpy(to, &blended, sizeof blended);
    };
    MOEHUB_UNROLL for (size_t plane = 0; plane < 2; ++plane) {
      MOEHUB_UNROLL for (size_t i = 0; i < kTile * Size; i += sizeof(Vec)) {
        const size_t at = plane * kPlaneBytes<Size> + i;
        blend.template operator()<sizeof(Vec)>(&kTileSlots[plane * kSlotRunBytes + i % kSlotRunBytes],
                                               first.keys + at, last.keys + at, planes_ + at);
      }
    }
    for (size_t at = 0; at <= kToValueExponents; at += kBlockRows)
      blend.template operator()<kTile>(&kTileSlots[2 * kSlotRunBytes], first.exponents + at, last.exponents + at,
                                       exponents_ + at);
    return {planes_, exponents_};
  }

 private:
  alignas(kCacheLine) uint8_t planes_[(kBlockRows + kTile) * Size];
  uint8_t exponents_[kToValueExponents + kTile];
};
