#include "model/token_search.h"

#include <cmath>
#include <numeric>
#include <random>

#include <gtest/gtest.h>

#include "kernels/kernels.h"
#include "kernels/plain.h"

namespace moehub {
namespace {

using Values = std::vector<int32_t>;

struct Outcome {
  std::vector<uint32_t> entry;
  int exchanges = 0;
  size_t answer_bytes = 0;
};

// As a hub and its workers do it.
Outcome search_in_slices(const SamplingKernels& kernel, Values logits, const Draw& draw, size_t parts,
                         uint32_t most_listed) {
  const IdRange all{0, static_cast<uint32_t>(logits.size())};
  logits.resize(round_up(all.count, kTile), INT32_MAX);
  std::vector<IdRange> ranges;
  for (size_t part = 0; part < parts; ++part) {
    if (const IdRange ids = all.part(1.0 * part / parts, (part + 1.0) / parts); ids.count > 0)
      ranges.push_back(ids);
  }
  std::vector<std::optional<Steering>> steerings(ranges.size());
  if (const auto whole = TokenChoice().steering_at(draw.steered, draw.position, all.count))
    std::ranges::copy(whole->split(ranges), steerings.begin());
  std::vector<LogitSlice> slices(ranges.size());
  for (size_t i = 0; i < ranges.size(); ++i) {
    EXPECT_TRUE(steerings[i].value_or(Steering()).suits(ranges[i]));
    slices[i].begin({&logits[ranges[i].first], ranges[i].count}, ranges[i].first, steerings[i]);
  }

  Outcome outcome;
  TokenSearch search(kernel, draw, all.count, most_listed);
  for (std::vector<SliceAnswer> answers(ranges.size()); !search.is_done(); search.hear(answers)) {
    if (++outcome.exchanges > 16) return outcome;
    EXPECT_TRUE(search.question().is_sound());
    for (size_t i = 0; i < ranges.size(); ++i) {
      if (!search.asks(i)) continue;
      slices[i].answer(kernel, search.question(), answers[i]);
      EXPECT_TRUE(answers[i].is_sound(search.question(), ranges[i]));
      wire::visit_bytes(answers[i], [&](const void*, size_t size) { outcome.answer_bytes += size; });
    }
  }
  search.append_entry(outcome.entry);
  return outcome;
}

std::vector<uint32_t> reference_entry(Values logits, Draw draw) {
  static const Extras kNone;
  if (draw.steered.extras == nullptr) draw.steered.extras = &kNone;
  const auto sample = [&](std::span<int32_t> steered) {
    return plain::sample(steered, draw.sampling, draw.position, draw.steered.extras->min_p);
  };
  std::vector<uint32_t> words;
  TokenChoice().append_entry(logits, draw.steered, draw.position, sample, words);
  return words;
}

class TokenSearchTest : public testing::Test {
 protected:
  uint32_t one_of(std::initializer_list<uint32_t> all) { return all.begin()[random_() % all.size()]; }

  Values normal_logits(uint32_t count, double deviation) {
    std::normal_distribution bell(0.0, deviation * (1 << kLogitBits));
    Values logits(count);
    for (int32_t& logit : logits) logit = std::lround(bell(random_));
    return logits;
  }

