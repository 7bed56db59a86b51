// Attention over many pages, in the narrow or the wide arithmetic. Up to four groups of heads, of one row or of a
// prompt's neighbouring rows, read each page in turn: first all the keys, and then all the values.

constexpr size_t kPanelsInAPage = kBlockRows / kPanelOutputs;
constexpr size_t kMostGroups = 4;

template <uint32_t Size, uint32_t Heads>
class alignas(kCacheLine) HeadGroup {
 public:
  using Softmax = SoftmaxOf<Size, Heads>;
  using PageScores = typename Softmax::Panel[kPanelsInAPage];
  static_assert(kMostGroups * sizeof(PageScores) <= kBlockRows * Attention::kScratchForAPosition * sizeof(int32_t));

  __attribute__((flatten, noinline)) HeadGroup(const Attention& attention, size_t first_head)
      : queries_(attention.queries + first_head * Size, *attention.rotation),
        softmax_(attention, queries_.exponents),
        first_(attention.first),
        last_(attention.last),
        out_(attention.out + first_head * Size) {
    // GCC would clear them with a string instruction, which is slow to start.
    const Vec zero = splat(unknown(0));
    const auto wide_zero = reinterpret_cast<Wide>(zero);
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
      recent_totals_[h] = zero;
      totals_[h] = wide_zero;
      MOEHUB_UNROLL for (Vec& sum : recent_sums_[h]) sum = zero;
      MOEHUB_UNROLL for (WideSums& sum : sums_[h]) sum = {wide_zero, wide_zero};
    }
  }

  // `start` is the page's first position.
  __attribute__((flatten, noinline)) void score(const uint8_t* keys, int32_t start, PageScores& scores, auto fetcher) {
    CacheTile next{keys, keys - kExponentBytesInAPage};
    for (auto& panel : std::span(scores, panels_from(start))) {
      PanelTiles tiles{first_ - start, last_ - start};
      MOEHUB_UNROLL for (CacheTile& tile : tiles.tiles) {
        tile = next;
        next = {next.keys + size_t{kTile} * Size, next.exponents + kTile};
      }
      queries_.score(tiles, softmax_, panel, fetcher);
      start += kPanelOutputs;
    }
  }

  MOEHUB_INLINE bool is_scored() { return softmax_.is_scored(); }

  __attribute__((flatten, noinline)) void weigh(const uint8_t* values, int32_t start, const PageScores& scores,
                                                auto fetcher) {
    const size_t panels = panels_from(start);
    if (panels == 0) return;
    if (start % kMostRecentSlots == 0 && start > first_) widen();
    alignas(kCacheLine) PanelHalves weights[kPanelsInAPage][Heads];
    Vec totals[Heads] = {};
    for (size_t panel = 0; panel < panels; ++panel)
      softmax_.weigh(scores[panel], start + panel * kPanelOutputs, totals, weights[panel]);
    MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) recent_totals_[h] += totals[h];

    using Sums = ValueSums<Size, Heads>;
    size_t first = 0;
    do {
      const auto values_of = [&](size_t tile) { return values + tile * kTile * Size; };
      const Sums sums(values_of, panels * kTilesInAPanel, first * kLanes, weights, fetcher);
      MOEHUB_UNROLL for (size_t h = 0; h < Heads; ++h) {
        MOEHUB_UNROLL for (size_t v = 0; v < Sums::kVectors; ++v) recent_sums_[h][first + v] += sums.of(h, v);
      }
      first += Sums::kVectors;
    } while (Sums::kVectors < Size / kLanes && first < unknown(Size / kLanes));
  }

  __attribute__((flatten, noinline)) void finish() {
    widen();
    for (size_t h = 0; h < Heads; ++h) {
      const Rescaling rescaling = attention_rescaling(kArithmetic, sum_across_wide(totals_[h])[0], softmax_.gap(h));
      for (size_t v = 0; v < Size / kLanes; ++v) store(sums_[h][v].scaled(rescaling), out_ + h * Size + v * kLanes);
    }
  }

 private:
  // Whose weighted values fit in 32 bits.
  static constexpr int32_t kMostRecentSlots = 512;

  MOEHUB_INLINE size_t panels_from(int32_t start) const {
    return unknown(round_up(std::clamp<int32_t>(last_ + 1 - start, 0, kBlockRows), kPanelOutputs) / kPanelOutputs);
  }

  __attribute__((noinline)) void widen() {
    for (size_t h = 0; h < Heads; ++h) {
      totals_[h] += sum_neighbours(recent_totals_[h]);
      recent_totals_[h] = Vec{};
      for (size_t v = 0; v < Size / kLanes; ++v) {
        sums_[h][v] = sums_[h][v].plus(recent_sums_[h][v]);
        recent_sums_[h][v] = Vec{};
      }
    }
  }

  Queries<Size, Heads> queries_;
  Softmax softmax_;
  Vec recent_totals_[Heads];
  Vec recent_sums_[Heads][Size / kLanes];
  Wide totals_[Heads];
  WideSums sums_[Heads][Size / kLanes];
  int32_t first_;
  int32_t last_;
  int32_t* out_;
};

