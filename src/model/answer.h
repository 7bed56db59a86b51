#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/request.h"
#include "base/result.h"
#include "model/reference.h"
#include "text/tokenizer.h"

namespace moehub {

struct Answer {
  std::vector<Token> tokens;    // with the end token, if that ended it
  std::vector<uint32_t> words;  // what a record of it holds; see AnswerLayout
  std::string text;
  Finish finish = Finish::kNone;  // kStop or kLength
  // For each token, hidden_checksum() of the state after the last layer from which it was sampled.
  std::vector<uint64_t> checksums;
};

// The one right answer, from the plain reference. Thread-safe. `tokenizer` may be null, as for AnswerText.
// `guess` never changes the answer, but as far as it is right, its tokens are computed together like a
// prompt's.
Result<Answer> reference_answer(const ReferenceModel& model, const Tokenizer* tokenizer,
                                const Generation& generation, std::span<const Token> guess = {});

}  // namespace moehub
