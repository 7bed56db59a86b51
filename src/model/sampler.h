#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/request.h"
#include "base/wire.h"
#include "kernels/rows.h"
#include "model/token_search.h"
#include "model/weights.h"

namespace moehub {

// Beyond this, reading the output matrix is most of a draw, and threads share it.
constexpr uint32_t kLargestSmallVocabulary = 8192;

// Turns last-layer hidden states into tokens, with the whole head. Holds only scratch memory; keep one a
// thread.
class Sampler {
 public:
  using Draw = moehub::Draw;

  Token next_token(const OutputHead& head, ByteView hidden, const Sampling& sampling, uint32_t position);
  // The same for each draw, reading the output matrix once for several.
  void next_tokens(const OutputHead& head, std::span<const Draw> draws, std::span<Token> tokens,
                   ThreadPool* pool = nullptr);
  // What to save for one of the last draws, as AnswerLayout describes it. Usually that is just the token.
  std::span<const uint32_t> entry(size_t draw) const { return entries_[draw]; }

 private:
  std::vector<ByteView> hidden_;
  Rows<int32_t> logits_;
  std::vector<std::vector<uint32_t>> entries_;
};

}  // namespace moehub