  // From all alike to far apart, often with many ties or with a few that stand out.
  Values odd_logits(uint32_t count) {
    const uint32_t step = one_of({1, 1, 1, 700});
    const uint32_t spread = one_of({1, 3, 40, 3000, 32'000, 1 << 25}) / step + 1;
    Values logits(count);
    for (int32_t& logit : logits) logit = static_cast<int32_t>((random_() % spread - spread / 2) * step);
    for (uint32_t peaks = one_of({0, 0, 1, 5}); peaks > 0; --peaks)
      logits[random_() % count] = random_() % 15'000;
    return logits;
  }

  Extras odd_extras(uint32_t vocabulary) {
    Extras extras{.presence_penalty = static_cast<int32_t>(one_of({0, 0, 90'000})),
                  .frequency_penalty = -static_cast<int32_t>(one_of({0, 0, 20'000})),
                  .repetition_penalty = one_of({65536, 65536, 6554, 80'000}),
                  .min_p = one_of({0, 0, 1, 3277, 65536})};
    for (Token token = random_() % (2 * vocabulary); token < vocabulary; token += 1 + random_() % vocabulary)
      extras.biases.push_back({token, static_cast<int32_t>(random_() % 2'000'000) - 1'000'000});
    if (random_() % 2 == 0) extras.top_logprobs = one_of({0, 1, 20});
    return extras;
  }

  std::mt19937_64 random_{1};
};

TEST_F(TokenSearchTest, GivesTheReferencesEntryHoweverTheRowIsSliced) {
  for (int trial = 0; trial < 3000; ++trial) {
    const uint32_t vocabulary = trial % 300 == 0 ? 1 << 18 : one_of({2, 17, 100, 700, 4096, 9001});
    const Values logits = trial % 4 == 1 ? normal_logits(vocabulary, 3) : odd_logits(vocabulary);
    Draw draw{.sampling = {.seed = random_(),
                           .temperature = one_of({0, 1, 655, 52429, 52429, 65536, 131072, UINT32_MAX}),
                           .top_p = one_of({0, 1, 32768, 62259, 62259, 65535, 65536, UINT32_MAX}),
                           .top_k = one_of(
                               {0, 0, 0, 1, 2, 40, vocabulary / 2, vocabulary - 1, vocabulary, UINT32_MAX})},
              .position = one_of({3, 10, 11, 25, 40, 40})};
    const Extras extras = odd_extras(vocabulary);
    std::vector<Token> text(40);
    for (Token& token : text) token = random_() % vocabulary;
    std::vector<uint64_t> allowed(random_() % 4 == 0 ? (vocabulary + 63) / 64 : 0);
    for (const uint32_t rarity = one_of({1, 30}); uint64_t& word : allowed)
      word = random_() % rarity == 0 ? random_() : 0;
    if (random_() % 2 == 0) draw.steered = {&extras, text, 10, allowed};

    const std::vector<uint32_t> expected = reference_entry(logits, draw);
    const uint32_t parts = one_of({1, 2, 3, 15});
    const uint32_t most_listed = one_of({0, 1, 8, 100, most_listed_by(parts)});
    for (const Isa isa : supported_isas()) {
      const SamplingKernels& kernel = kernels_for(isa, Arithmetic::kWide).sampling;
      ASSERT_EQ(search_in_slices(kernel, logits, draw, 1, vocabulary).entry, expected) << trial;
      ASSERT_EQ(search_in_slices(kernel, logits, draw, parts, most_listed).entry, expected) << trial;
    }
  }
}

TEST_F(TokenSearchTest, UsualDrawsTakeThreeExchangesAndFewBytes) {
  const SamplingKernels& kernel = kernels(Arithmetic::kWide).sampling;
  for (const double deviation : {0.05, 1.0, 3.0, 6.0}) {
    const Values logits = normal_logits(200'000, deviation);
    for (const Sampling sampling :
         {Sampling{1, 52429, 62259}, {2, 65536, 65536}, {3, 39322, 62259, 20}, {4, 0}}) {
      const Outcome outcome = search_in_slices(kernel, logits, {{}, sampling}, 15, most_listed_by(15));
      EXPECT_EQ(outcome.exchanges, sampling.temperature == 0 ? 1 : 3) << deviation << ' ' << sampling.seed;
      EXPECT_LT(outcome.answer_bytes, 16'000);
    }
  }
}

// That is why min_p can be a least logit.
TEST(Softmax, WeightsNeverRiseAsLogitsFall) {
  for (int32_t steps = 0; steps <= kSoftmaxSteps; ++steps)
    ASSERT_GE(weight_below(steps), weight_below(steps + 1));
  EXPECT_EQ(weight_below(kSoftmaxSteps), 0);
}

}  // namespace
}  // namespace moehub
