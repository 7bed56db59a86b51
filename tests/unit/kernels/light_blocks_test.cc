#include <gtest/gtest.h>

#include "dice.h"
#include "kernels/pages.h"
#include "kernels/whole_row.h"

namespace moehub {
namespace {

// Equal weights and equal inputs make the largest sums. Eight of 76 are just light, and overflow an int16
// with eight inputs of 54. Eight of 78 do so with 53.
TEST(LightBlocksTest, ProductsAreExactOnBothSidesOfEitherBound) {
  check_with_dice(Arithmetic::kWholeRow, [](Dice& dice) {
    const uint32_t inputs = dice.one_of({64, 192, 640, 4224});
    const uint32_t outputs = dice.one_of({64, 128});
    const size_t count = dice.between(2, 9);
    std::vector<int8_t> weights = dice.values<int8_t>(size_t{outputs} * inputs, -76, 76);
    for (int left = dice.between(0, 3); left > 0; --left) {
      std::fill_n(&weights[size_t{16} * dice.between(0, weights.size() / 16 - 1)], 16,
                  dice.one_of({78, 127}) * (dice.between(0, 1) * 2 - 1));
    }
    const plain::Values scales(outputs, 1);
    const plain::Values biases(outputs);
    const MatrixView matrix{weights, scales, biases};
    const Pages storage =
        allocate_lazy_pages(PackedMatrix::bytes_for(outputs, inputs, MatrixForm::kEightBits));
    const PackedMatrix packed = PackedMatrix::pack(matrix, storage.get());

    QuantizedRows rows;
    rows.reshape(count, inputs);
    std::vector<whole_row::Quantized> plain_rows;
    for (size_t row = 0; row < count; ++row) {
      const int32_t most = dice.one_of({53, 54, 64, 128});
      plain_rows.push_back({dice.values<int16_t>(inputs, -most, std::min(most, 127)), {1, 0}});
      write_quantized(plain_rows.back(), 0, rows[row].values);
    }
    plain::Values expected(count * outputs);
    whole_row::multiply(matrix, plain_rows, OutputKind::kValues, expected.data(), outputs);
    // Only AVX2 uses the mark.
    const Isa isa = std::min(Isa::kAvx2, supported_isas().back());
    plain::Values out(expected.size());
    kernels_for(isa, Arithmetic::kWholeRow)
        .multiply({packed, rows.data(), count, out.data(), outputs}, nullptr);
    RC_ASSERT(out == expected);
  });
}

}  // namespace
}  // namespace moehub
