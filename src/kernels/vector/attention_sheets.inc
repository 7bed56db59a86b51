// Attention for heads of 64 and 128. The queries that read one KV head, of one row or of a prompt's
// neighbouring rows, form a *sheet*, which goes through the positions a chunk at a time.
//
// `Dots` multiplies, with vectors or with tiles:
//   set_query()       takes a quantized query
//   multiply_keys()   a group's products with a chunk's keys, which keep an offset of kKeyOffset
//   store_weights()   takes some of a query's weights
//   multiply_values() the group's weighted sums of the chunk's values
// A `Softmax` is the rest of one query's attention, in one arithmetic:
//   begin()           rotates and quantizes the query
//   score(), weigh()  turn a chunk's products into scores, and those into weights
//   add(), finish()   take the chunk's sums, and write the output
//   kNeedsAllScores   whether every chunk must be scored before the first is weighed
//   kShape            that of the rows

constexpr int32_t kMaskedScore = -(1 << 30);
constexpr size_t kMostQueriesInASheet = 64;
using ChunkScores = int32_t[Attention::kScoresInAChunk];

// The slots [from, to) of the kChunkRows positions that begin at `start`.
struct Chunk {
  MOEHUB_INLINE Chunk(const HeadCache& cache, uint32_t start, uint32_t first, uint32_t last, uint32_t multiple)
      : start(start),
        from((std::max(first, start) - start) / multiple * multiple),
        to(round_up(std::min(last - start + 1, kChunkRows), multiple)) {
    for (uint32_t slot = from / kBlockRows * kBlockRows; slot < to; slot += kBlockRows)
      pages[slot / kBlockRows] = cache.page_of(start + slot);
  }

  MOEHUB_INLINE const HeadPage& page_of(size_t slot) const { return pages[slot / kBlockRows]; }
  // `slot` is a multiple of kTile.
  MOEHUB_INLINE const uint8_t* tile(size_t plane, size_t slot) const {
    return page_of(slot).plane(plane) + slot % kBlockRows * page_of(slot).shape.size;
  }
  MOEHUB_INLINE Vec key_exponents(size_t slot) const {
    return load_int8(page_of(slot).exponents() + slot % kBlockRows) & 255;
  }
  MOEHUB_INLINE Vec value_exponents(size_t slot) const {
    return load_int8(page_of(slot).value_exponents() + slot % kBlockRows) & 255;
  }

  size_t start;
  size_t from;
  size_t to;
  HeadPage pages[kChunkRows / kBlockRows];
};

// Calls body(slot, mask) for each vector of a chunk's slots. `mask(scores)` replaces the scores of those that
// the attention does not reach, which may hold anything.
MOEHUB_INLINE void for_each_vector(const Chunk& chunk, const Attention& attention, const auto& body) {
  const auto first = static_cast<int32_t>(attention.first - chunk.start);
  const auto end = static_cast<int32_t>(attention.last + 1 - chunk.start);
  const auto to = static_cast<ptrdiff_t>(chunk.to);
  const ptrdiff_t last_whole = std::min<ptrdiff_t>(end, to) - kLanes;
  for (auto slot = static_cast<ptrdiff_t>(chunk.from); slot < to; slot += kLanes) {
    if (slot >= first) {
#pragma GCC unroll 2
      for (; slot <= last_whole; slot += kLanes)
        body(slot, [&](Vec scores) __attribute__((always_inline)) { return scores; });
      if (slot == to) break;
    }
    const Vec slots = lane_numbers() + static_cast<int32_t>(slot);
    body(slot, [&](Vec scores) __attribute__((always_inline)) {
      return ((slots < first) | (slots >= end)) ? splat(kMaskedScore) : scores;
    });
  }
}

// As int16, in order. They saturate.
MOEHUB_INLINE Vec halves_of(Vec first, Vec second) {
  const Vec packed = pack_halves(first, second);
  constexpr auto kSource = [](size_t lane) {
    return lane % (kLanes / 2) / 2 * 4 + lane / (kLanes / 2) * 2 + lane % 2;
  };
  return shuffle<kSource>(packed, packed, kEachLane);
}

// Fetches rows at an even pace during the work on those before them.
class ChunkFetcher {
 public:
  enum Parts : uint8_t { kKeys = 1, kValues = 2, kBoth = 3 };

