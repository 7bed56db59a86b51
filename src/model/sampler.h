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

  Token next_token(const HeadWeights& head, ByteView hidden, const Sampling& sampling, uint32_t position);
  // The same for each draw, reading the output matrix once for several.
  void next_tokens(const HeadWeights& head, std::span<const Draw> draws, std::span<Token> tokens,
                   ThreadPool* pool = nullptr);
  // What to save for one of the last draws, as AnswerLayout describes it. Usually that is just the token.
  std::span<const uint32_t> entry(size_t draw) const {
    return std::span(words_).subspan(entry_starts_[draw], entry_starts_[draw + 1] - entry_starts_[draw]);
  }

 private:
  std::vector<ByteView> hidden_;
  Rows<int32_t> logits_;
  LogitSlice slice_;
  SliceAnswer answer_;
  TokenChoice choice_;
  std::vector<uint32_t> words_;
  std::vector<size_t> entry_starts_;
};

}  // namespace moehub
