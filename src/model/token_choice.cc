#include "model/token_choice.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "kernels/arithmetic.h"
#include "kernels/fixed_point.h"

namespace moehub {
namespace {

// From the settings' and logprobs' 16 fraction bits to a logit's.
constexpr int kToLogit = 16 - kLogitBits;
constexpr int64_t kSteeredLimit = 1 << 24;

// 2^30 * exp(-below). The sampler's own weights are too coarse, and end too soon, for the sum of a long tail.
class FineWeights {
 public:
  FineWeights() {
    for (uint32_t i = 0; i < 256; ++i) fine_[i] = exp2_negative(i * kLog2E >> kLogitBits);
    for (uint32_t i = 0; i < kSteps; ++i) coarse_[i] = exp2_negative(i * kLog2E * 256 >> kLogitBits);
  }
  int64_t at(uint32_t below) const {
    return coarse_[std::min(below >> 8, kSteps)] * fine_[below & 255] >> 30;
  }

 private:
  static constexpr uint32_t kSteps = 84;

  std::array<int64_t, kSteps + 1> coarse_{};
  std::array<int64_t, 256> fine_{};
};

// 2^16 * ln(total / 2^30), for a total of at least 2^30.
int32_t log_of(uint64_t total) {
  constexpr int kBits = 20;
  constexpr int64_t kLn2 = 45426;  // times 2^16
  int64_t octaves = static_cast<int64_t>(std::bit_width(total)) - 31;
  uint64_t mantissa = total >> octaves;
  for (int bit = 0; bit < kBits; ++bit) {
    mantissa = mantissa * mantissa >> 30;
    const auto carry = static_cast<int>(mantissa >> 31);
    octaves = 2 * octaves + carry;
    mantissa >>= carry;
  }
  return round_shift(octaves * kLn2, kBits);
}

void append_scores(std::span<const int32_t> logits, Token token, uint32_t alternatives,
                   std::vector<uint32_t>& words) {
  static const FineWeights kWeights;
  const int32_t best = std::ranges::max(logits);
  uint64_t total = 0;
  std::vector<Token> top;
  int32_t to_beat = alternatives > 0 ? INT32_MIN : INT32_MAX;
  for (Token id = 0; id < logits.size(); ++id) {
    total += kWeights.at(best - logits[id]);
    if (logits[id] <= to_beat) continue;
    if (top.size() == alternatives) top.pop_back();
    top.insert(std::ranges::find_if(top, [&](Token other) { return logits[other] < logits[id]; }), id);
    if (top.size() == alternatives) to_beat = logits[top.back()];
  }
  const int32_t log_total = log_of(total);
  const auto logprob = [&](Token id) -> uint32_t {
    return (logits[id] - best) * (1 << kToLogit) - log_total;
  };
  words.push_back(logprob(token));
  for (const Token id : top) words.insert(words.end(), {id, logprob(id)});
}

void apply_mask(std::span<int32_t> logits, std::span<const uint64_t> allowed) {
  // So far below any steered logit that it has no weight at any temperature.
  constexpr int32_t kForbidden = -16 * kSteeredLimit;
  for (size_t first = 0; first < logits.size(); first += 64) {
    const std::span<int32_t> some = logits.subspan(first, std::min<size_t>(64, logits.size() - first));
    uint64_t forbidden = ~allowed[first / 64];
    if (forbidden == UINT64_MAX) {
      std::ranges::fill(some, kForbidden);
      continue;
    }
    for (forbidden &= UINT64_MAX >> (64 - some.size()); forbidden != 0; forbidden &= forbidden - 1)
      some[std::countr_zero(forbidden)] = kForbidden;
  }
}

}  // namespace

void TokenChoice::append_entry(std::span<int32_t> logits, const SteeredStream& stream, uint32_t position,
                               const Sample& sample, std::vector<uint32_t>& words) {
  const std::optional<uint32_t>& alternatives = stream.extras->top_logprobs;
  if (alternatives) raw_logits_.assign(logits.begin(), logits.end());
  const bool given = position < stream.prompt_length;
  if (!given) steer(logits, {stream.extras, stream.text.first(position), stream.prompt_length});
  if (!given && !stream.allowed.empty()) apply_mask(logits, stream.allowed);
  const Token token = given ? stream.text[position] : sample(logits);
  if (alternatives) append_scores(raw_logits_, token, *alternatives, words);
  words.push_back(token);
}

void TokenChoice::steer(std::span<int32_t> logits, const SteeredStream& stream) {
  const Extras& extras = *stream.extras;
  for (const auto& [token, amount] : extras.biases) logits[token] += round_shift(amount, kToLogit);
  const int64_t repetition = extras.repetition_penalty;
  if (repetition == Sampling::kOne && extras.presence_penalty == 0 && extras.frequency_penalty == 0) return;

  // The lowest bit says that the token is in the text, and the others count it in the answer.
  uses_.resize(logits.size());
  const size_t first = repetition == Sampling::kOne ? stream.prompt_length : 0;
  for (size_t i = first; i < stream.text.size(); ++i) {
    uint32_t& uses = uses_[stream.text[i]];
    uses = (uses | 1) + (i < stream.prompt_length ? 0 : 2);
  }
  for (const Token token : stream.text.subspan(first)) {
    const uint32_t uses = std::exchange(uses_[token], 0);
    if (uses == 0) continue;
    int64_t logit = logits[token];
    logit = logit > 0 ? (logit << 16) / repetition : logit * repetition >> 16;
    if (const int64_t count = uses / 2; count > 0) {
      logit -= round_shift(extras.presence_penalty + count * extras.frequency_penalty, kToLogit);
    }
    logits[token] = std::clamp(logit, -kSteeredLimit, kSteeredLimit);
  }
}

}  // namespace moehub