  // Work is counted in products of one query and one key. Scoring and weighing one come to about as much,
  // and its value to twice that.
  ChunkFetcher(size_t products, Parts worked_on)
      : work_(products * ((worked_on & kKeys ? 1 : 0) + (worked_on & kValues ? 3 : 0))) {}

  void add(const Chunk& chunk, Parts part) {
    for (size_t slot = chunk.from; slot < chunk.to; slot = round_up(slot + 1, kBlockRows)) {
      const HeadPage& page = chunk.page_of(slot);
      add(page.parities(), page.keys() - page.parities());
      const size_t length = (std::min(round_up(slot + 1, kBlockRows), chunk.to) - slot) * page.shape.size;
      for (size_t plane = 0; plane < page.shape.planes(); ++plane) {
        if (part & (plane == 1 ? kValues : kKeys)) add(chunk.tile(plane, slot), length);
      }
    }
    rate_ = (bytes_ * kOne + work_ - 1) / work_;
  }

  // What is to be fetched during so much work.
  MOEHUB_INLINE Fetcher take(size_t work) {
    size_t bytes = (work * rate_ + kOne - 1) / kOne;
    while (next_ + bytes > end_) [[unlikely]] {
      if (begun_ == count_) {
        bytes = end_ - next_;
        break;
      }
      Fetcher(next_, end_ - next_).step();
      bytes -= end_ - next_;
      std::tie(next_, end_) = ranges_[begun_++];
    }
    return {std::exchange(next_, next_ + bytes), static_cast<uint32_t>(bytes)};
  }

 private:
  static constexpr size_t kOne = 1 << 10;  // byte

  void add(const uint8_t* from, size_t bytes) {
    const auto start = reinterpret_cast<uintptr_t>(from);
    if (count_ == 0 || ranges_[count_ - 1].second != start) ranges_[count_++].first = start;
    ranges_[count_ - 1].second = start + bytes;
    bytes_ += bytes;
  }

  std::pair<uintptr_t, uintptr_t> ranges_[4 * kChunkRows / kBlockRows];
  size_t count_ = 0;
  size_t begun_ = 0;
  uintptr_t next_ = 0;
  uintptr_t end_ = 0;
  size_t work_;
  size_t bytes_ = 0;
  size_t rate_ = 0;
};

inline size_t neighbours_in(std::span<const Attention> attentions, size_t most_queries) {
  size_t count = 1;
  for (; count < std::min(attentions.size(), most_queries / attentions[0].heads); ++count) {
    if (!attentions[count].follows(attentions[count - 1])) break;
  }
  return count;
}

template <typename Dots, typename Softmax>
class Sheet {
 public:
  static constexpr size_t kMostQueries = Softmax::kNeedsAllScores ? Attention::kQueriesWithScores : kMostQueriesInASheet;

  // Of each attention's heads from `first_head`, as many as fit.
  Sheet(std::span<const Attention> attentions, size_t first_head, int32_t* scratch)
      : dots_(std::min(attentions.size() * attentions[0].heads - first_head, kMostQueries)),
        scores_(reinterpret_cast<ChunkScores*>(scratch)) {
    for (const Attention& attention : attentions) {
      for (size_t head = first_head; head < attention.heads && count_ < kMostQueries; ++head, ++count_) {
        Vec quantized[kSize / kLanes];
        Query& query = queries_[count_];
        query.softmax.begin(attention, head, quantized);
        Vec sum{};
        MOEHUB_UNROLL for (const Vec v : quantized) sum += v;
        query.attention = &attention;
        query.correction = -Dots::kKeyOffset * sum_across(sum);
        dots_.set_query(count_, quantized);
      }
    }
  }

  // `later` is what will be read afterwards.
  void attend(std::span<const Attention> later) {
    const Attention* const next = later.empty() ? nullptr : later.data();
    Check check({queries_[0].attention, queries_[count_ - 1].attention + 1}, later);
    if constexpr (Softmax::kNeedsAllScores) {
      pass(ChunkFetcher::kKeys, queries_[0].attention, ChunkFetcher::kValues, check);
      pass(ChunkFetcher::kValues, next, ChunkFetcher::kKeys, check);
    } else {
      pass(ChunkFetcher::kBoth, next, ChunkFetcher::kBoth, check);
    }
    check.finish();
    for (const Query& query : std::span(queries_, count_)) query.softmax.finish();
  }

 private:
  static constexpr size_t kSize = Dots::kSize;
  using Parts = ChunkFetcher::Parts;
  using Check = RowCheck<Softmax::kShape>;

