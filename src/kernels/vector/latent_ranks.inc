// The ranks of one chunk for one row. An index reads all positions, so they lie across the lanes.

class ChunkRanker {
 public:
  static constexpr size_t kMostHeads = kValueVectorsAtOnce == 4 ? 6 : 4;

  ChunkRanker(const latent::RowQueries& queries, const latent::Chunk& own, const latent::Chunk& next)
      : queries_(queries), own_(own), parts_((queries.index.heads() + kMostHeads - 1) / kMostHeads) {
    for (size_t page = 0; page < kPages; ++page) {
      pages_[page] = own.cache->index_page(own.first + std::min<size_t>(page * kBlockRows, own.count - 1));
      fetched_[page] = next.cache->index_page(next.first + std::min<size_t>(page * kBlockRows, next.count - 1)).data;
    }
    const size_t steps = parts_ * (kChunkRows / kPositions) * (kQuads / kQuadsForAFetch);
    fetch_step_ = std::min((kStreamBytes + steps - 1) / steps, kCacheLine);
  }

  void rank(int64_t* ranks) {
    for (size_t part = 0, head = 0; part < parts_; ++part) {
      const size_t count = (queries_.index.heads() - head) / (parts_ - part);
      with_constant<kMostHeads>(count, [&](auto constant) { add_terms<constant>(head); });
      head += count;
    }
    for (size_t t = 0; t < own_.count; t += kLanes) {
      const auto steps = StepLanes::numbered(load_int8(pages_[t / kBlockRows].steps() + t % kBlockRows) & 255);
      int32_t lanes[2][kLanes];
      store(steps.mantissas, lanes[0]);
      store(steps.exponents, lanes[1]);
      MOEHUB_UNROLL for (size_t i = 0; i < kLanes; i += kLanes / 2) {
        const Wide some = multiply_even(reinterpret_cast<Vec>(load_wide(terms_ + t + i)), reinterpret_cast<Vec>(load_wide(lanes[0] + i)))
                          << load_wide(lanes[1] + i);
        std::memcpy(ranks + t + i, &some, sizeof some);
      }
    }
    check();
  }

 private:
  static constexpr size_t kPages = kChunkRows / kBlockRows;
  static_assert(kPages == 2);
  static constexpr size_t kStreamBytes = IndexPage::kBytes / 2;
  static constexpr size_t kVectors = kValueVectorsAtOnce;
  static constexpr size_t kPositions = kVectors * kLanes;
  static constexpr size_t kQuads = latent::kIndexSize / 4;
  // Those of four lines.
  static constexpr size_t kQuadsForAFetch = kCacheLine / kPositions;

  // In this order one register does for the query.
  static MOEHUB_INLINE void add_widened_quads(Vec (&dots)[kVectors], const auto& keys, const auto& query) {
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) dots[v] =
        add_pairs_in_place(dots[v], reinterpret_cast<Vec>(keys[v].even), reinterpret_cast<Vec>(query.even));
    MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) dots[v] =
        add_pairs_in_place(dots[v], reinterpret_cast<Vec>(keys[v].odd), reinterpret_cast<Vec>(query.odd));
  }

  template <size_t Heads>
  __attribute__((noinline)) void add_terms(size_t head) {
    // Where bytes must be widened, the queries' are so only once.
    constexpr bool kWidens = sizeof(SignedQuad) > sizeof(Vec);
    const int32_t* words[Heads];
    SignedQuad widened[kWidens ? kQuads : 1][Heads];
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      words[h] = queries_.index.words(head + h);
      for (size_t quad = 0; kWidens && quad < kQuads; ++quad) widened[quad][h] = signed_quads(splat(words[h][quad * kTile]));
    }
    const uint8_t* const streams[] = {fetched_[0], fetched_[0] + kStreamBytes, fetched_[1], fetched_[1] + kStreamBytes};
    const size_t fetch_step = fetch_step_;
    size_t fetch_at = fetch_at_;
    for (size_t first = 0; first < own_.count; first += kPositions) {
      const uint8_t* const keys = pages_[first / kBlockRows].key(first % kBlockRows);
      Vec dots[Heads][kVectors];
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        MOEHUB_UNROLL for (Vec& dot : dots[h]) dot = splat(queries_.index.corrections()[head + h]);
      }
#pragma GCC unroll 32
      for (size_t quad = 0; quad < kQuads; ++quad) {
        if (quad % kQuadsForAFetch == 0) {
          // Four streams of lines come more quickly than one.
          MOEHUB_UNROLL for (const uint8_t* const stream : streams) __builtin_prefetch(stream + fetch_at);
          fetch_at += fetch_step;
        }
        // Or GCC would load all operands first, and spill them.
        asm volatile("" : "+r"(fetch_at)::"memory");
        UnsignedQuads some[kVectors];
        MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) some[v] =
            unsigned_quads(load(keys + IndexPage::offset_of(v * kLanes) + 4 * kTile * quad));
        MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
          if constexpr (kWidens) {
            add_widened_quads(dots[h], some, widened[quad][h]);
          } else {
            const SignedQuad query = signed_quads(splat(words[h][quad * kTile]));
            MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) dots[h][v] = add_quads_in_place(dots[h][v], some[v], query);
          }
        }
      }
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) {
        Vec terms = head == 0 ? Vec{} : load(terms_ + first + v * kLanes);
        // Both factors fit the low half of a lane.
        MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) terms =
            dot_pairs(terms, max(dots[h][v], Vec{}) >> 6, splat(queries_.index_weights[head + h]));
        store(terms, terms_ + first + v * kLanes);
      }
    }
    fetch_at_ = fetch_at;
  }

  // With their parities the bytes of a tile XOR to zero.
  void check() const {
    finish_reads();
    Vec parities[2] = {};
    for (size_t first = 0; first < own_.count; first += kTile) {
      const IndexPage page = pages_[first / kBlockRows];
      const size_t slot = first % kBlockRows;
      MOEHUB_UNROLL for (size_t i = 0; i < kTile * latent::kIndexSize; i += 2 * sizeof(Vec)) {
        Vec& parity = parities[i / (2 * sizeof(Vec)) % 2];
        parity = add_to_parity(parity, load(page.key(slot) + i), load(page.key(slot) + i + sizeof(Vec)));
      }
      MOEHUB_UNROLL for (size_t i = slot; i < slot + kTile; i += kLanes) parities[0] ^=
          (load_int8(page.steps() + i) ^ load_int8(page.parities() + i)) & 255;
    }
    if (byte_parity(across<Xor>(parities[0] ^ parities[1])[0]) != 0) [[unlikely]]
      LatentCache::report_flip(own_.first, own_.first + own_.count, "in selecting positions");
  }

  const latent::RowQueries& queries_;
  const latent::Chunk& own_;
  size_t parts_;  // of the heads
  IndexPage pages_[kPages];
  const uint8_t* fetched_[kPages];
  size_t fetch_step_;
  size_t fetch_at_ = 0;
  int32_t terms_[kChunkRows];
};

inline void rank_chunk(const latent::RowQueries& queries, const latent::Chunk& own, const latent::Chunk& next,
                       int64_t* ranks) {
  ChunkRanker(queries, own, next).rank(ranks);
}
