// Latent attention of one row over one chunk. All heads share each position, and a selection's positions lie
// anywhere. So heads lie across the lanes until they have their weights, and the cache is read where it is.

constexpr size_t kPositionsAtOnce = kLanes / 2;
// Of heads, and so a *group* of them has two vectors, or one if no more are left.
constexpr size_t kHeadVectorsAtOnce = 2;

// A chunk's rows. Those past its end repeat the last.
struct LatentRows {
  explicit LatentRows(const latent::Chunk& chunk) : count(chunk.count) {
    const LatentCache cache = *chunk.cache;
    for (size_t t = 0; t < count; ++t) starts[t] = cache.attended(chunk.position(t));
    std::fill(starts + count, starts + round_up(count, kTile) + 2 * kPositionsAtOnce, starts[count - 1]);
  }

  size_t count;
  const uint8_t* starts[kChunkRows + 2 * kPositionsAtOnce];
};

// Goes through rows a line at a time, and stays in the last.
class RowFetcher {
 public:
  // Of rows that may begin anywhere in a line.
  MOEHUB_INLINE RowFetcher(const LatentRows& rows, size_t bytes)
      : row_(rows.starts),
        last_(row_ + rows.count - 1),
        bytes_(round_up(bytes + kCacheLine - 1, kCacheLine)),
        next_(*row_),
        end_(next_ + bytes_) {}

  MOEHUB_INLINE void step() {
    __builtin_prefetch(next_);
    next_ += kCacheLine;
    if (next_ != end_) [[likely]] return;
    row_ += row_ < last_;
    next_ = *row_;
    end_ = next_ + bytes_;
  }

 private:
  const uint8_t* const* row_;
  const uint8_t* const* last_;
  size_t bytes_;
  const uint8_t* next_;
  const uint8_t* end_;
};

// latent::term_of() for a vector of heads.
class TermLanes {
 public:
  MOEHUB_INLINE TermLanes(const latent::HeadVectors& queries, size_t head, uint32_t size, int bits)
      : mantissas_(load(queries.mantissas() + head)),
        shifts_(whole_row::score_shift(size, latent::dropped_bits(size, bits)) - load(queries.exponents() + head)),
        drop_(latent::dropped_bits(size, bits)) {}

  MOEHUB_INLINE Vec operator()(Vec dots, Vec key_mantissa, Vec key_exponent) const {
    return (dots >> drop_) * whole(halves(mantissas_) * halves(key_mantissa)) >> max(shifts_ - key_exponent, Vec{});
  }

 private:
  Vec mantissas_;
  Vec shifts_;
  int drop_;
};

template <size_t Vectors>
class LatentGroup {
 public:
  static constexpr size_t kHeads = Vectors * kLanes;

  LatentGroup(const latent::RowQueries& queries, size_t first_head, LatentShape shape, const LatentRows& rows)
      : queries_(queries), first_head_(first_head), shape_(shape), rows_(rows) {}

  // Both `totals` and `sums` are its first head's.
  void attend(RowFetcher& fetcher, ChunkTotal* totals, int32_t* sums) {
    const size_t heads = std::min(queries_.folded.heads() - first_head_, kHeads);
    score();
    weigh();
    for (size_t h = 0; h < heads; ++h) totals[h] = {totals_[h], tops_[h], highs_[h]};
    const size_t parts = (heads + kMostSummedHeads - 1) / kMostSummedHeads;
    for (size_t first = 0; first < shape_.latent; first += sizeof(Vec)) {
      for (size_t part = 0, head = 0; part < parts; ++part) {
        const size_t count = (heads - head) / (parts - part);
        with_constant<kMostSummedHeads>(count, [&](auto constant) {
          this->template sum_latents<constant>(first, head, fetcher, sums + head * shape_.latent + first);
        });
        head += count;
      }
    }
  }

 private:
  // A pass of sum_latents() takes both halves of a vector of bytes if there are registers for that.
  static constexpr size_t kHalvesAtOnce = kValueVectorsAtOnce == 4 ? 2 : 1;
  static constexpr size_t kMostSummedHeads = std::min<size_t>(kHalvesAtOnce == 2 ? 6 : 5, kHeads);

