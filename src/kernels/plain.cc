#include "kernels/plain.h"

#include <cstdlib>
#include <functional>
#include <numeric>
#include <queue>

// Lets the compiler vectorise the same loops for the processor at hand.
#if defined(__x86_64__) && !defined(__clang__)
#define MOEHUB_CLONED __attribute__((target_clones("default", "arch=x86-64-v3", "arch=x86-64-v4")))
#else
#define MOEHUB_CLONED
#endif

namespace moehub::plain {
namespace {

int32_t saturate(int32_t value) { return std::clamp(value, -kValueLimit, kValueLimit); }

inline uint32_t largest_magnitude(ValueView values) {
  int32_t largest = 0;
  for (const int32_t value : values) largest = std::max(largest, std::abs(value));
  return largest;
}

inline int32_t dot(const int8_t* left, const int16_t* right, size_t count) {
  int32_t sum = 0;
  for (size_t i = 0; i < count; ++i) sum += left[i] * right[i];
  return sum;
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

MOEHUB_CLONED Bytes compact(ValueView residual) {
  const int exponent = excess_bits(std::min<uint32_t>(largest_magnitude(residual), kResidualLimit), 15);
  Bytes hidden(2 * residual.size() + 2);
  for (size_t i = 0; i < residual.size(); ++i) {
    const int32_t value = std::clamp(round_shift(residual[i], exponent), -32768, 32767);
    hidden[2 * i] = value & 0xff;
    hidden[2 * i + 1] = value >> 8 & 0xff;
  }
  hidden[2 * residual.size()] = exponent;
  return hidden;
}

MOEHUB_CLONED Values expand(ByteView hidden) {
  Values residual(hidden.size() / 2 - 1);
  const int exponent = std::min<int>(hidden[2 * residual.size()], kHiddenExponentLimit);
  for (size_t i = 0; i < residual.size(); ++i) {
    residual[i] = static_cast<int16_t>(hidden[2 * i] | hidden[2 * i + 1] << 8) << exponent;
  }
  return residual;
}

Bytes embed(std::span<const int8_t> row, int32_t scale) {
  Values residual(row.size());
  for (size_t i = 0; i < row.size(); ++i) residual[i] = round_shift(row[i] * scale, kEmbeddingShift);
  return compact(residual);
}

MOEHUB_CLONED Values normalize(ValueView residual, std::span<const int16_t> gains) {
  uint64_t squares = 0;
  for (const int64_t value : residual) squares += value * value;
  const InverseRms inverse = inverse_rms(squares, residual.size());
  Values out(residual.size());
  for (size_t i = 0; i < out.size(); ++i) {
    const int32_t unit = (residual[i] >> inverse.before) * inverse.factor >> inverse.after;
    out[i] = round_shift(unit * gains[i], kGainBits);
  }
  return out;
}

MOEHUB_CLONED Quantized quantize(ValueView values) {
  Quantized out{std::vector<int8_t>(values.size()), {}};
  for (size_t start = 0; start < values.size(); start += kBlockSize) {
    const ValueView block = values.subspan(start, std::min<size_t>(kBlockSize, values.size() - start));
    const int exponent = excess_bits(largest_magnitude(block), 7);
    out.exponents.push_back(exponent);
    std::ranges::transform(block, &out.values[start],
                           [exponent](int32_t value) { return std::min(round_shift(value, exponent), 127); });
  }
  return out;
}

MOEHUB_CLONED Values multiply(std::span<const int8_t> weights, std::span<const int16_t> scales,
                              const Quantized& input) {
  const size_t inputs = input.values.size();
  const int top = std::ranges::max(input.exponents);
  Values out(scales.size());
  for (size_t block = 0; block < input.exponents.size(); ++block) {
    const size_t start = block * kBlockSize;
    const int below_top = top - input.exponents[block];
    const size_t length = std::min<size_t>(kBlockSize, inputs - start);
    std::array<int16_t, kBlockSize> values{};
    std::copy_n(&input.values[start], length, values.begin());
    for (size_t row = 0; row < out.size(); ++row) {
      const int8_t* row_weights = &weights[row * inputs + start];
      // The same sum each way; a constant length lets the compiler unroll it.
      const int32_t sum = length == 64   ? dot(row_weights, values.data(), 64)
                          : length == 32 ? dot(row_weights, values.data(), 32)
                                         : dot(row_weights, values.data(), length);
      out[row] += sum >> below_top;
    }
  }
  const int headroom = ceil_log2(input.exponents.size());
  const int shift = std::max(scale_bits(inputs) - headroom - top, 0);
  for (size_t row = 0; row < out.size(); ++row) {
    out[row] = saturate(round_shift((out[row] >> headroom) * scales[row], shift));
  }
  return out;
}

Values rotate(ValueView head, const Rotation& rotation) {
  Values out(head.size());
  for (size_t i = 0; i < out.size(); ++i) {
    out[i] =
        saturate(round_shift(head[i] * rotation.cosines[i] + head[i ^ 1] * rotation.sines[i], kRotationBits));
  }
  return out;
}

MOEHUB_CLONED Values attend(const Quantized& query, const History& history, uint32_t first) {
  const size_t count = history.key_exponents.size() - first;
  const uint8_t* key_exponents = &history.key_exponents[first];
  const uint8_t* value_exponents = &history.value_exponents[first];

  // In sixteenths of an octave, with each value's exponent folded in.
  Values scores(count);
  for (size_t i = 0; i < query.values.size(); ++i) {
    const int8_t* keys = &history.keys[i][first];
    const int8_t factor = query.values[i];
    for (size_t p = 0; p < count; ++p) scores[p] += factor * keys[p];
  }
  const int shift = 16 - query.exponents[0];
  int32_t best = INT32_MIN;
  for (size_t p = 0; p < count; ++p) {
    scores[p] = (scores[p] >> (shift - key_exponents[p])) + 16 * value_exponents[p];
    best = std::max(best, scores[p]);
  }

  std::vector<int16_t> weights(count);
  int64_t total = 0;
  for (size_t p = 0; p < count; ++p) {
    const int32_t below = best - scores[p];
    const int32_t weight = kExp2Coarse[below & 15] >> std::min(below >> 4, kWeightBits);
    weights[p] = weight;
    total += weight << (kCacheExponentLimit - value_exponents[p]);
  }

  const int64_t reciprocal = (int64_t{1} << 54) / total;
  Values out(query.values.size());
  for (size_t i = 0; i < out.size(); ++i) {
    const int8_t* values = &history.values[i][first];
    int64_t sum = 0;
    constexpr size_t kRun = 512;  // this many products fit in 32 bits
    for (size_t start = 0; start < count; start += kRun) {
      int32_t run = 0;
      for (size_t p = start; p < std::min(count, start + kRun); ++p) run += weights[p] * values[p];
      sum += run;
    }
    out[i] = round_shift(sum * reciprocal, 54 - kCacheExponentLimit);
  }
  return out;
}

MOEHUB_CLONED Values swiglu(ValueView gate_up) {
  Values out(gate_up.size() / 2);
  for (size_t i = 0; i < out.size(); ++i) {
    const int32_t gate = gate_up[i];
    const int32_t reach = std::min(std::abs(gate), 8191);
    const int32_t upper = kSigmoid[reach >> 9] + (kSigmoidRise[reach >> 9] * (reach & 511) >> 9);
    const int32_t sigmoid = gate < 0 ? (1 << kWeightBits) - upper : upper;
    out[i] = round_shift(round_shift(gate * sigmoid, kWeightBits) * gate_up[out.size() + i], kValueBits);
  }
  return out;
}

MOEHUB_CLONED std::vector<Choice> route(ValueView logits, uint32_t count) {
  std::vector<Choice> choices(count);
  Values left(logits.begin(), logits.end());
  for (Choice& choice : choices) {
    int32_t best = INT32_MIN;
    for (const int32_t logit : left) best = std::max(best, logit);
    choice.expert = std::ranges::find(left, best) - left.begin();
    left[choice.expert] = INT32_MIN;
  }
  weigh_choices(logits.data(), choices);
  return choices;
}

MOEHUB_CLONED void add_weighted(ValueView values, int32_t weight, Values& total) {
  for (size_t i = 0; i < values.size(); ++i) total[i] += round_shift(values[i] * weight, kWeightBits);
}

Token sample(ValueView logits, const Sampling& sampling, uint32_t position) {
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
    kept[id] = weight_of(id);
    mass += kept[id];
  }

  std::partial_sum(kept.begin(), kept.end(), kept.begin());
  return std::ranges::upper_bound(kept, draw_below(mass, sampling.seed, position)) - kept.begin();
}

}  // namespace moehub::plain