template <uint32_t Size, uint32_t Heads, size_t Sharers, bool SparesCaches = false>
__attribute__((noinline)) void attend_groups(std::span<HeadGroup<Size, Heads>> groups, PageRun own,
                                             PageRun next, const RowCheckOf<Size>& unbegun, int32_t* scratch) {
  using Fetcher = PlaneFetcher<Size, Sharers, SparesCaches>;
  using PageScores = typename HeadGroup<Size, Heads>::PageScores;
  // With fewer, fetching them costs more than it gains.
  constexpr size_t kMostScoreBytesAtHand = 3 << 20;
  const bool fetches_scores = own.count * groups.size() * sizeof(PageScores) > kMostScoreBytesAtHand;
  RowCheckOf<Size> check = unbegun;
  const auto pass = [&]<bool OverKeys>() __attribute__((always_inline)) {
    auto* scores = reinterpret_cast<PageScores*>(scratch);
    for (size_t page = 0; page < own.count; ++page) {
      const size_t turn = OverKeys ? page : own.count + page;
      const uint8_t* const near = plane_at<Size>(turn + Fetcher::kTurnsAhead, own, next);
      const uint8_t* const far = Fetcher::kAsksTwice ? plane_at<Size>(turn + 2 * Fetcher::kTurnsAhead, own, next) : near;
      const int32_t start = own.start + page * kBlockRows;
      for (size_t i = 0; i < (Sharers == 1 ? 1 : groups.size()); ++i, ++scores) {
        for (size_t line = 0; fetches_scores && line < sizeof *scores; line += kCacheLine)
          __builtin_prefetch(reinterpret_cast<const uint8_t*>(scores + 2) + line);
        if constexpr (OverKeys) {
          groups[i].score(own.keys(page), start, *scores, Fetcher(near, far, i));
        } else {
          groups[i].weigh(own.keys(page) + kPlaneBytes<Size>, start, *scores, Fetcher(near, far, i));
        }
      }
      check.template add_page<OverKeys ? kKeyBytes | kExponentBytes : kValueBytes>(own.keys(page), start);
    }
  };
  for (bool are_scored = false; !are_scored;) {
    check = unbegun;
    pass.template operator()<true>();
    are_scored = true;
    for (auto& group : groups) are_scored &= group.is_scored();
  }
  pass.template operator()<false>();
  check.finish();
  for (auto& group : groups) group.finish();
}

// Of each row's heads from `first`: as many as make groups of Heads, and then the rest.
template <uint32_t Size, uint32_t Heads>
__attribute__((noinline)) void attend_rows(std::span<const Attention> rows, size_t first, const PageRun& next,
                                           const RowCheckOf<Size>& check, int32_t* scratch) {
  // Only a model with such small heads has weights that fit in the caches.
  const auto attend_alone = is_amd_processor() ? attend_groups<Size, Heads, 1, Size == kTile> : attend_groups<Size, Heads, 1>;
  while (first + Heads <= rows[0].heads) {
    boost::container::static_vector<HeadGroup<Size, Heads>, kMostGroups> groups;
    for (; first + Heads <= rows[0].heads && groups.size() + rows.size() <= kMostGroups; first += Heads) {
      for (const Attention& row : rows) groups.emplace_back(row, first);
    }
    const size_t count = groups.size();
    const auto attend = count == 1            ? attend_alone
                        : count < kMostGroups ? attend_groups<Size, Heads, 2>
                                              : attend_groups<Size, Heads, kMostGroups>;
    attend({groups.data(), count}, PageRun(rows.front(), rows.back()), next, check, scratch);
  }
  if constexpr (Heads > 1) attend_rows<Size, Heads / 2>(rows, first, next, check, scratch);
}

template <uint32_t Size>
void attend_long(std::span<const Attention> attentions, int32_t* scratch) {
  while (!attentions.empty()) {
    const auto rows = attentions.first(neighbours_in(attentions, kMostGroups * std::min(attentions[0].heads, 4U)));
    attentions = attentions.subspan(rows.size());
    const Attention& next = attentions.empty() ? rows[0] : attentions[0];
    attend_rows<Size, 4>(rows, 0, PageRun(next, next), {rows, attentions}, scratch);
  }
}
