// The synthetic model must behave like a trained one wherever a cluster could tell the difference.

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "kernels/plain.h"
#include "model/layers.h"
#include "model/presets.h"
#include "model/synthetic.h"
#include "model/tensors.h"
#include "model/whole_model.h"

namespace moehub {
namespace {

using Tokens = std::vector<Token>;
using Loads = std::vector<std::vector<uint32_t>>;  // by layer and expert

constexpr Sampling kUsual{.seed = 7, .temperature = 52429, .top_p = 62259};

const WholeModel& fernhollow() {
  static const WholeModel model = *WholeModel::load(SyntheticWeights(*find_preset("fernhollow")));
  return model;
}

Tokens random_text(size_t length, uint64_t seed) {
  Tokens text(length);
  for (size_t i = 0; i < length; ++i) text[i] = random_at(seed, i) % fernhollow().config.vocabulary;
  return text;
}

// Calls `after_layer(layer, batch)` for every piece of the text.
void observe(const Tokens& text, const auto& after_layer) {
  const WholeModel& model = fernhollow();
  SpanCache cache(model.config, 0, model.config.layers, text.size());
  Batch batch(model.config, nullptr);
  for (size_t first = 0; first < text.size(); first += 100) {
    batch.clear();
    model.add_tokens(batch, cache, first, std::span(text).subspan(first, 100));
    for (uint32_t layer = 0; layer < model.config.layers; ++layer) {
      model.run_layer(batch, layer);
      after_layer(layer, batch);
    }
  }
}

Loads expert_loads(const Tokens& text) {
  const ModelConfig& config = fernhollow().config;
  Loads loads(config.layers, std::vector<uint32_t>(config.experts));
  observe(text, [&](uint32_t layer, const Batch& batch) {
    for (size_t row = 0; row < batch.rows(); ++row) {
      for (const Choice& choice : batch.choices(row)) ++loads[layer][choice.expert];
    }
  });
  return loads;
}

TEST(BehaviourTest, TheMedianLayersHottestExpertGetsThreeToSevenTimesTheMeanLoad) {
  const ModelConfig& config = fernhollow().config;
  constexpr size_t kLength = 3000;
  std::vector<double> ratios;
  for (const auto& load : expert_loads(random_text(kLength, 1))) {
    ratios.push_back(1.0 * std::ranges::max(load) * config.experts / (kLength * config.experts_per_token));
  }
  std::ranges::sort(ratios);
  EXPECT_GE(ratios[ratios.size() / 2], 3);
  EXPECT_LE(ratios[ratios.size() / 2], 7);
}

TEST(BehaviourTest, InSomeLayersTheHottestExpertDependsOnTheText) {
  const Loads first = expert_loads(random_text(1000, 1));
  const Loads second = expert_loads(random_text(1000, 2));
  size_t differing = 0;
  for (size_t layer = 0; layer < first.size(); ++layer) {
    differing += std::ranges::max_element(first[layer]) - first[layer].begin() !=
                 std::ranges::max_element(second[layer]) - second[layer].begin();
  }
  EXPECT_GE(differing, 5);
}

TEST(BehaviourTest, ActivationsNeitherSaturateNorDieOut) {
  double least = 1e9;
  double most = 0;
  int32_t largest = 0;
  observe(random_text(500, 3), [&](uint32_t, const Batch& batch) {
    for (size_t row = 0; row < batch.rows(); ++row) {
      const plain::Values residual = plain::Steps(Arithmetic::kNarrow).expand(batch.hidden(row));
      double squares = 0;
      for (const int32_t value : residual) {
        squares += std::pow(std::ldexp(value, -kNarrowRanges.value_bits), 2);
        largest = std::max(largest, std::abs(value));
      }
      least = std::min(least, std::sqrt(squares / residual.size()));
      most = std::max(most, std::sqrt(squares / residual.size()));
    }
  });
  EXPECT_GT(least, 0.5);
  EXPECT_LT(most, 8);
  EXPECT_LT(largest, kNarrowRanges.value_limit);
}

TEST(BehaviourTest, ReplacingOneChosenExpertInAnyLayerChangesTheLogits) {
  const WholeModel& model = fernhollow();
  const ModelConfig& config = model.config;
  Matrix output;
  Vector gains;
  ASSERT_TRUE(read_matrix(SyntheticWeights(config), head_spec(config).output, output));
  ASSERT_TRUE(read_vector(SyntheticWeights(config), head_spec(config).norm, gains));
  const auto logits = [&](uint32_t tampered_layer) {
    SpanCache cache(config, 0, config.layers, 1);
    Batch batch(config, nullptr);
    ExpertBatch server(config, nullptr);
    model.add_tokens(batch, cache, 0, Tokens{100});
    for (uint32_t layer = 0; layer < config.layers; ++layer) {
      batch.attend_and_route(model.layers[layer]);
      std::vector<Choice> choices(batch.choices(0).begin(), batch.choices(0).end());
      if (layer == tampered_layer) choices.back().expert = (choices.back().expert + 1) % config.experts;
      server.clear();
      server.add_row(batch.expert_input(0), choices);
      server.run(model.experts[layer]);
      batch.add_partial(0, server.partial(0));
      batch.add_shared_expert(model.layers[layer]);
      batch.finish_layer();
    }
    const plain::Steps steps(config.arithmetic);
    return steps.multiply(output.weights, output.scales,
                          steps.quantize(steps.normalize(steps.expand(batch.hidden(0)),
                                                         {gains.values.data(), config.norm_epsilon})));
  };
  const plain::Values honest = logits(config.layers);
  for (uint32_t layer = 0; layer < config.layers; ++layer) EXPECT_NE(logits(layer), honest) << layer;
}

TEST(BehaviourTest, ChangingOneEarlyPromptTokenChangesTheAnswer) {
  Tokens prompt = random_text(1000, 4);
  const Tokens answer = fernhollow().generate(prompt, kUsual, 50);
  prompt[3] ^= 1;
  EXPECT_NE(fernhollow().generate(prompt, kUsual, 50), answer);
}

TEST(BehaviourTest, SampledAnswersDoNotLoop) {
  const Tokens answer = fernhollow().generate(random_text(100, 5), kUsual, 2000);
  std::set<Tokens> runs;
  for (auto token = answer.begin(); token + 4 <= answer.end(); ++token) runs.emplace(token, token + 4);
  EXPECT_GT(runs.size(), answer.size() * 99 / 100);
  EXPECT_GT(std::set(answer.begin(), answer.end()).size(), 500);
}

}  // namespace
}  // namespace moehub
