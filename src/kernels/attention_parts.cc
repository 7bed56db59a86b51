#include "kernels/attention_parts.h"

#include <algorithm>
#include <tuple>

namespace moehub {

std::span<const Attention> AttentionParts::cut(std::span<const Attention> attentions, size_t most_scores) {
  parts_.clear();
  to_fold_.clear();
  constexpr size_t kMostGuessedRows = 8;
  size_t sums = 0;
  bool cuts_neighbours = false;
  for (size_t i = 0, first = 0, end = 0; i < attentions.size(); ++i) {
    const Attention& whole = attentions[i];
    if (i == end) first = end++;
    while (end < attentions.size() && attentions[end].follows(attentions[end - 1])) ++end;
    const bool is_of_prompt = end - first > (whole.sinks ? kMostGuessedRows : 1);
    const bool is_short = whole.tiles() * kTile <= std::max<size_t>(most_scores / whole.heads, kChunkRows);
    if (is_of_prompt || is_short) {
      parts_.push_back(whole);
    } else if (whole.sinks == nullptr) {
      cut_by_heads(whole, most_scores);
    } else {
      cuts_neighbours |= end - first > 1;
      to_fold_.push_back(whole);
      sums += size_t{whole.chunks()} * whole.heads;
    }
  }
  sums_.resize(std::max(sums_.size(), sums));
  const size_t uncut = parts_.size();
  for (Attention& whole : to_fold_) {
    sums -= size_t{whole.chunks()} * whole.heads;
    whole.unfolded = &sums_[sums];
    cut_by_chunks(whole, most_scores);
  }
  // So that one thread reads a chunk for all of its rows. The later rows go first, since kernels would take
  // parts that follow each other to have the same chunks.
  const auto place = [](const Attention& part) {
    return std::tuple(reinterpret_cast<uintptr_t>(part.cache.pages), part.cache.kv_head,
                      part.first / kChunkRows, ~part.last);
  };
  if (cuts_neighbours) std::ranges::sort(std::span(parts_).subspan(uncut), {}, place);
  return parts_;
}

void AttentionParts::cut_by_heads(const Attention& whole, size_t most_scores) {
  // With fewer, reading the rows takes longer than the arithmetic.
  constexpr size_t kLeastHeads = 4;
  const uint32_t each = round_up(most_scores / whole.tiles() / kTile + 1, kLeastHeads);
  for (uint32_t head = 0; head < whole.heads; head += each) {
    Attention& part = parts_.emplace_back(whole);
    part.heads = std::min(each, whole.heads - head);
    part.queries += size_t{head} * whole.cache.shape.size;
    part.out += size_t{head} * whole.cache.shape.size;
  }
}

void AttentionParts::cut_by_chunks(const Attention& whole, size_t most_scores) {
  const uint32_t each = std::max<size_t>(most_scores / whole.heads / kChunkRows, 1);
  for (uint32_t chunk = 0; chunk < whole.chunks(); chunk += each) {
    const uint32_t start = (whole.first / kChunkRows + chunk) * kChunkRows;
    Attention& part = parts_.emplace_back(whole);
    part.first = std::max(whole.first, start);
    part.last = std::min(whole.last, start + each * kChunkRows - 1);
    part.unfolded += size_t{chunk} * whole.heads;
  }
}

}  // namespace moehub
