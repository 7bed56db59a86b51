// Version 4's plain steps at the ends of their ranges. tests/spec compares their bits with the documents.

#include "kernels/whole_row.h"

#include <gtest/gtest.h>

#include <random>

namespace moehub::whole_row {
namespace {

constexpr int32_t kLimit = kWholeRowRanges.value_limit;
constexpr uint32_t kWidest = 32768;

int32_t product(const MatrixView& matrix, const Quantized& input) {
  int32_t out = 0;
  multiply(matrix, {&input, 1}, OutputKind::kValues, &out, 0);
  return out;
}

TEST(WholeRowTest, TheLargestSumFits) {
  Values values(kWidest, 127 << 14);
  std::fill_n(values.begin(), 256, kLimit);
  const Quantized input = quantize(values, 256);
  ASSERT_EQ(input.values.front(), 32'000);
  ASSERT_EQ(input.values.back(), 127);
  const int64_t sum = 127 * (int64_t{127} * (kWidest - 256) + 32'000 * 256);
  const Values scale{16 << 16 | 1};
  EXPECT_EQ(product({std::vector<int8_t>(kWidest, 127), scale, Values{5}}, input), round_shift(sum, 2) + 5);
}

TEST(WholeRowTest, AScaleOfAnySizeRoundsOnceAndSaturates) {
  const std::vector<int8_t> weights(64, -3);
  const auto scaled = [&](int exponent, int32_t scale, int32_t bias) {
    return product({weights, Values{scale}, Values{bias}}, {std::vector<int16_t>(64, 1), {9, exponent}});
  };
  EXPECT_EQ(scaled(0, 7 << 16 | 1, 0), -13);  // -13.5
  EXPECT_EQ(scaled(19, 1, kLimit), kLimit - (1728 << 19));
  EXPECT_EQ(scaled(255, 0xffff, kLimit), -kLimit);
  EXPECT_EQ(scaled(0, 127 << 16 | 0xffff, 7), 7);
}

TEST(WholeRowTest, ARowThatMixingPilesUpFitsAByte) {
  for (const uint32_t width : {64U, 2880U, 24576U, kWidest}) {
    Values values(width);
    for (size_t i = 0; i < width; ++i)
      values[i] = (random_at(0, i / 64) >> i % 64 & 1) != 0 ? kLimit : -kLimit;
    const Quantized row = quantize(values);
    std::vector<int64_t> exact(values.begin(), values.end());
    mix(std::span(exact));
    const int64_t step = int64_t{row.step.mantissa} << row.step.exponent;
    for (size_t i = 0; i < width; ++i) {
      ASSERT_LE(std::abs(row.values[i]), 127);
      ASSERT_LE(2 * std::abs(row.values[i] * step - exact[i]), step);
    }
  }
}

TEST(WholeRowTest, QuantizingRoundsToTheNearestStepAndSurvivesTheWire) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    const uint32_t outliers = 1 + random() % 32;
    const int quieter = random() % 30;
    Values values(64 << random() % 5);
    for (int32_t& value : values)
      value = std::uniform_int_distribution(-kLimit, kLimit)(random) >>
              (random() % 16 == 0 ? random() % 30 : quieter);
    const Quantized row = quantize(values, outliers);
    const int64_t step = int64_t{row.step.mantissa} << row.step.exponent;
    for (size_t i = 0; i < values.size(); ++i) {
      const int64_t twice_error = 2 * (row.values[i] * step - values[i]);
      ASSERT_TRUE(-step < twice_error && twice_error <= step);
    }
    std::vector<int8_t> bytes(quantized_bytes(Arithmetic::kWholeRow, values.size(), outliers));
    write_quantized(row, outliers, bytes.data());
    const Quantized received = read_quantized(bytes.data(), values.size(), outliers);
    ASSERT_EQ(received.values, row.values);
    ASSERT_EQ(int64_t{received.step.mantissa} << received.step.exponent, step);
  }
}

TEST(WholeRowTest, AnyBytesInACacheGiveValues) {
  std::mt19937 random(1);
  for (const uint32_t key_bits : {8, 12}) {
    const auto shape = HeadShape::of(Arithmetic::kWholeRow, 128, key_bits);
    for (const int fill : {-1, 0, 0x7f, 0x80, 0xff}) {
      Bytes rows(256 * shape.row_bytes());
      for (uint8_t& byte : rows) byte = fill < 0 ? random() : fill;
      Values query(shape.size);
      query[0] = kLimit;
      const auto some = [&](uint32_t from, uint32_t to) {
        return ByteView(rows).first((to - from) * shape.row_bytes());
      };
      EXPECT_LE(plain::largest_magnitude(attend(query, Values{-kLimit}, shape, 3, 700, some)), kLimit);
    }
  }
}

}  // namespace
}  // namespace moehub::whole_row
