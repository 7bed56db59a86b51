// The plain integer steps against the real-number functions that they stand for.

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "kernels/plain.h"

namespace moehub {
namespace {

using plain::Values;
using Reals = std::vector<double>;

constexpr double kUnit = 1 << kNarrowRanges.value_bits;
const plain::Steps kNarrow(Arithmetic::kNarrow);

Values normal_values(size_t count, double deviation, uint32_t seed) {
  std::mt19937 random(seed);
  std::normal_distribution normal(0.0, deviation * kUnit);
  Values values(count);
  for (int32_t& value : values) value = static_cast<int32_t>(normal(random));
  return values;
}

// The root mean square of the error, over that of the exact result.
double relative_error(const Values& got, const auto& exact_at) {
  double error = 0;
  double size = 0;
  for (size_t i = 0; i < got.size(); ++i) {
    const double exact = exact_at(i);
    error += std::pow(got[i] - exact, 2);
    size += exact * exact;
  }
  return std::sqrt(error / size);
}

TEST(AccuracyTest, NormGivesUnitRootMeanSquareAtAnyScale) {
  for (const double deviation : {0.3, 1.0, 40.0, 1500.0}) {
    const Values x = normal_values(256, deviation, 1);
    double squares = 0;
    for (const double value : x) squares += value * value;
    const Values gains(256, 1 << kNarrowRanges.gain_bits);
    const Values y = kNarrow.normalize(x, {gains.data(), 256});
    EXPECT_LT(relative_error(y, [&](size_t i) { return kUnit * x[i] / std::sqrt(squares / 256); }), 0.005);
  }
}

TEST(AccuracyTest, MultiplyLosesLittleMoreThanQuantizingDoes) {
  for (const size_t inputs : {32, 64, 2560}) {
    const Values x = normal_values(inputs, 1, 2);
    const Values drawn = normal_values(200 * inputs, 25 / kUnit, 3);
    const std::vector<int8_t> weights(drawn.begin(), drawn.end());
    const auto exact = [&](size_t row) {
      return std::ldexp(300 * std::inner_product(x.begin(), x.end(), &weights[row * inputs], 0.0),
                        -scale_bits(inputs));
    };
    EXPECT_LT(relative_error(kNarrow.multiply(weights, Values(200, 300), kNarrow.quantize(x)), exact), 0.02);
  }
}

TEST(AccuracyTest, Swiglu) {
  const Values x = normal_values(2000, 2, 4);
  const auto exact = [&](size_t i) { return x[i] / (1 + std::exp(-x[i] / kUnit)) * x[1000 + i] / kUnit; };
  EXPECT_LT(relative_error(kNarrow.swiglu(x), exact), 0.005);
}

TEST(AccuracyTest, AttentionWithRopeOverShortAndLongContexts) {
  constexpr size_t kSize = 64;
  const Rope rope(Arithmetic::kNarrow, kSize, 65536);
  const auto rotated = [](const Values& x, double position) {
    Reals y(kSize);
    for (size_t i = 0; i < kSize; ++i) {
      const double angle = position * std::pow(65536.0, -1.0 * static_cast<double>(i - i % 2) / kSize);
      y[i] = (x[i] * std::cos(angle) + (i % 2 == 0 ? -1 : 1) * x[i ^ 1] * std::sin(angle)) / kUnit;
    }
    return y;
  };
  for (const uint32_t length : {3, 128, 32768}) {
    const Values query = normal_values(kSize, 2, 0);
    const Reals exact_query = rotated(query, length - 1);
    plain::History history;
    Rotation query_rotation{};
    Rotation key_rotation{};
    Reals sums(kSize);
    double total = 0;
    for (uint32_t position = 0; position < length; ++position) {
      const Values key = normal_values(kSize, 1, 2 * position + 1);
      const Values value = normal_values(kSize, 1, 2 * position + 2);
      rope.at(position, query_rotation, key_rotation);
      history.append(kNarrow.quantize(kNarrow.rotate(key, key_rotation)), kNarrow.quantize(value));
      const Reals exact_key = rotated(key, position);
      const double weight =
          std::exp(std::inner_product(exact_key.begin(), exact_key.end(), exact_query.begin(), 0.0) / 8);
      total += weight;
      for (size_t i = 0; i < kSize; ++i) sums[i] += weight * value[i];
    }
    const Values got = kNarrow.attend(kNarrow.quantize(kNarrow.rotate(query, query_rotation)), history, 0);
    EXPECT_LT(relative_error(got, [&](size_t i) { return sums[i] / total; }), 0.06) << length;
  }
}

TEST(AccuracyTest, RoutingSharesAreTheSoftmaxOfTheChosenAndTiesGoToTheLowerId) {
  const auto choices = plain::route(Values{0, 1024, -500, 2048, 1024, 1024}, 3);
  const double total = 1 + 2 / M_E;
  const std::pair<int, double> expected[] = {{3, 1 / total}, {1, 1 / M_E / total}, {4, 1 / M_E / total}};
  for (size_t i = 0; i < 3; ++i) {
    EXPECT_EQ(choices[i].expert, expected[i].first);
    EXPECT_NEAR(choices[i].weight / 32768.0, expected[i].second, 0.001);
  }
}

TEST(AccuracyTest, SamplesFollowTheTruncatedSoftmax) {
  // At temperature 0.5 their probabilities are 0.1, 0.5, 0.15 and 0.25.
  Values logits;
  for (const double share : {0.1, 0.5, 0.15, 0.25})
    logits.push_back(std::lround(kUnit * 0.5 * std::log(share)));
  const auto expect_shares = [&](uint32_t top_p, uint32_t top_k, const Reals& shares) {
    constexpr int kDraws = 20000;
    Reals seen(4);
    for (int position = 0; position < kDraws; ++position) {
      seen[plain::sample(logits, {.seed = 5, .temperature = 32768, .top_p = top_p, .top_k = top_k},
                         position)] += 1;
    }
    for (size_t id = 0; id < 4; ++id) EXPECT_NEAR(seen[id] / kDraws, shares[id], shares[id] == 0 ? 0 : 0.015);
  };
  expect_shares(Sampling::kOne, 0, {0.1, 0.5, 0.15, 0.25});
  expect_shares(Sampling::kOne * 8 / 10, 0, {0, 0.5 / 0.9, 0.15 / 0.9, 0.25 / 0.9});
  expect_shares(Sampling::kOne * 8 / 10, 3, {0, 2 / 3.0, 0, 1 / 3.0});
  expect_shares(0, 0, {0, 1, 0, 0});
}

}  // namespace
}  // namespace moehub
