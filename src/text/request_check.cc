#include "text/request_check.h"

#include <algorithm>

#include "base/answer_layout.h"
#include "text/grammar/grammar.h"
#include "text/request_parsing.h"
#include "text/sampling_settings.h"

namespace moehub {
namespace {

constexpr int64_t kOne = Sampling::kOne;
constexpr size_t kMostMarks = 64;

bool is_within(int64_t value, int64_t least, int64_t most) { return least <= value && value <= most; }

bool is_in_range(const Sampling& sampling, const TokenLimits& limits) {
  return sampling.temperature <= 2 * kOne && is_within(sampling.top_p, 1, kOne) &&
         sampling.top_k < limits.vocabulary;
}

bool is_in_range(const Extras& extras, const TokenLimits& limits) {
  const auto is_usable = [&](const LogitBias& bias) {
    return bias.token < limits.vocabulary && is_within(bias.amount, -100 * kOne, 100 * kOne);
  };
  return is_within(extras.presence_penalty, -2 * kOne, 2 * kOne) &&
         is_within(extras.frequency_penalty, -2 * kOne, 2 * kOne) &&
         is_within(extras.repetition_penalty, kOne / 10, 10 * kOne) && extras.min_p <= kOne &&
         extras.biases.size() <= kMaxLogitBiases && std::ranges::all_of(extras.biases, is_usable) &&
         std::ranges::adjacent_find(extras.biases, std::greater_equal(), &LogitBias::token) ==
             extras.biases.end() &&
         (!extras.framing || extras.framing->marks.size() <= kMostMarks) &&
         extras.top_logprobs.value_or(0) <= std::min(kMaxTopLogprobs, limits.vocabulary);
}

}  // namespace

size_t encoded_bytes(const Request& request) {
  size_t total = 0;
  wire::visit_bytes(request, [&total](const void*, size_t size) { total += size; });
  return total;
}

Result<> check_generation(const Generation& generation, const TokenLimits& limits) {
  const std::vector<Token>& prompt = generation.prompt;
  if (prompt.empty() || generation.max_tokens == 0) return fail("its prompt or its answer has no token");
  if (prompt.size() + generation.max_tokens - shows_only_prompt(generation) > limits.context_limit)
    return fail("it is longer than the model's context");
  if (std::ranges::max(prompt) >= limits.vocabulary)
    return fail("its prompt has a token that the model lacks");
  if (!is_in_range(generation.sampling, limits) ||
      (generation.extras && !is_in_range(*generation.extras, limits))) {
    return fail("a sampling setting is out of range");
  }
  const auto is_usable = [](const std::string& stop) { return is_within(stop.size(), 1, kMaxStopBytes); };
  if (generation.stop.size() > kMaxStopStrings || !std::ranges::all_of(generation.stop, is_usable))
    return fail("its stop strings are too many, too long or empty");
  if (generation.extras && !generation.extras->grammar.empty() &&
      (generation.ignore_eos || !Grammar::decode(generation.extras->grammar, limits.vocabulary)))
    return fail("its grammar is malformed");
  if (score_words_of(generation) > AnswerLayout::kMaxWords) return fail("it scores too many tokens");
  return {};
}

Result<> check_new_request(const Request& request, const TokenLimits& limits) {
  if (encoded_bytes(request) > kMaxRequestBytes) return fail("it is too large to be saved");
  if (request.cache_salt.size() > kMaxCacheSaltBytes) return fail("its cache salt is too long");
  if (request.callers_id.size() > kMaxCallersIdBytes) return fail("its X-Request-Id is too long");
  if (request.retention <= 0) return fail("it would be kept for no time");
  return check_generation(request.generation, limits);
}

}  // namespace moehub