  // Of `bytes` of each row, from `offset`. It fetches the same of the rows two turns later.
  template <bool InPairs>
  __attribute__((noinline)) void multiply(const latent::HeadVectors& queries, const uint8_t* const* rows, size_t offset,
                                          size_t bytes, Vec (*out)[Vectors]) const {
    Vec dots[kPositionsAtOnce][Vectors];
    const int32_t* words[Vectors];
    MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) {
      words[v] = queries.words(first_head_ + v * kLanes);
      MOEHUB_UNROLL for (auto& of_row : dots) of_row[v] = load(queries.corrections() + first_head_ + v * kLanes);
    }
    constexpr size_t kWords = kCacheLine / sizeof(int32_t);
    size_t at = offset;
    do {
      MOEHUB_UNROLL for (size_t word = 0; word < kWords; ++word) {
        constexpr size_t kWordsForAFetch = kWords / kPositionsAtOnce;
        if (word % kWordsForAFetch == 0) __builtin_prefetch(rows[2 * kPositionsAtOnce + word / kWordsForAFetch] + at);
        // Or GCC would load the whole line's operands first, and spill them.
        asm volatile("" : "+r"(at));
        Vec some[Vectors];
        SignedQuad quads[Vectors];
        MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) quads[v] = signed_quads(some[v] = load(words[v] + word * kTile));
        MOEHUB_UNROLL for (size_t t = 0; t < kPositionsAtOnce; ++t) {
          const Vec key = settled(splat_bytes(rows[t] + at + word * sizeof(int32_t)));
          MOEHUB_UNROLL for (size_t v = 0; v < Vectors; ++v) dots[t][v] =
              InPairs ? add_pairs_in_place(dots[t][v], key, some[v]) : add_quads_in_place(dots[t][v], unsigned_quads(key), quads[v]);
        }
      }
      MOEHUB_UNROLL for (const int32_t*& own : words) own += kWords * kTile;
      at += kCacheLine;
    } while (at < offset + bytes);
    MOEHUB_UNROLL for (size_t n = 0; n < kPositionsAtOnce * Vectors; ++n) out[n / Vectors][n % Vectors] = dots[n / Vectors][n % Vectors];
  }

  __attribute__((noinline)) void score() {
    const size_t count = round_up(rows_.count, kPositionsAtOnce);
    const size_t to_steps = shape_.attended_bytes() - 2;
    Vec rotated_dots[kChunkRows][Vectors];
    int32_t numbers[2][kChunkRows];
    for (size_t first = 0; first < count; first += kPositionsAtOnce) {
      const uint8_t* const* const rows = rows_.starts + first;
      for (size_t t = 0; t < kPositionsAtOnce; ++t) __builtin_prefetch(rows[2 * kPositionsAtOnce + t] + to_steps);
      multiply<false>(queries_.folded, rows, 0, shape_.latent, scores_ + first);
      multiply<true>(queries_.rotated, rows, shape_.latent, 2 * shape_.rotated, rotated_dots + first);
    }
    for (size_t t = 0; t < round_up(count, kLanes); ++t) {
      for (size_t part = 0; part < 2; ++part) numbers[part][t] = rows_.starts[t][to_steps + part];
    }
    for (size_t part = 0; part < 2; ++part) {
      for (size_t t = 0; t < count; t += kLanes) {
        const auto steps = StepLanes::numbered(load(numbers[part] + t));
        store(steps.mantissas, mantissas_[part] + t);
        store(steps.exponents, exponents_[part] + t);
      }
    }
    for (size_t v = 0; v < Vectors; ++v) {
      const TermLanes latent_term(queries_.folded, first_head_ + v * kLanes, shape_.latent, 8);
      const TermLanes rotated_term(queries_.rotated, first_head_ + v * kLanes, shape_.rotated, latent::kRotatedBits);
      Vec top = splat(INT32_MIN);
      Vec high = top;
      // Without the repeats, or a bit that flips between them could leave a total of 0.
      for (size_t t = 0; t < rows_.count; ++t) {
        const Vec exponent = splat(exponents_[0][t]);
        const Vec sum = latent_term(scores_[t][v], splat(mantissas_[0][t]), exponent) +
                        rotated_term(rotated_dots[t][v], splat(mantissas_[1][t]), splat(exponents_[1][t]));
        scores_[t][v] = clamp(sum, -kWholeRowRanges.value_limit, kWholeRowRanges.value_limit);
        top = max(top, scores_[t][v] >> 8);
        high = max(high, (scores_[t][v] >> 8) + exponent);
      }
      store(top, tops_ + v * kLanes);
      store(high, highs_ + v * kLanes);
    }
  }

  __attribute__((noinline)) void weigh() {
    for (size_t v = 0; v < Vectors; ++v) {
      const Vec top = load(tops_ + v * kLanes);
      const Vec high = load(highs_ + v * kLanes);
      Vec total{};
      Vec sum{};
      const auto weight_of = [&](size_t t) __attribute__((always_inline)) {
        const Vec weight = weigh_lanes(scores_[t][v], top, high, {splat(mantissas_[0][t]), splat(exponents_[0][t])}, total);
        sum += weight;
        return weight;
      };
      for (size_t t = 0; t < rows_.count; t += 2)
        store(weight_of(t) | (t + 1 < rows_.count ? weight_of(t + 1) << 16 : Vec{}), weights_[t / 2] + v * kLanes);
      store(total, totals_ + v * kLanes);
      store(sum * -kUnsignedOffset, corrections_ + v * kLanes);
    }
  }

  // Within each 16 bytes, the int16s of one half of `a` and of `b` in turn.
  template <size_t Half, size_t... Index>
  static MOEHUB_INLINE Halves interleave(Halves a, Halves b, std::index_sequence<Index...> /*all*/) {
    return __builtin_shufflevector(a, b, (Index % 2 * sizeof...(Index) + Index / 8 * 8 + 4 * Half + Index % 8 / 2)...);
  }

  // For a vector of each row's bytes from `first`.
  template <size_t Heads, size_t FirstHalf = 0>
  __attribute__((noinline)) void sum_latents(size_t first, size_t head, RowFetcher& shared_fetcher, int32_t* out) const {
    using Unsigned = uint16_t __attribute__((vector_size(sizeof(Vec))));
    constexpr std::make_index_sequence<2 * kLanes> kEachHalf;
    constexpr size_t kVectors = 2 * kHalvesAtOnce;
    RowFetcher fetcher = shared_fetcher;
    // Of the even and the odd bytes of each half.
    Vec sums[Heads][kVectors];
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      MOEHUB_UNROLL for (Vec& sum : sums[h]) sum = splat(corrections_[head + h]);
    }
    const uint8_t* const* rows = rows_.starts;
    const uint8_t* const* const end = rows + rows_.count;
    const int32_t* weights = weights_[0] + head;
    do {
      fetcher.step();
      const Halves a = halves(load(rows[0] + first));
      const Halves b = halves(load(rows[1] + first));
      const Unsigned both[] = {reinterpret_cast<Unsigned>(interleave<FirstHalf>(a, b, kEachHalf)),
                               reinterpret_cast<Unsigned>(interleave<1>(a, b, kEachHalf))};
      Vec pairs[kVectors];
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) pairs[v] = reinterpret_cast<Vec>(v % 2 == 0 ? both[v / 2] & 0xff : both[v / 2] >> 8);
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        const Vec weight = splat_bytes(weights + h);
        MOEHUB_UNROLL for (size_t v = 0; v < kVectors; ++v) sums[h][v] = add_pairs_in_place(sums[h][v], pairs[v], weight);
      }
      weights += kHeads;
      rows += 2;
    } while (rows < end);
    shared_fetcher = fetcher;
    const size_t stride = shape_.latent;
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      MOEHUB_UNROLL for (size_t v = 0; v < kVectors; v += 2) {
        const Vec in_order[] = {shuffle<interleaved<1, 0>>(sums[h][v], sums[h][v + 1], kEachLane),
                                shuffle<interleaved<1, 2>>(sums[h][v], sums[h][v + 1], kEachLane)};
        MOEHUB_UNROLL for (size_t i = 0; i < 2 * kLanes; i += 4) {
          const size_t lane = i % kLanes;
          std::memcpy(out + h * stride + 4 * (lane + 2 * FirstHalf + v + i / kLanes),
                      reinterpret_cast<const int32_t*>(&in_order[i / kLanes]) + lane, 4 * sizeof(int32_t));
        }
      }
    }
    if constexpr (FirstHalf + kHalvesAtOnce < 2) sum_latents<Heads, 1>(first, head, shared_fetcher, out);
  }

  Vec scores_[kChunkRows][Vectors];
  int32_t weights_[kChunkRows / 2][kHeads];  // two positions' in each
  // The latents' steps, and then the rotated keys'.
  int32_t mantissas_[2][kChunkRows];
  int32_t exponents_[2][kChunkRows];
  int32_t tops_[kHeads];
  int32_t highs_[kHeads];
  int32_t totals_[kHeads];
  int32_t corrections_[kHeads];
  const latent::RowQueries& queries_;
  size_t first_head_;
  LatentShape shape_;
  const LatentRows& rows_;
};

