// Version 4's vector kernels against their plain twins, on every instruction set that this processor has.

#include "kernels/kernels.h"
#include "kernels/pages.h"
#include "kernels/staged_rows.h"
#include "kernels/whole_row.h"
#include "unit/kernels/amx_traps.h"
#include "unit/kernels/dice.h"
#include "unit/kernels/gating.h"

namespace moehub::whole_row {
namespace {

constexpr int32_t kLimit = kWholeRowRanges.value_limit;
// The largest magnitude that a residual reaches within a layer.
constexpr int32_t kWidestResidual = (1 << 29) + 3 * kLimit + 16;

std::vector<int8_t> wire_form(const Quantized& row, uint32_t outliers) {
  std::vector<int8_t> bytes(quantized_bytes(Arithmetic::kWholeRow, row.values.size(), outliers));
  write_quantized(row, outliers, bytes.data());
  return bytes;
}

void expect_quantized(QuantizedRow actual, ValueView values) {
  const auto expected = wire_form(quantize(values, actual.outliers), actual.outliers);
  RC_ASSERT(std::ranges::equal(std::span(actual.values, expected.size()), expected));
}

uint32_t draw_outliers(Dice& dice, uint32_t width) {
  return std::min(dice.one_of({0, 0, 1, (width + 127) / 128, 256}), width / 2);
}

// Anything that a folder may hold.
struct SomeMatrix {
  SomeMatrix(Dice& dice, MatrixForm form, size_t outputs, size_t inputs, bool is_like_mxfp4)
      : scales(dice.values(outputs, 0, 0xffff)), biases(dice.saturated(outputs)) {
    // Most leave every bit of a sum in sight.
    const int32_t shifts = dice.one_of({0, 0, 0, 30, 127});
    for (int32_t& scale : scales) scale = shifts == 0 ? 1 : scale + (dice.between(0, shifts) << 16);
    if (form == MatrixForm::kEightBits) {
      weights = dice.values<int8_t>(outputs * inputs, -127, 127);
      return;
    }
    weights = dice.values<int8_t>(outputs * inputs / 2, -128, 127);
    const int32_t largest_code = dice.one_of({8, 12, 15});
    codes = dice.values<int8_t>(16, -largest_code, largest_code);
    factors = dice.values<int8_t>(outputs * inputs / kFactorBlock, -127 / largest_code, 127 / largest_code);
    if (is_like_mxfp4) dice.lean_to_mxfp4(codes, factors);
    const int32_t deepest = dice.one_of({16, 22, 40, 127});
    for (size_t left = factors.size() * dice.one_of({0, 1, 16, 2000}) / 1000; left > 0; --left)
      factors[dice.between(0, factors.size() - 1)] = dice.between(kLargestWholeFactor + 1, deepest);
  }
  MatrixView view() const { return {weights, scales, biases, factors, codes}; }

  std::vector<int8_t> weights;
  Values scales;
  Values biases;
  std::vector<int8_t> factors;
  std::vector<int8_t> codes;
};

Quantized draw_input(Dice& dice, uint32_t width, uint32_t outliers) {
  Quantized input{dice.values<int16_t>(width, -128, 127), {1, 0}};
  if (dice.between(0, 2) == 0) input.step = {dice.between(0, 15), dice.between(0, dice.one_of({4, 30, 255}))};
  for (const int32_t value : dice.within(outliers + 1, kOutlierLimit) | std::views::drop(1))
    input.values[dice.between(0, width - 1)] = value;
  return input;
}

class WholeRowTwinsTest : public testing::TestWithParam<Isa> {
 protected:
  static void check(const std::function<void(Dice&)>& property) {
    check_with_dice(Arithmetic::kWholeRow, property);
  }

  void check_products(MatrixForm form, bool is_like_mxfp4 = false) const {
    check([&](Dice& dice) {
      const uint32_t inputs = dice.between(0, 9) == 0 ? dice.length() : kBlockSize * dice.between(1, 11);
      const auto kind = static_cast<OutputKind>(dice.one_of({0, 0, 1, 2}));
      const bool is_long = inputs > 1000;
      const uint32_t outputs = kind == OutputKind::kExpert ? kBlockSize * dice.between(1, is_long ? 1 : 3)
                                                           : dice.between(1, is_long ? 70 : 200);
      const size_t count = dice.between(1, is_long ? dice.one_of({7, 35}) : dice.one_of({7, 20, 20, 140}));
      const SomeMatrix matrix(dice, form, outputs, inputs, is_like_mxfp4);
      const Pages storage = allocate_lazy_pages(PackedMatrix::bytes_for(outputs, inputs, form));
      const PackedMatrix packed = PackedMatrix::pack(matrix.view(), storage.get());

      QuantizedRows rows;
      rows.reshape(count, inputs, draw_outliers(dice, inputs));
      std::vector<Quantized> plain_rows;
      for (size_t row = 0; row < count; ++row) {
        plain_rows.push_back(draw_input(dice, inputs, rows.outliers()));
        write_quantized(plain_rows.back(), rows.outliers(), rows[row].values);
      }

      // Padding is 0, and nothing is written past it.
      const size_t stride = packed.outputs + 1;
      Values expected(count * stride);
      for (size_t row = 0; row < count; ++row) expected[row * stride + packed.outputs] = -1;
      multiply(matrix.view(), plain_rows, kind, expected.data(), stride);
      Values out(count * stride, -1);
      if (dice.between(0, 1) == 0) {
        kernel_.multiply({packed, rows.data(), count, out.data(), stride, kind}, nullptr);
      } else {
        multiply_panel_by_panel(kernel_, {packed, rows.data(), count, out.data(), stride, kind});
      }
      RC_ASSERT(std::ranges::equal(out, expected));
    });
  }

