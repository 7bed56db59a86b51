#include "model/sampler.h"

#include <algorithm>

#include "base/check.h"
#include "kernels/kernels.h"

namespace moehub {

Token Sampler::next_token(const HeadWeights& head, ByteView hidden, const Sampling& sampling,
                          uint32_t position) {
  const Draw draw{hidden, sampling, position};
  Token token = 0;
  next_tokens(head, {&draw, 1}, {&token, 1});
  return token;
}

void Sampler::next_tokens(const HeadWeights& head, std::span<const Draw> draws, std::span<Token> tokens,
                          ThreadPool* pool) {
  MOEHUB_CHECK(draws.size() == tokens.size());
  // Few enough that a small vocabulary's logits stay in the second-level cache.
  const bool is_large = head.vocabulary() > kLargestSmallVocabulary;
  const size_t draws_at_once = is_large ? 96 : 12;
  const SamplingKernels& kernel = head.kernel().sampling;
  words_.clear();
  entry_starts_.assign(1, 0);
  for (size_t first = 0; first < draws.size(); first += draws_at_once) {
    const auto some = draws.subspan(first, std::min(draws_at_once, draws.size() - first));
    hidden_.clear();
    for (const Draw& draw : some) hidden_.push_back(draw.hidden);
    head.logits(hidden_, logits_, is_large ? pool : nullptr);
    for (size_t i = 0; i < some.size(); ++i) {
      const Draw& draw = some[i];
      slice_.begin({logits_[i], head.vocabulary()}, 0,
                   choice_.steering_at(draw.steered, draw.position, head.vocabulary()));
      TokenSearch search(kernel, draw, head.vocabulary(), /*most_listed=*/head.vocabulary());
      while (!search.is_done()) {
        slice_.answer(kernel, search.question(), answer_);
        search.hear({&answer_, 1});
      }
      search.append_entry(words_);
      tokens[first + i] = words_.back();
      entry_starts_.push_back(words_.size());
    }
  }
}

}  // namespace moehub
