#include "kernels/plain.h"

#include <cstdlib>
#include <functional>
#include <numeric>
#include <queue>

#include "kernels/cloned.h"

namespace moehub::plain {
namespace {

inline int32_t dot(const int8_t* left, const int16_t* right, size_t count) {
  int32_t sum = 0;
  for (size_t i = 0; i < count; ++i) sum += left[i] * right[i];
  return sum;
}

// Rounded, and saturating at `limit`, for a shift in either direction.
inline int32_t shift_within(int64_t value, int shift, int32_t limit) {
  const int left = std::clamp(1 - shift, 0, 30);
  const int64_t bound = 2 * int64_t{limit} >> left;
  return round_shift(std::clamp(value >> std::clamp(shift - 1, 0, 31), -bound, bound) << left, 1);
}

// Each position's weight, in 15 bits, and what turns the weighted values into their mean.
struct Weighing {
  std::vector<int16_t> weights;
  Rescaling rescaling;
};

// `scores` holds the products of the query and the keys.
MOEHUB_CLONED Weighing weigh_narrow(Values scores, int query_exponent, const uint8_t* key_exponents,
                                    const uint8_t* value_exponents) {
  // In sixteenths of an octave, with each value's exponent folded in.
  int32_t best = INT32_MIN;
  for (size_t p = 0; p < scores.size(); ++p) {
    scores[p] = (scores[p] >> (16 - query_exponent - key_exponents[p])) + 16 * value_exponents[p];
    best = std::max(best, scores[p]);
  }
  std::vector<int16_t> weights(scores.size());
  int64_t total = 0;
  for (size_t p = 0; p < scores.size(); ++p) {
    const int32_t below = best - scores[p];
    const int32_t weight = kExp2Coarse[below & 15] >> std::min(below >> 4, kWeightBits);
    weights[p] = weight;
    total += weight << (kCacheExponentLimit - value_exponents[p]);
  }
  return {std::move(weights), attention_rescaling(Arithmetic::kNarrow, total, 0)};
}

MOEHUB_CLONED Weighing weigh_wide(Values scores, int query_exponent, const uint8_t* key_exponents,
                                  const uint8_t* value_exponents, int shift, uint32_t first, bool dithers) {
  // In 256ths of an octave.
  int32_t best = INT32_MIN;
  int32_t best_folded = INT32_MIN;
  for (size_t p = 0; p < scores.size(); ++p) {
    const int exponent = query_exponent + key_exponents[p];
    scores[p] =
        scores[p] * kExp2Eighths[exponent & 7] >> std::clamp(shift - (exponent >> 3), kLeastScoreShift, 31);
    best = std::max(best, scores[p]);
    best_folded = std::max(best_folded, scores[p] + 32 * value_exponents[p]);
  }
  std::vector<int16_t> weights(scores.size());
  int64_t total = 0;
  for (size_t p = 0; p < scores.size(); ++p) {
    const int32_t dither = dithers ? dither_at(first + p) : 1 << (kWeightBits - 1);
    weights[p] =
        (fine_weight_below(best_folded - scores[p] - 32 * value_exponents[p]) + dither) >> kWeightBits;
    total += (fine_weight_below(best - scores[p]) + (dithers ? dither >> 7 : 0)) >> 8;
  }
  return {std::move(weights), attention_rescaling(Arithmetic::kWide, total, best_folded - best)};
}

// In units of 2^-24, and never 0.
int32_t sigmoid_of(int32_t logit) {
  const int64_t one = fine_weight_below(0);
  const int64_t small = fine_weight_below(int64_t{std::abs(logit)} * softmax_rate(1U << 16) >> 16);
  return std::max<int64_t>(((logit < 0 ? small : one) << 24) / (one + small), 1);
}

// A group is as strong as its two largest ranks together. Ties go to the lower group.
void drop_weak_groups(ExpertGroups groups, Values& ranks) {
  const size_t size = ranks.size() / groups.count;
  std::vector<std::pair<int32_t, size_t>> weakness_and_start;
  for (size_t start = 0; start < ranks.size(); start += size) {
    int32_t best = INT32_MIN;
    int32_t second = INT32_MIN;
    for (const int32_t rank : std::span(ranks).subspan(start, size)) {
      second = std::max(second, std::min(best, rank));
      best = std::max(best, rank);
    }
    weakness_and_start.emplace_back(-best - second, start);
  }
  std::ranges::sort(weakness_and_start);
  for (const auto& [weakness, start] : std::span(weakness_and_start).subspan(groups.chosen))
    std::fill_n(&ranks[start], size, INT32_MIN);
}

// Gives out ids from the largest logit to the smallest, ties to the lower id.
class Ranking {
 public:
  explicit Ranking(ValueView logits) {
    std::vector<int64_t> order(logits.size());
    for (size_t id = 0; id < order.size(); ++id) order[id] = (-int64_t{logits[id]} << 32) + id;
    heap_ = Heap({}, std::move(order));
  }

