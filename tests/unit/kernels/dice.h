#pragma once

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cstdlib>
#include <random>
#include <ranges>

#include "kernels/kernels.h"
#include "kernels/plain.h"
#include "kernels/staged_rows.h"

namespace moehub {

// Inputs drawn from one seed, which lean heavily towards the ends of their ranges.
class Dice {
 public:
  Dice(uint64_t seed, Arithmetic arithmetic) : random_(seed), arithmetic_(arithmetic) {}

  int32_t between(int32_t least, int32_t most) { return std::uniform_int_distribution(least, most)(random_); }
  uint32_t one_of(std::initializer_list<uint32_t> options) {
    return options.begin()[random_() % options.size()];
  }
  uint32_t length() {
    if (arithmetic_ == Arithmetic::kWholeRow)
      return one_of({64, 128, 192, 640, 1408, 2112, 2880, 4096, 32768});
    if (arithmetic_ == Arithmetic::kWide) return one_of({64, 128, 192, 2560, 8192});
    return one_of({16, 32, 48, 64, 64, 80, 128, 176, 256, 2560, 8192});
  }

  template <typename T = int32_t>
  std::vector<T> values(size_t count, int32_t least, int32_t most) {
    const int style = between(0, 7);
    const int quieter = between(0, std::bit_width(static_cast<uint32_t>(most)));
    std::vector<T> out(count);
    for (T& value : out) {
      const int32_t options[] = {least,
                                 most,
                                 random_() % 2 != 0 ? least : most,
                                 0,
                                 between(least, most),
                                 between(least, most) >> between(0, quieter),
                                 between(least, most) >> quieter};
      value = options[std::min(style, 6)];
    }
    if (random_() % 3 == 0) out[random_() % count] = random_() % 2 != 0 ? least : most;
    return out;
  }
  plain::Values saturated(size_t count) { return within(count, ranges_of(arithmetic_).value_limit); }
  plain::Values logits(size_t count) { return within(count, ranges_of(arithmetic_).logit_limit); }
  plain::Values within(size_t count, int32_t limit) { return values(count, -limit, limit); }

  // Makes them like MXFP4's, which AVX-512 looks up, or like those but for one code or one factor.
  void lean_to_mxfp4(std::span<int8_t> codes, std::span<int8_t> factors) {
    const int8_t odd_one = factors[0];
    for (int8_t& factor : factors) factor = static_cast<int8_t>(one_of({0, 1, 2, 4, 8}));
    if (between(0, 4) == 0) factors[between(0, factors.size() - 1)] = odd_one;
    if (between(0, 4) != 0) codes[0] = 0;
  }

 private:
  std::mt19937_64 random_;
  Arithmetic arithmetic_;
};

// Enough rows for groups of four and a remainder, each drawn on its own.
struct SomeRows {
  SomeRows(Dice& dice, size_t width, int32_t limit) : count(dice.between(1, 9)) {
    values.reshape(count, width + kTile);
    for (size_t row = 0; row < count; ++row)
      std::ranges::copy(dice.values(width, -limit, limit), values[row]);
  }
  RowsView view() const { return values.view(0, count); }
  plain::ValueView operator[](size_t row) const { return {values[row], values.width() - kTile}; }

  size_t count;
  Rows<int32_t> values;
};

// From rows that are staged once.
inline void multiply_panel_by_panel(const Kernels& kernel, const Product& product) {
  StagedRows staged;
  kernel.stage(product.matrix, {product.rows, product.row_count}, staged);
  for (uint32_t first = 0; first < product.matrix.outputs; first += PackedMatrix::kPanelOutputs) {
    kernel.multiply({product.matrix.slice(first, PackedMatrix::kPanelOutputs), nullptr, product.row_count,
                     product.out + first, product.out_stride, product.output, &staged},
                    nullptr);
  }
}

// RC_PARAMS, if set, replaces the fixed seed and count.
inline void check_with_dice(Arithmetic arithmetic, const std::function<void(Dice&)>& property) {
  setenv("RC_PARAMS", "seed=1 max_success=400", 0);
  EXPECT_TRUE(rc::check([&] {
    Dice dice(*rc::gen::noShrink(rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<uint64_t>())),
              arithmetic);
    property(dice);
  }));
}

}  // namespace moehub
