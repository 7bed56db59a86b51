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

void Sampler::next_tokens(const HeadWeights& head, std::span<const Draw> draws, std::span<Token> tokens) {
  MOEHUB_CHECK(draws.size() == tokens.size());
  // Few enough that their logits stay in the second-level cache.
  constexpr size_t kDrawsAtOnce = 12;
  weights_.reshape(1, round_up(head.vocabulary(), kTile));
  for (size_t first = 0; first < draws.size(); first += kDrawsAtOnce) {
    const auto some = draws.subspan(first, std::min(kDrawsAtOnce, draws.size() - first));
    hidden_.clear();
    for (const Draw& draw : some) hidden_.push_back(draw.hidden);
    head.logits(hidden_, logits_);
    for (size_t i = 0; i < some.size(); ++i) {
      tokens[first + i] = head.kernel().sample(logits_[i], head.vocabulary(), some[i].sampling,
                                               some[i].position, weights_[0]);
    }
  }
}

}  // namespace moehub
