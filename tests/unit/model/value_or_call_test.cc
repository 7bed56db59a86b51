#include "support/value_or_call.h"

#include <gtest/gtest.h>

#include "model/answer.h"
#include "model/presets.h"
#include "model/synthetic.h"

namespace moehub {
namespace {

TEST(ValueOrCall, AFormatBeginsACallJustWhereTheModelDoesWithoutOne) {
  const SyntheticWeights weights(*find_preset("tiny"));
  const ReferenceModel model(weights);
  const Tokenizer& tokenizer = *Tokenizer::synthetic();
  const Extras constrained = value_or_call();
  std::map<char, int> firsts;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    Generation generation{{100 + seed}, {.seed = seed}, 1};
    generation.sampling.temperature = seed % 4 * Sampling::kOne;
    generation.sampling.top_k = 4;
    generation.extras = Extras{.biases = constrained.biases};
    const std::string free = reference_answer(model, &tokenizer, generation).value().text;
    generation.extras = constrained;
    const std::string formatted = reference_answer(model, &tokenizer, generation).value().text;
    ASSERT_EQ(formatted[0] == '<', free[0] == '<') << seed;
    ++firsts[formatted[0]];
  }
  EXPECT_EQ(firsts.size(), 3);
  for (const char first : {'<', 'f', 't'}) EXPECT_GT(firsts[first], 10) << first;
}

}  // namespace
}  // namespace moehub
