// The check of cache rows. With their parities, the bytes of a tile XOR to zero. Every kernel of attention must add
// each part of each tile here after its last read of it, while it is still at hand. flipped_attention_test.cc fails for a
// kernel that leaves one out. journal/parity-of-rows.md has the other designs.

// Parities count as exponents.
enum RowParts : uint8_t { kKeyBytes = 1, kValueBytes = 2, kExponentBytes = 4, kWholeRows = 7 };

// For one stream at a time, since two that share a page would cancel each other's flip.
template <HeadShape Shape>
class RowCheck {
 public:
  // Of the tiles that neighbouring `rows` read. Those that the first of `later` reads again are left to it, so a
  // prompt checks each once.
  MOEHUB_INLINE RowCheck(std::span<const Attention> rows, std::span<const Attention> later)
      : cache_(&rows.front().cache),
        from_(rows.front().first / kTile * kTile),
        to_(!later.empty() && later.front().follows(rows.back()) ? later.front().first / kTile * kTile
                                                                 : round_up(rows.back().last + 1, kTile)) {}

  // Those of its tiles that lie in the page which begins at position `start`.
  template <int Parts>
  MOEHUB_INLINE void add_page(const uint8_t* keys, uint32_t start) {
    const uint8_t* const exponents = keys - Shape.exponent_bytes * kBlockRows;
    if (from_ <= start && start + kBlockRows <= to_) return add<Parts, kBlockRows>({keys, exponents});
    for (size_t slot = std::max(from_, start) - start; slot < kBlockRows && start + slot < to_; slot += kTile)
      add<Parts, kTile>({keys + slot * Shape.size, exponents + slot});
  }
  // All parts of all of its tiles. `tiles` begins with the first that the rows read.
  MOEHUB_INLINE void add_tiles(const CacheTile* tiles) {
    for (const CacheTile tile : std::span(tiles, (to_ - from_) / kTile)) add<kWholeRows, kTile>(tile);
  }

  // Once all parts are added.
  MOEHUB_INLINE void finish() const {
    const Parity parity = across<Xor>(even_ ^ odd_)[0] ^ bytes_[0] ^ bytes_[1] ^ bytes_[2] ^ bytes_[3];
    if (byte_parity(parity) != 0) [[unlikely]]
      cache_->report_flip(from_, to_, "in attention");
  }

 private:
  static constexpr size_t kPlanes = Shape.planes();
  using TileBytes __attribute__((vector_size(kTile), aligned(1), may_alias)) = int32_t;

  template <int Parts, size_t Slots>
  MOEHUB_INLINE void add(CacheTile first) {
    MOEHUB_UNROLL for (size_t plane = 0; plane < kPlanes; ++plane) {
      if (Parts & (plane == 1 ? kValueBytes : kKeyBytes)) add_bytes<Slots * Shape.size>(first.keys + plane * kBlockRows * Shape.size);
    }
    if ((Parts & kExponentBytes) == 0) return;
    MOEHUB_UNROLL for (size_t i = 0; i <= Shape.exponent_bytes; ++i) add_bytes<Slots>(first.exponents - kBlockRows + i * kBlockRows);
  }

  template <size_t Count>
  MOEHUB_INLINE void add_bytes(const uint8_t* from) {
    if constexpr (Count == kTile) {
      bytes_ ^= *reinterpret_cast<const TileBytes*>(from);
    } else {
      Vec even = even_;
      Vec odd = odd_;
#pragma GCC unroll 16
      for (size_t i = 0; i < Count; i += 2 * sizeof(Vec)) {
        const Vec sum = even ^ load(from + i) ^ load(from + i + sizeof(Vec));
        even = odd;
        odd = sum;
      }
      even_ = even;
      odd_ = odd;
    }
  }

  Vec even_{};
  Vec odd_{};
  TileBytes bytes_{};
  const HeadCache* cache_;
  uint32_t from_;
  uint32_t to_;
};