// With its parity each row's bytes XOR to zero.
__attribute__((noinline)) inline bool are_intact(const LatentRows& rows, LatentShape shape) {
  const size_t to_steps = shape.attended_bytes() - 2;
  finish_reads();
  Vec parities[2] = {};
  uint8_t rest = 0;
  for (const uint8_t* const row : std::span(rows.starts, rows.count)) {
    for (size_t i = 0; i < to_steps; i += kCacheLine) {
      MOEHUB_UNROLL for (size_t v = 0; v < kCacheLine; v += sizeof(Vec)) parities[0] ^= load(row + i + v);
      std::swap(parities[0], parities[1]);
    }
    rest ^= row[to_steps] ^ row[to_steps + 1] ^ row[to_steps + 2];
  }
  return byte_parity(across<Xor>(parities[0] ^ parities[1])[0]) == rest;
}

inline void attend_to_latents(const latent::RowQueries& queries, const latent::Chunk& own, const latent::Chunk& next,
                              ChunkTotal* totals, int32_t* sums) {
  const LatentShape shape = own.cache->shape;
  const LatentRows rows(own);
  const LatentRows next_rows(next);
  RowFetcher fetcher(next_rows, shape.attended_bytes() + 1);
  const size_t heads = queries.folded.heads();
  for (size_t head = 0; head < heads; head += kHeadVectorsAtOnce * kLanes) {
    with_constant<kHeadVectorsAtOnce>(round_up(heads - head, kLanes) / kLanes, [&](auto vectors) __attribute__((noinline)) {
      LatentGroup<vectors>(queries, head, shape, rows).attend(fetcher, totals + head, sums + head * shape.latent);
    });
  }
  if (!are_intact(rows, shape)) [[unlikely]]
    LatentCache::report_flip(own.position(0), own.position(own.count - 1) + 1, "in attention");
}