  uint32_t next() {
    const auto id = static_cast<uint32_t>(heap_.top());
    heap_.pop();
    return id;
  }

 private:
  using Heap = std::priority_queue<int64_t, std::vector<int64_t>, std::greater<>>;
  Heap heap_;
};

}  // namespace

void History::append(const Quantized& key, const Quantized& value) {
  keys.resize(key.values.size());
  values.resize(value.values.size());
  for (size_t i = 0; i < keys.size(); ++i) {
    keys[i].push_back(key.values[i]);
    values[i].push_back(value.values[i]);
  }
  key_exponents.push_back(key.exponents[0]);
  value_exponents.push_back(value.exponents[0]);
}

MOEHUB_CLONED Bytes Steps::compact(ValueView residual) const {
  const int exponent =
      excess_bits(std::min<uint32_t>(largest_magnitude(residual), ranges_.residual_limit()), 15);
  Bytes hidden(2 * residual.size() + 2);
  for (size_t i = 0; i < residual.size(); ++i) {
    const int32_t value = std::clamp(round_shift(residual[i], exponent), -32768, 32767);
    hidden[2 * i] = value & 0xff;
    hidden[2 * i + 1] = value >> 8 & 0xff;
  }
  hidden[2 * residual.size()] = exponent;
  return hidden;
}

MOEHUB_CLONED Values Steps::expand(ByteView hidden) const {
  Values residual(hidden.size() / 2 - 1);
  const int exponent = std::min<int>(hidden[2 * residual.size()], ranges_.hidden_exponent_limit);
  for (size_t i = 0; i < residual.size(); ++i) {
    residual[i] = static_cast<int16_t>(hidden[2 * i] | hidden[2 * i + 1] << 8) << exponent;
  }
  return residual;
}

MOEHUB_CLONED Bytes Steps::embed(std::span<const int8_t> row, int32_t scale) const {
  Values residual(row.begin(), row.end());
  for (size_t start = 0; wide_ && start < row.size(); start += kBlockSize)
    mix(std::span(residual).subspan(start, kBlockSize));
  for (int32_t& value : residual) {
    value = wide_ ? shift_within(int64_t{value} * (scale & 255), (scale >> 8) - ranges_.value_bits,
                                 ranges_.value_limit)
                  : round_shift(value * scale, kEmbeddingShift);
  }
  return compact(residual);
}

MOEHUB_CLONED Values Steps::normalize(ValueView values, Norm norm) const {
  __uint128_t squares = 0;
  for (const int64_t value : values) squares += static_cast<uint64_t>(value * value);
  const InverseRms inverse = inverse_rms(squares / values.size(), norm.epsilon, ranges_.value_bits);
  Values out(values.size());
  for (size_t i = 0; i < out.size(); ++i) {
    const int64_t unit = (values[i] >> inverse.before) * inverse.factor >> inverse.after;
    out[i] = round_shift(unit * norm.gains[i], ranges_.gain_bits);
  }
  return out;
}

MOEHUB_CLONED Quantized Steps::quantize(ValueView values, Blocks blocks) const {
  Quantized out{std::vector<int8_t>(values.size()), {}};
  for (size_t start = 0; start < values.size(); start += blocks.length) {
    std::array<int32_t, kHeadSizeLimit> copy;
    const std::span block(copy.data(), std::min(blocks.length, values.size() - start));
    std::copy_n(&values[start], block.size(), block.begin());
    int cut = 0;
    if (wide_ && !blocks.already_mixed) {
      cut = excess_bits(largest_magnitude(block), kMixedBits);
      for (int32_t& value : block) value >>= cut;
      mix(block);
    }
    const int exponent = block_exponent(arithmetic_, largest_magnitude(block));
    out.exponents.push_back(exponent + 8 * cut);
    std::ranges::transform(block, &out.values[start], [&](int32_t value) -> int32_t {
      if (!wide_) return std::min(round_shift(value, exponent), 127);
      const int64_t scaled = ((int64_t{value} << 7) >> (exponent >> 3)) * kExp2Coarse[2 * (exponent & 7)];
      return std::clamp<int64_t>(round_shift(scaled, 22), -127, 127);
    });
  }
  return out;
}

MOEHUB_CLONED Values Steps::multiply(std::span<const int8_t> weights, ValueView scales,
                                     const Quantized& input, bool gives_logits) const {
  const size_t inputs = input.values.size();
  const int top = std::ranges::max(input.exponents) >> ranges_.step_bits;
  const int headroom = ceil_log2(input.exponents.size());
  Values out(scales.size());
  for (size_t block = 0; block < input.exponents.size(); ++block) {
    const size_t start = block * kBlockSize;
    const int exponent = input.exponents[block];
    const int32_t factor = wide_ ? kExp2Eighths[exponent & 7] : 1;
    const int below_top = wide_ ? std::min(top - (exponent >> 3) + headroom, 31) : top - exponent;
    const size_t length = std::min<size_t>(kBlockSize, inputs - start);
    std::array<int16_t, kBlockSize> values{};
    std::copy_n(&input.values[start], length, values.begin());
    for (size_t row = 0; row < out.size(); ++row) {
      const int8_t* row_weights = &weights[row * inputs + start];
      // The same sum each way; a constant length lets the compiler unroll it.
      const int32_t sum = length == 64   ? dot(row_weights, values.data(), 64)
                          : length == 32 ? dot(row_weights, values.data(), 32)
                                         : dot(row_weights, values.data(), length);
      out[row] += sum * factor >> below_top;
    }
  }
  if (wide_) {
    const int shift = wide_product_shift(headroom, top, gives_logits);
    const int32_t limit = gives_logits ? ranges_.logit_limit : ranges_.value_limit;
    for (size_t row = 0; row < out.size(); ++row)
      out[row] = shift_within(int64_t{out[row] >> kSumCutBits} * (scales[row] & 255),
                              shift + (scales[row] >> 8), limit);
  } else {
    const int shift = std::max(scale_bits(inputs) - headroom - top, 0);
    for (size_t row = 0; row < out.size(); ++row)
      out[row] = saturate(round_shift((out[row] >> headroom) * scales[row], shift));
  }
  return out;
}

Values Steps::rotate(ValueView head, const Rotation& rotation) const {
  Values out(head.size());
  for (size_t i = 0; i < out.size(); ++i) {
    const int64_t sum = int64_t{head[i]} * rotation.cosines[i] + int64_t{head[i ^ 1]} * rotation.sines[i];
    out[i] = saturate(round_shift(sum, kRotationBits));
  }
  return out;
}

MOEHUB_CLONED Values Steps::attend(const Quantized& query, const History& history, uint32_t first,
                                   bool dithers, size_t end) const {
  const size_t count = std::min(end, history.key_exponents.size()) - first;
  const uint8_t* key_exponents = &history.key_exponents[first];
  const uint8_t* value_exponents = &history.value_exponents[first];
  Values out(query.values.size());

  Values scores(count);
  for (size_t i = 0; i < out.size(); ++i) {
    const int8_t* keys = &history.keys[i][first];
    const int8_t factor = query.values[i];
    for (size_t p = 0; p < count; ++p) scores[p] += factor * keys[p];
  }
  const auto [weights, rescaling] =
      wide_ ? weigh_wide(std::move(scores), query.exponents[0], key_exponents, value_exponents,
                         wide_score_shift(out.size()), first, dithers)
            : weigh_narrow(std::move(scores), query.exponents[0], key_exponents, value_exponents);

  for (size_t i = 0; i < out.size(); ++i) {
    const int8_t* values = &history.values[i][first];
    int64_t sum = 0;
    constexpr size_t kRun = 512;  // this many products fit in 32 bits
    for (size_t start = 0; start < count; start += kRun) {
      int32_t run = 0;
      for (size_t p = start; p < std::min(count, start + kRun); ++p) run += weights[p] * values[p];
      sum += run;
    }
    const int64_t mean = round_shift(sum * rescaling.factor, rescaling.shift);
    out[i] = wide_ ? saturate(mean) : mean;
  }
  return out;
}

MOEHUB_CLONED Values Steps::swiglu(ValueView gate_up) const {
  const int bits = ranges_.value_bits - 1;  // of the table's steps
  Values out(gate_up.size() / 2);
  for (size_t i = 0; i < out.size(); ++i) {
    const int32_t gate = gate_up[i];
    const int32_t reach = std::min(std::abs(gate), (16 << bits) - 1);
    const int32_t step = reach >> bits;
    const int32_t part = reach - (step << bits);
    int32_t rise = kSigmoidRise[step];
    if (wide_) rise += kSigmoidBend[step] * ((1 << bits) - part) >> (bits - 2);
    int32_t upper = kSigmoid[step] + (rise * part >> bits);
    if (wide_ && reach < std::abs(gate)) upper = 1 << kWeightBits;
    const int64_t sigmoid = gate < 0 ? (1 << kWeightBits) - upper : upper;
    const int64_t product =
        round_shift(round_shift(gate * sigmoid, kWeightBits) * gate_up[out.size() + i], ranges_.value_bits);
    out[i] = wide_ ? saturate(product) : product;
  }
  return out;
}

MOEHUB_CLONED std::vector<Choice> route(ValueView logits, uint32_t count, ValueView preferences,
                                        ExpertGroups groups) {
  std::vector<Choice> choices(count);
  Values left(logits.begin(), logits.end());
  for (size_t i = 0; i < preferences.size(); ++i) left[i] = sigmoid_of(logits[i]) + preferences[i];
  if (groups.chosen < groups.count) drop_weak_groups(groups, left);
  for (Choice& choice : choices) {
    int32_t best = INT32_MIN;
    for (const int32_t logit : left) best = std::max(best, logit);
    choice.expert = std::ranges::find(left, best) - left.begin();
    left[choice.expert] = INT32_MIN;
  }
  const auto weight = [&](const Choice& choice) -> int64_t {
    if (!preferences.empty()) return sigmoid_of(logits[choice.expert]);
    return softmax_weight(logits[choices[0].expert] - logits[choice.expert], softmax_rate(1U << 16));
  };
  int64_t total = 0;
  for (const Choice& choice : choices) total += weight(choice);
  for (Choice& choice : choices) choice.weight = (weight(choice) << kWeightBits) / total;
  return choices;
}

MOEHUB_CLONED void add_weighted(ValueView values, int32_t weight, Values& total) {
  for (size_t i = 0; i < values.size(); ++i)
    total[i] += round_shift(int64_t{values[i]} * weight, kWeightBits);
}

Token sample(ValueView logits, const Sampling& sampling, uint32_t position, uint32_t min_p) {
  if (sampling.temperature == 0) return Ranking(logits).next();
  const int32_t best = std::ranges::max(logits);
  const int32_t rate = softmax_rate(sampling.temperature);
  const auto weight_of = [&](uint32_t id) { return softmax_weight(best - logits[id], rate); };

  uint64_t total = 0;
  if (sampling.top_k != 0 && sampling.top_k < logits.size()) {
    Ranking ranking(logits);
    for (uint32_t rank = 0; rank < sampling.top_k; ++rank) total += weight_of(ranking.next());
  } else {
    for (uint32_t id = 0; id < logits.size(); ++id) total += weight_of(id);
  }

  std::vector<uint64_t> kept(logits.size());
  uint64_t mass = 0;
  for (Ranking ranking(logits); mass < nucleus_mass(total, sampling.top_p);) {
    const uint32_t id = ranking.next();
    mass += weight_of(id);
    if (weight_of(id) >= least_weight(min_p)) kept[id] = weight_of(id);
  }

  std::partial_sum(kept.begin(), kept.end(), kept.begin());
  return std::ranges::upper_bound(kept, draw_below(kept.back(), sampling.seed, position)) - kept.begin();
}

}  // namespace moehub::plain
