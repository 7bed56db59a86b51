// Choosing a token without sorting: bisect for the lowest logit that stays, and drop whatever is known to lie
// below it, so that only the first few passes read the whole vocabulary.

constexpr int32_t kNoLogit = INT32_MIN;

// The tokens still in the running, in id order, padded to whole vectors with weightless ones.
class Candidates {
 public:
  Candidates(int32_t* logits, uint32_t vocabulary, int32_t* scratch)
      : logits_(logits), weights_(scratch), ids_(scratch + round_up(vocabulary, kTile)), count_(vocabulary) {
    pad();
    Vec best = splat(kNoLogit);
    for (size_t i = 0; i < count_; i += kLanes) best = max(best, load(logits_ + i));
    best_ = max_across(best)[0];
  }

  Token first_of_the_best() const {
    for (size_t i = 0;; i += kLanes) {
      const uint32_t lanes = lanes_at_least(load(logits_ + i), splat(best_));
      if (lanes != 0) return i + __builtin_ctz(lanes);
    }
  }

  void set_rate(int32_t rate) {
    rate_ = rate;
    // Logits further down weigh nothing; stopping here keeps weigh()'s product within 32 bits.
    lowest_ = best_ - (kSoftmaxSteps << 16) / std::max(rate, 1) - 1;
  }
  void drop_weightless() { keep_from(lowest_); }

  void keep_top(int64_t wanted) {
    keep_enough(
        wanted, count_, [this](int32_t logit) { return count_from(logit); }, [](int32_t) { return 1; });
  }

  // Returns the whole mass.
  int64_t weigh() {
    weighed_ = true;
    return sum_of([old = *this](size_t i) {
      const Vec some = load(old.logits_ + i);
      const Vec steps = (old.best_ - max(some, splat(old.lowest_))) * old.rate_ >> 16;
      const Vec weights = some < old.lowest_ ? Vec{} : weights_below(steps);
      store(weights, old.weights_ + i);
      return weights;
    });
  }

  // These two return the mass that is left.
  int64_t keep_mass(int64_t wanted, int64_t mass) {
    return keep_enough(
        wanted, mass, [this](int32_t logit) { return mass_from(logit); },
        [this](int32_t logit) { return std::max(softmax_weight(best_ - logit, rate_), 1); });
  }
  int64_t keep_weights_from(int32_t least) {
    return sum_of([least, all = weights_](size_t i) {
      const Vec weights = load(all + i) >= least ? load(all + i) : Vec{};
      store(weights, all + i);
      return weights;
    });
  }

  // The token in whose weight `point` falls.
  Token token_at(int64_t point) const {
    size_t i = 0;
    for (;; i += kLanes) {
      const int32_t mass = sum_across(load(weights_ + i));
      if (point < mass) break;
      point -= mass;
    }
    for (; point >= weights_[i]; ++i) point -= weights_[i];
    return packed_ ? ids_[i] : i;
  }

 private:
  void pad() {
    if (count_ % kLanes == 0) return;
    const size_t last = count_ - count_ % kLanes;
    const Vec used = lane_numbers() < static_cast<int32_t>(count_ % kLanes);
    store(used ? load(logits_ + last) : splat(kNoLogit), logits_ + last);
    store(used & load(weights_ + last), weights_ + last);
  }

  MOEHUB_INLINE int64_t sum_of(const auto& term) const {
    constexpr size_t kRun = 512 * kLanes;  // 512 weights fit in a lane
    Wide total{};
    for (size_t start = 0; start < count_; start += kRun) {
      Vec sum{};
      for (size_t i = start, end = std::min(count_, start + kRun); i < end; i += kLanes) sum += term(i);
      total += sum_neighbours(sum);
    }
    return sum_across_wide(total)[0];
  }
  int64_t mass_from(int32_t logit) const {
    return sum_of([&](size_t i) { return load(logits_ + i) >= logit ? load(weights_ + i) : Vec{}; });
  }
  int64_t count_from(int32_t logit) const {
    return sum_of([&](size_t i) { return -(load(logits_ + i) >= logit); });
  }

  void keep_from(int32_t logit) {
    // A copy, since the stores might alias the members.
    const Candidates old = *this;
    size_t kept = 0;
    for (size_t i = 0; i < old.count_; i += kLanes) {
      const Vec some = load(old.logits_ + i);
      const uint32_t lanes = lanes_at_least(some, splat(logit));
      store(pack_lanes(some, lanes), old.logits_ + kept);
      const Vec ids = old.packed_ ? load(old.ids_ + i) : lane_numbers() + static_cast<int32_t>(i);
      store(pack_lanes(ids, lanes), old.ids_ + kept);
      if (old.weighed_) store(pack_lanes(load(old.weights_ + i), lanes), old.weights_ + kept);
      kept += __builtin_popcount(lanes);
    }
    count_ = kept;
    packed_ = true;
    lowest_ = logit;
    pad();
  }

  // Keeps the shortest run from the best whose `measure` reaches `wanted`, and returns its measure. `kept` is
  // that of all, and `unit(logit)` is the least that a token from that logit up adds.
  int64_t keep_enough(int64_t wanted, int64_t kept, const auto& measure, const auto& unit) {
    // The search ends once no further token can go, which is long before the two ends meet.
    for (int32_t high = best_; lowest_ < high && kept - unit(lowest_) >= wanted;) {
      const int32_t middle = high - (high - lowest_) / 2;
      if (const int64_t measured = measure(middle); measured >= wanted) {
        keep_from(middle);
        kept = measured;
      } else {
        high = middle - 1;
      }
    }
    // Among equals the higher ids go.
    const int64_t each = unit(lowest_);
    for (size_t i = count_; kept - each >= wanted;) {
      if (logits_[--i] != lowest_) continue;
      logits_[i] = kNoLogit;
      weights_[i] = 0;
      kept -= each;
    }
    return kept;
  }

  int32_t* logits_;
  int32_t* weights_;
  int32_t* ids_;
  size_t count_;
  bool packed_ = false;  // until then a token's id is its place
  bool weighed_ = false;
  int32_t best_ = 0;
  int32_t lowest_ = 0;
  int32_t rate_ = 0;
};

__attribute__((flatten)) Token sample(int32_t* logits, uint32_t vocabulary, const Sampling& sampling,
                                      uint32_t min_p, uint32_t position, int32_t* scratch) {
  // A trained model gives most of a larger vocabulary no weight.
  constexpr uint32_t kSmallVocabulary = 8192;
  Candidates candidates(logits, vocabulary, scratch);
  if (sampling.temperature == 0) return candidates.first_of_the_best();
  candidates.set_rate(softmax_rate(sampling.temperature));
  if (sampling.top_k != 0 || vocabulary > kSmallVocabulary) candidates.drop_weightless();
  if (sampling.top_k != 0) candidates.keep_top(sampling.top_k);
  const int64_t total = candidates.weigh();
  int64_t mass = candidates.keep_mass(nucleus_mass(total, sampling.top_p), total);
  if (min_p != 0) mass = candidates.keep_weights_from(least_weight(min_p));
  return candidates.token_at(draw_below(mass, sampling.seed, position));
}
