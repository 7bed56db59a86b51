// How long_attention.inc fetches. A *plane* is the keys or the values of one KV head in one page.

// The pages that neighbouring rows read.
class PageRun {
 public:
  MOEHUB_INLINE PageRun(const Attention& first, const Attention& last)
      : start(first.first / kBlockRows * kBlockRows),
        count((last.last - start) / kBlockRows + 1),
        stride_(first.cache.stride),
        pages_(first.cache.pages + start / kBlockRows * stride_),
        to_keys_(first.cache.offset_in_page() + kExponentBytesInAPage) {}

  MOEHUB_INLINE const uint8_t* keys(size_t page) const { return pages_[page * stride_] + to_keys_; }

  uint32_t start;  // a position
  size_t count;

 private:
  size_t stride_;
  uint8_t* const* pages_;
  size_t to_keys_;
};

// Planes are read in turns: one run's keys, its values, and the next run's keys. This finds a turn's plane, and
// starts fetching the parities and exponents that come with keys.
template <uint32_t Size>
MOEHUB_INLINE const uint8_t* plane_at(size_t turn, const PageRun& own, const PageRun& next) {
  if (turn - own.count < own.count) return own.keys(turn - own.count) + kPlaneBytes<Size>;
  const uint8_t* const keys =
      turn < own.count ? own.keys(turn) : next.keys(std::min(turn - 2 * own.count, next.count - 1));
  MOEHUB_UNROLL for (size_t i = kBlockRows + kExponentBytesInAPage; i > 0; i -= kCacheLine) __builtin_prefetch(keys - i);
  return keys;
}

// Fetches planes while one is read. Each of the Sharers that read it fetches a part.
//
// AMD's processors drop a fetch for which they have no room, and their own fetching, which would make up for that,
// loses its way at a plane's end. So lines are asked for one at a time, and twice (journal/dropped-fetches.md).
// tile_fetcher.inc says what it is to spare the caches.
template <uint32_t Size, size_t Sharers, bool SparesCaches>
class PlaneFetcher {
 public:
  static constexpr size_t kLinesReadInAStep = Sharers;
  // More sharers ask so slowly that few are dropped.
  static constexpr bool kAsksTwice = Sharers <= 2;
  // To the near plane, and from there to the far one.
  static constexpr size_t kTurnsAhead =
      std::max<size_t>((Sharers == 1 ? kPrefetchBytes : kCachePrefetchBytes) / kPlaneBytes<Size>, 1);

  MOEHUB_INLINE PlaneFetcher(const uint8_t* near, const uint8_t* far, size_t sharer)
      : near_(near + sharer % Sharers * kPart), far_(far + sharer % Sharers * kPart) {}

  MOEHUB_INLINE void step() {
    __builtin_prefetch(near_, 0, kLocality);
    if (kAsksTwice) __builtin_prefetch(far_, 0, kLocality);
    // Or GCC would gather a loop's fetches at its start.
    asm volatile("");
    near_ += kCacheLine;
    far_ += kCacheLine;
  }

 private:
  static constexpr size_t kPart = kPlaneBytes<Size> / Sharers;
  static constexpr int kLocality = SparesCaches ? 0 : 3;

  const uint8_t* near_;
  const uint8_t* far_;
};