  struct Query {
    Softmax softmax;
    const Attention* attention;
    uint32_t correction;
  };

  // What the attentions from `first` to `last` read of it.
  static Chunk chunk_at(uint32_t start, const Attention& first, const Attention& last) {
    return {first.cache, start, first.first, last.last, Dots::kSlotsAtOnce};
  }

  template <int Checked>
  static void add_chunk(const Chunk& chunk, Check& check) {
    for (size_t slot = chunk.from / kBlockRows * kBlockRows; slot < chunk.to; slot += kBlockRows)
      check.template add_page<Checked>(chunk.page_of(slot).keys(), chunk.start + slot);
  }

  void pass(Parts parts, const Attention* next, Parts next_parts, Check& check) {
    const Attention& first = *queries_[0].attention;
    const Attention& last = *queries_[count_ - 1].attention;
    ChunkScores* scores = scores_;
    for (uint32_t start = first.first / kChunkRows * kChunkRows; start <= last.last; start += kChunkRows) {
      const Chunk chunk = chunk_at(start, first, last);
      ChunkFetcher fetcher(count_ * (chunk.to - chunk.from), parts);
      if (start + kChunkRows <= last.last) {
        fetcher.add(chunk_at(start + kChunkRows, first, last), parts);
      } else if (next != nullptr) {
        fetcher.add(chunk_at(next->first / kChunkRows * kChunkRows, *next, *next), next_parts);
      }
      const typename Softmax::Steps steps(chunk);
      // At a sheet's ends, some of its rows may not reach the chunk.
      size_t from = 0;
      size_t to = count_;
      while (queries_[from].attention->last < start) ++from;
      while (queries_[to - 1].attention->first >= start + kChunkRows) --to;
      for (; from < to; from += Dots::kQueriesAtOnce) {
        const size_t count = std::min(to - from, Dots::kQueriesAtOnce);
        if (parts & ChunkFetcher::kKeys) {
          score(chunk, steps, from, count, scores, fetcher);
          if (from + count == to) add_chunk<kKeyBytes>(chunk, check);
        }
        if (parts & ChunkFetcher::kValues) weigh(chunk, steps, from, count, scores, fetcher);
        if (Softmax::kNeedsAllScores) scores += count;
      }
      if (parts & ChunkFetcher::kValues) add_chunk<kValueBytes | kExponentBytes>(chunk, check);
    }
  }

  __attribute__((noinline)) void score(const Chunk& chunk, const typename Softmax::Steps& steps, size_t first,
                                       size_t count, ChunkScores* scores, ChunkFetcher& fetcher) {
    dots_.multiply_keys(chunk, first, count, scores, fetcher);
    for (Query& query : std::span(queries_ + first, count))
      query.softmax.score(steps, *query.attention, query.correction, *scores++);
  }

  __attribute__((noinline)) void weigh(const Chunk& chunk, const typename Softmax::Steps& steps, size_t first,
                                       size_t count, const ChunkScores* scores, ChunkFetcher& fetcher) {
    for (size_t i = 0; i < count; ++i) {
      Fetcher own = fetcher.take(chunk.to - chunk.from).in_steps((chunk.to - chunk.from) / (2 * kLanes));
      const auto take = [&](size_t slot, Vec weights) __attribute__((always_inline)) {
        own.step();
        dots_.store_weights(i, slot, weights);
      };
      queries_[first + i].softmax.weigh(steps, scores[i], take);
    }
    Vec sums[Dots::kQueriesAtOnce][kSize / kLanes];
    dots_.multiply_values(chunk, count, sums, fetcher);
    for (size_t i = 0; i < count; ++i) queries_[first + i].softmax.add(sums[i]);
  }

  Dots dots_;
  Query queries_[kMostQueries];
  size_t count_ = 0;
  ChunkScores* scores_;
};

template <typename Dots, typename Softmax>
__attribute__((noinline)) void attend_in_sheets(std::span<const Attention> attentions, int32_t* scratch) {
  using OwnSheet = Sheet<Dots, Softmax>;
  while (!attentions.empty()) {
    const auto own = attentions.first(neighbours_in(attentions, OwnSheet::kMostQueries));
    attentions = attentions.subspan(own.size());
    for (size_t head = 0; head < own[0].heads; head += OwnSheet::kMostQueries)
      OwnSheet(own, head, scratch).attend(attentions);
  }
}
