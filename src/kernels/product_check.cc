#include "kernels/product_check.h"

#include <fmt/format.h>

#include "kernels/rows.h"
#include "kernels/whole_row.h"

namespace moehub {
namespace {

// A whole panel and a narrow one, several runs of blocks, and two uneven passes of tiles.
constexpr size_t kOutputs = 80;
constexpr size_t kInputs = 704;
constexpr size_t kRows = 19;
constexpr uint32_t kOutliers = 3;

class Draws {
 public:
  template <typename T>
  std::vector<T> some(size_t count, int32_t least, int32_t most) {
    std::vector<T> values(count);
    for (T& value : values)
      value = least + static_cast<int32_t>((random_at(1, next_++) >> 32) * (most - least + 1) >> 32);
    return values;
  }

 private:
  uint64_t next_ = 0;
};

bool gives(const plain::Values& expected, const Kernels& kernel, const MatrixView& matrix, MatrixForm form,
           const QuantizedRows& rows) {
  Rows<uint8_t> storage;
  storage.reshape(1, PackedMatrix::bytes_for(kOutputs, kInputs, form));
  plain::Values out(kRows * kOutputs);
  kernel.multiply({PackedMatrix::pack(matrix, storage[0]), rows.data(), kRows, out.data(), kOutputs},
                  storage[0]);
  return out == expected;
}

bool multiplies_blocks_rightly(const Kernels& kernel, Arithmetic arithmetic) {
  Draws draws;
  const plain::Steps steps(arithmetic);
  const auto weights = draws.some<int8_t>(kOutputs * kInputs, -128, 127);
  const int32_t shift = arithmetic == Arithmetic::kWide ? 16 << 8 : 0;
  const auto scales = draws.some<int32_t>(kOutputs, shift + 128, shift + 255);
  QuantizedRows rows;
  rows.reshape(kRows, kInputs);
  plain::Values expected;
  for (size_t row = 0; row < kRows; ++row) {
    const auto values = draws.some<int32_t>(kInputs, -4000, 4000);
    kernel.quantize_attended({values.data()}, kInputs, &rows[row]);
    std::ranges::copy(steps.multiply(weights, scales, steps.quantize(values, {.already_mixed = true})),
                      std::back_inserter(expected));
  }
  return gives(expected, kernel, {weights, scales}, MatrixForm::kByBlocks, rows);
}

bool multiplies_whole_rows_rightly(const Kernels& kernel, MatrixForm form) {
  Draws draws;
  const bool has_codes = form == MatrixForm::kFourBits;
  auto weights = draws.some<int8_t>(kOutputs * kInputs / (has_codes ? 2 : 1), -127, 127);
  // The first panel takes the quicker paths: its int8 blocks are light, and its codes are like MXFP4's.
  for (size_t i = 0; !has_codes && i < PackedMatrix::kPanelOutputs * kInputs; ++i) weights[i] /= 2;
  const auto scales = draws.some<int32_t>(kOutputs, 16 << 16, 20 << 16);
  const auto biases = draws.some<int32_t>(kOutputs, -4000, 4000);
  auto factors = draws.some<int8_t>(has_codes ? kOutputs * kInputs / kFactorBlock : 0, -8, 9);
  std::ranges::replace(factors, 9, kLargestWholeFactor + 1);
  auto codes = draws.some<int8_t>(16, -15, 15);
  codes[0] = 0;
  for (int8_t& factor : std::span(factors).first(factors.size() / kOutputs * PackedMatrix::kPanelOutputs))
    factor = factor > kLargestWholeFactor ? factor : 1 << (factor & 3);
  const MatrixView matrix{weights, scales, biases, factors, codes};
  QuantizedRows rows;
  rows.reshape(kRows, kInputs, has_codes ? kOutliers : 0);
  std::vector<whole_row::Quantized> plain_rows;
  for (size_t row = 0; row < kRows; ++row) {
    auto values = draws.some<int32_t>(kInputs, -4000, 4000);
    values[row * row] *= 100;
    kernel.quantize_attended({values.data()}, kInputs, &rows[row]);
    plain_rows.push_back(whole_row::quantize(values, rows.outliers()));
  }
  plain::Values expected(kRows * kOutputs);
  whole_row::multiply(matrix, plain_rows, OutputKind::kValues, expected.data(), kOutputs);
  return gives(expected, kernel, matrix, form, rows);
}

}  // namespace

bool multiplies_rightly(const Kernels& kernel, Arithmetic arithmetic) {
  if (arithmetic != Arithmetic::kWholeRow) return multiplies_blocks_rightly(kernel, arithmetic);
  return multiplies_whole_rows_rightly(kernel, MatrixForm::kEightBits) &&
         multiplies_whole_rows_rightly(kernel, MatrixForm::kFourBits);
}

Result<> check_products(Isa fastest) {
  for (const Isa isa : supported_isas()) {
    if (isa > fastest || (isa == Isa::kPlainTiles && isa != fastest)) continue;
    for (const Arithmetic arithmetic : {Arithmetic::kNarrow, Arithmetic::kWide, Arithmetic::kWholeRow}) {
      if (multiplies_rightly(kernels_for(isa, arithmetic), arithmetic)) continue;
      return fail(
          fmt::format("the {} kernels' products differ from the plain loops'; this machine or this build "
                      "computes wrong answers. MOEHUB_ISA can name slower kernels, which leaves these unused",
                      isa_name(isa)));
    }
  }
  return {};
}

}  // namespace moehub