  const Kernels& kernel_ = kernels_for(GetParam(), Arithmetic::kWholeRow);
};

INSTANTIATE_TEST_SUITE_P(EveryIsa, WholeRowTwinsTest, testing::ValuesIn(testable_isas()),
                         [](const auto& info) { return std::string(isa_name(info.param)); });

TEST_P(WholeRowTwinsTest, Compact) {
  check([&](Dice& dice) {
    const Values residual = dice.within(dice.length(), kWidestResidual);
    Bytes hidden(compact_bytes(Arithmetic::kWholeRow, residual.size()));
    Bytes expected = hidden;
    kernel_.compact(residual.data(), residual.size(), hidden.data());
    compact(residual, expected.data());
    RC_ASSERT(std::ranges::equal(hidden, expected));
  });
}

TEST_P(WholeRowTwinsTest, ExpandAnyBytes) {
  check([&](Dice& dice) {
    Values residual(dice.length());
    const Bytes hidden = dice.values<uint8_t>(compact_bytes(Arithmetic::kWholeRow, residual.size()), 0, 255);
    kernel_.expand(hidden.data(), residual.size(), residual.data());
    RC_ASSERT(std::ranges::equal(residual, expand(hidden)));
  });
}

TEST_P(WholeRowTwinsTest, Quantize) {
  check([&](Dice& dice) {
    const uint32_t width = dice.length();
    const SomeRows rows(dice, width, kLimit);
    QuantizedRows out;
    out.reshape(rows.count, width, draw_outliers(dice, width));
    kernel_.quantize_attended(rows.view(), width, out.data());
    for (size_t row = 0; row < rows.count; ++row) expect_quantized(out[row], rows[row]);
  });
}

TEST_P(WholeRowTwinsTest, QuantizeBesideEveryHalfStep) {
  constexpr uint32_t kOutliers = 256;
  QuantizedRows out;
  out.reshape(1, 4 * kOutliers, kOutliers);
  for (int number = 1; number <= Step::to_reach(kLimit, kOutlierLimit).number();
       number += number < 40 ? 1 : 7) {
    const int32_t step = Step::numbered(number).mantissa << Step::numbered(number).exponent;
    Values row(4 * kOutliers, kByteLimit * step);
    for (int32_t quotient = -kOutlierLimit; quotient < kOutlierLimit;) {
      for (size_t i = 0; i < kOutliers; i += 2, ++quotient) {
        row[i] = quotient * step + (step + 1) / 2;
        row[i + 1] = row[i] - 1;
      }
      kernel_.quantize_attended({row.data()}, row.size(), out.data());
      ASSERT_EQ(read_quantized(out[0].values, row.size(), kOutliers).values, quantize(row, kOutliers).values);
    }
  }
}

TEST_P(WholeRowTwinsTest, Normalize) {
  check([&](Dice& dice) {
    const uint32_t width = dice.length();
    const SomeRows rows(dice, width, kWidestResidual);
    const Values gains = dice.saturated(width);
    const Norm norm{gains.data(), dice.one_of({1, 268, 1 << 20})};
    QuantizedRows out;
    out.reshape(rows.count, width, draw_outliers(dice, width));
    kernel_.normalize(rows.view(), norm, width, out.data());
    for (size_t row = 0; row < rows.count; ++row) expect_quantized(out[row], normalize(rows[row], norm));

    Values head(rows[0].begin(), rows[0].end());
    kernel_.normalize_heads(head.data(), 1, width, norm);
    RC_ASSERT(std::ranges::equal(head, normalize(rows[0], norm)));
  });
}

TEST_P(WholeRowTwinsTest, Swiglu) {
  check([&](Dice& dice) {
    const uint32_t width = dice.length();
    const SomeRows rows(dice, 2 * width, kLimit);
    const Values limits = dice.values(3, 0, kLimit);
    const Gating gating = dice.between(0, 1) == 0 ? Gating{} : Gating{limits[0], limits[1], limits[2]};
    QuantizedRows out;
    out.reshape(rows.count, width, draw_outliers(dice, width));
    swiglu_and_quantize(kernel_, rows.view(), width, gating, out.data());
    for (size_t row = 0; row < rows.count; ++row) expect_quantized(out[row], swiglu(rows[row], gating));
  });
}

TEST_P(WholeRowTwinsTest, MultiplyByEightBits) { check_products(MatrixForm::kEightBits); }

TEST_P(WholeRowTwinsTest, MultiplyByFourBits) { check_products(MatrixForm::kFourBits); }

TEST_P(WholeRowTwinsTest, MultiplyByMxfp4) { check_products(MatrixForm::kFourBits, /*is_like_mxfp4=*/true); }

TEST_P(WholeRowTwinsTest, AnyBytesInARowGiveValues) {
  check([&](Dice& dice) {
    const auto form = dice.between(0, 1) == 0 ? MatrixForm::kEightBits : MatrixForm::kFourBits;
    const Pages storage = allocate_lazy_pages(PackedMatrix::bytes_for(64, 192, form));
    const PackedMatrix packed =
        PackedMatrix::pack(SomeMatrix(dice, form, 64, 192, dice.between(0, 1) == 0).view(), storage.get());
    auto bytes = dice.values<int8_t>(quantized_bytes(Arithmetic::kWholeRow, 192, 96), -128, 127);
    const QuantizedRow row{.values = bytes.data(), .outliers = 96};
    Values out(64);
    kernel_.multiply({packed, &row, 1, out.data()}, nullptr);
    RC_ASSERT(plain::largest_magnitude(out) <= uint32_t{kLimit});
  });
}

}  // namespace
}  // namespace moehub::whole_row
