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
  const Kernels& kernel = kernels();
  const PackedMatrix& output = head.output_;
  residual_.reshape(kDrawsAtOnce, output.inputs);
  inputs_.reshape(kDrawsAtOnce, output.inputs);
  // The extra tile keeps rows of a power-of-two vocabulary out of each other's cache sets.
  logits_.reshape(kDrawsAtOnce, output.outputs + kTile);
  weights_.reshape(1, output.outputs);
  for (size_t first = 0; first < draws.size(); first += kDrawsAtOnce) {
    const auto some = draws.subspan(first, std::min(kDrawsAtOnce, draws.size() - first));
    for (size_t i = 0; i < some.size(); ++i) {
      MOEHUB_CHECK(some[i].hidden.size() == head.hidden_bytes_);
      kernel.expand(some[i].hidden.data(), output.inputs, residual_[i]);
    }
    kernel.normalize(residual_.view(0, some.size()), head.gains_, output.inputs, inputs_.data());
    kernel.multiply({output, inputs_.data(), some.size(), logits_[0], logits_.width()}, output.data);
    for (size_t i = 0; i < some.size(); ++i) {
      tokens[first + i] =
          kernel.sample(logits_[i], head.vocabulary_, some[i].sampling, some[i].position, weights_[0]);
    }
  }
}

}  // namespace moehub
