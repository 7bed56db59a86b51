#include "model/token_choice.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/flipped_bit.h"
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
    for (uint32_t i = 0; i < 256; ++i) fine_[i] = noted(exp2_negative(i * kLog2E >> kLogitBits));
    for (uint32_t i = 0; i < kSteps; ++i) coarse_[i] = noted(exp2_negative(i * kLog2E * 256 >> kLogitBits));
  }
  int64_t at(uint32_t below) const {
    return coarse_[std::min(below >> 8, kSteps)] * fine_[below & 255] >> 30;
  }
  bool is_intact() const { return (parity_of(coarse_) ^ parity_of(fine_)) == parity_; }

 private:
  static constexpr uint32_t kSteps = 84;

  int64_t noted(int64_t weight) {
    parity_ ^= weight;
    return weight;
  }

  std::array<int64_t, kSteps + 1> coarse_{};
  std::array<int64_t, 256> fine_{};
  Parity parity_ = 0;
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

void apply_mask(std::span<int32_t> logits, std::span<const uint64_t> allowed) {
  for (size_t first = 0; first < logits.size(); first += 64) {
    const std::span<int32_t> some = logits.subspan(first, std::min<size_t>(64, logits.size() - first));
    uint64_t forbidden = ~allowed[first / 64];
    if (forbidden == UINT64_MAX) {
      std::ranges::fill(some, kForbiddenLogit);
      continue;
    }
    for (forbidden &= UINT64_MAX >> (64 - some.size()); forbidden != 0; forbidden &= forbidden - 1)
      some[std::countr_zero(forbidden)] = kForbiddenLogit;
  }
}

}  // namespace

bool Steering::suits(IdRange ids) const {
  const auto is_inside = [&](const auto& entry) { return ids.contains(entry.token); };
  const auto is_countable = [](Penalized entry) { return entry.uses < INT32_MAX; };
  return repetition_penalty > 0 && std::ranges::all_of(biases, is_inside) &&
         std::ranges::adjacent_find(biases, std::greater_equal(), &LogitBias::token) == biases.end() &&
         std::ranges::all_of(penalized, is_inside) && std::ranges::all_of(penalized, is_countable) &&
         (allowed.empty() || allowed.size() * 64 >= ids.count);
}

std::vector<Steering> Steering::split(std::span<const IdRange> ranges) const {
  std::vector<Steering> parts(ranges.size(),
                              {presence_penalty, frequency_penalty, repetition_penalty, is_scored});
  const auto part_with = [&](Token token) -> Steering& {
    return parts[std::ranges::upper_bound(ranges, token, {}, &IdRange::first) - ranges.begin() - 1];
  };
  for (const LogitBias& bias : biases) part_with(bias.token).biases.push_back(bias);
  for (const Penalized& entry : penalized) part_with(entry.token).penalized.push_back(entry);
  for (size_t index = 0; index < ranges.size() && !allowed.empty(); ++index) {
    const auto words = std::span(allowed).subspan(ranges[index].first / 64, (ranges[index].count + 63) / 64);
    parts[index].allowed.assign(words.begin(), words.end());
  }
  return parts;
}

void Steering::apply(std::span<int32_t> logits, Token first) const {
  for (const auto& [token, amount] : biases) logits[token - first] += round_shift(amount, kToLogit);
  const int64_t repetition = repetition_penalty;
  for (const auto& [token, uses] : penalized) {
    int64_t logit = logits[token - first];
    logit = logit > 0 ? (logit << 16) / repetition : logit * repetition >> 16;
    if (uses > 0) logit -= round_shift(presence_penalty + int64_t{uses} * frequency_penalty, kToLogit);
    logits[token - first] = std::clamp(logit, -kSteeredLimit, kSteeredLimit);
  }
  if (!allowed.empty()) apply_mask(logits, allowed);
}

void note_if_likeliest(RawLogit next, uint32_t count, std::vector<RawLogit>& likeliest) {
  likeliest.insert(std::ranges::upper_bound(likeliest, next.logit, std::greater(), &RawLogit::logit), next);
  if (likeliest.size() > count) likeliest.pop_back();
}

void find_likeliest(std::span<const int32_t> logits, Token first, uint32_t count,
                    std::vector<RawLogit>& likeliest) {
  likeliest.clear();
  int32_t to_beat = INT32_MIN;
  for (uint32_t place = 0; place < logits.size() && count > 0; ++place) {
    if (logits[place] <= to_beat) continue;
    note_if_likeliest({first + place, logits[place]}, count, likeliest);
    if (likeliest.size() == count) to_beat = likeliest.back().logit;
  }
}

uint64_t fine_mass(std::span<const int32_t> logits, int32_t best) {
  static const FineWeights kWeights;
  uint64_t total = 0;
  for (const int32_t logit : logits) total += kWeights.at(best - logit);
  if (!kWeights.is_intact()) report_flipped_bit("the table for logprobs");
  return total;
}

void Scores::append(int32_t chosen_logit, std::vector<uint32_t>& words) const {
  const int32_t log_total = log_of(fine_mass);
  const auto logprob = [&](int32_t logit) -> uint32_t {
    return (logit - likeliest.front().logit) * (1 << kToLogit) - log_total;
  };
  words.push_back(logprob(chosen_logit));
  if (alternatives == 0) return;
  for (const auto& [token, logit] : likeliest) words.insert(words.end(), {token, logprob(logit)});
}

std::optional<Steering> TokenChoice::steering_at(const SteeredStream& stream, uint32_t position,
                                                 uint32_t vocabulary) {
  if (stream.extras == nullptr || position < stream.prompt_length) return std::nullopt;
  const Extras& extras = *stream.extras;
  Steering steering{.presence_penalty = extras.presence_penalty,
                    .frequency_penalty = extras.frequency_penalty,
                    .repetition_penalty = extras.repetition_penalty,
                    .is_scored = extras.top_logprobs.has_value(),
                    .biases = extras.biases,
                    .allowed = {stream.allowed.begin(), stream.allowed.end()}};
  size_t first = position;
  if (extras.presence_penalty != 0 || extras.frequency_penalty != 0) first = stream.prompt_length;
  if (extras.repetition_penalty != Sampling::kOne) first = 0;
  places_.resize(vocabulary);
  for (size_t i = first; i < position; ++i) {
    const Token token = i < stream.text.size() ? stream.text[i] : stream.guessed[i - stream.text.size()];
    uint32_t& place = places_[token];
    if (place == 0) {
      steering.penalized.push_back({token});
      place = steering.penalized.size();
    }
    steering.penalized[place - 1].uses += i >= stream.prompt_length;
  }
  for (const Steering::Penalized& entry : steering.penalized) places_[entry.token] = 0;
  if (steering.biases.empty() && steering.penalized.empty() && steering.allowed.empty()) return std::nullopt;
  return steering;
}

void TokenChoice::append_entry(std::span<int32_t> logits, const SteeredStream& stream, uint32_t position,
                               const Sample& sample, std::vector<uint32_t>& words) {
  const std::vector<int32_t> raw(logits.begin(), logits.end());
  if (const auto steering = steering_at(stream, position, logits.size())) steering->apply(logits, 0);
  const Token token = position < stream.prompt_length ? stream.text[position] : sample(logits);
  if (const std::optional<uint32_t> alternatives = stream.extras->top_logprobs) {
    Scores scores{*alternatives};
    find_likeliest(raw, 0, scores.wanted(), scores.likeliest);
    scores.fine_mass = fine_mass(raw, scores.likeliest.front().logit);
    scores.append(raw[token], words);
  }
  words.push_back(token);
  check_tables();
}

}  // namespace moehub
