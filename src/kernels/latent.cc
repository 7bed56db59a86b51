#include "kernels/latent.h"

#include <algorithm>
#include <functional>

#include "kernels/cloned.h"

namespace moehub::latent {
namespace {

inline int32_t dot(const Quantized& left, const Quantized& right) {
  int32_t sum = 0;
  for (size_t i = 0; i < left.values.size(); ++i) sum += left.values[i] * right.values[i];
  return sum;
}

}  // namespace

MOEHUB_CLONED Values attend(const Quantized& folded, const Quantized& rotated,
                            std::span<const Position> history, const Selection& selection) {
  const size_t size = folded.values.size();
  const whole_row::Scorer latent_term = term_of(folded.step, size, 8);
  const whole_row::Scorer rotated_term = term_of(rotated.step, rotated.values.size(), kRotatedBits);
  whole_row::ChunkFolder folder(size);
  for (size_t first = 0; first < selection.size(); first += kChunkRows) {
    const auto chunk =
        std::span(selection).subspan(first, std::min<size_t>(kChunkRows, selection.size() - first));
    Values scores;
    std::vector<Step> steps;
    for (const uint32_t t : chunk) {
      const Position& key = history[t];
      scores.push_back(whole_row::saturate(latent_term(dot(folded, key.latent), key.latent.step) +
                                           rotated_term(dot(rotated, key.rotated), key.rotated.step)));
      steps.push_back(key.latent.step);
    }
    std::vector<int16_t> weights(chunk.size());
    const ChunkTotal total = whole_row::weigh_chunk(scores, steps.data(), weights.data());
    Values sums(size);
    for (size_t t = 0; t < chunk.size(); ++t) {
      const int16_t* const values = history[chunk[t]].latent.values.data();
      for (size_t i = 0; i < size; ++i) sums[i] += weights[t] * values[i];
    }
    folder.add(total, sums.data());
  }
  Values out(size);
  folder.write(out.data());
  return out;
}

Values index_weights(std::span<const Quantized> queries, ValueView votes) {
  constexpr int kBits = 10;
  constexpr int64_t kMost = (1 << kBits) - 1;
  const auto scaled = [&](size_t head) { return int64_t{votes[head]} * queries[head].step.mantissa; };
  int top = 0;
  for (size_t head = 0; head < queries.size(); ++head) {
    const int bits = std::bit_width(static_cast<uint64_t>(std::abs(scaled(head))));
    if (bits > 0) top = std::max(top, bits + queries[head].step.exponent);
  }
  Values weights(queries.size());
  for (size_t head = 0; head < queries.size(); ++head) {
    if (scaled(head) == 0) continue;
    weights[head] = std::clamp(whole_row::rounded(scaled(head) << kBits, top - queries[head].step.exponent),
                               -kMost, kMost);
  }
  return weights;
}

MOEHUB_CLONED std::vector<int64_t> rank(std::span<const Quantized> queries, ValueView weights,
                                        std::span<const Position> history) {
  std::vector<int64_t> ranks;
  for (const Position& position : history) {
    int32_t terms = 0;
    for (size_t head = 0; head < queries.size(); ++head)
      terms += rank_term(weights[head], dot(queries[head], position.index_key));
    ranks.push_back(rank_of(terms, position.index_key.step));
  }
  return ranks;
}

void select(std::span<const int64_t> ranks, size_t count, Selection& selection) {
  std::vector<int64_t> best(ranks.begin(), ranks.end());
  count = std::min(count, best.size());
  std::nth_element(best.begin(), best.begin() + count - 1, best.end(), std::greater());
  const int64_t least = best[count - 1];
  auto ties = std::count(best.begin(), best.begin() + count, least);
  selection.clear();
  for (uint32_t position = 0; position < ranks.size(); ++position) {
    if (ranks[position] > least || (ranks[position] == least && ties-- > 0)) selection.push_back(position);
  }
}

}  // namespace moehub::latent
