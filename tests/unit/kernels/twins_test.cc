// Every vector kernel against its plain twin, in both arithmetics and on every instruction set that this
// processor has.

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "kernels/kernels.h"
#include "kernels/pages.h"
#include "kernels/plain.h"
#include "kernels/staged_rows.h"
#include "unit/kernels/amx_traps.h"
#include "unit/kernels/dice.h"
#include "unit/kernels/gating.h"

namespace moehub {
namespace {

using plain::Values;

// Values, then an exponent byte a block.
std::vector<int8_t> wire_form(const plain::Quantized& quantized) {
  std::vector<int8_t> bytes = quantized.values;
  bytes.insert(bytes.end(), quantized.exponents.begin(), quantized.exponents.end());
  return bytes;
}

struct SomeMatrix {
  SomeMatrix(Dice& dice, const Ranges& ranges, uint32_t outputs, uint32_t inputs, uint8_t* storage)
      : weights(dice.values<int8_t>(inputs * outputs, -128, 127)),
        scales(dice.values(outputs, ranges.least_scale, ranges.scale_limit)),
        packed(PackedMatrix::pack({weights, scales}, storage)) {}

  std::vector<int8_t> weights;
  Values scales;
  PackedMatrix packed;
};

void expect_same(QuantizedRow actual, const plain::Quantized& expected) {
  const uint32_t count = expected.values.size();
  RC_ASSERT(std::vector(actual.values, actual.values + count + block_count(count)) == wire_form(expected));
  std::vector<int32_t> sums(block_count(count));
  for (size_t i = 0; i < count; ++i) sums[i / kBlockSize] += expected.values[i];
  for (size_t block = 0; block < sums.size(); ++block) {
    RC_ASSERT(actual.blocks[block].exponent == expected.exponents[block]);
    RC_ASSERT(actual.blocks[block].correction == -kUnsignedOffset * sums[block]);
  }
}

class TwinsTest : public testing::TestWithParam<std::tuple<Isa, Arithmetic>> {
 protected:
  void check(const std::function<void(Dice&)>& property) const { check_with_dice(arithmetic_, property); }

  // Anything that may come over a wire. It is put in `row` too.
  plain::Quantized draw_input(Dice& dice, uint32_t count, QuantizedRow row) const {
    plain::Quantized input{dice.values<int8_t>(count, -128, 127),
                           dice.values(block_count(count), 0, ranges_.block_exponent_limit)};
    std::ranges::copy(wire_form(input), row.values);
    kernel_.restore_scales(count, row);
    return input;
  }

  const Arithmetic arithmetic_ = std::get<Arithmetic>(GetParam());
  const bool wide_ = arithmetic_ == Arithmetic::kWide;
  const Ranges& ranges_ = ranges_of(arithmetic_);
  // The largest magnitude that a residual reaches within a layer.
  const int32_t widest_residual_ = ranges_.residual_limit() + 1 + 3 * ranges_.value_limit;
  const Kernels& kernel_ = kernels_for(std::get<Isa>(GetParam()), arithmetic_);
  const plain::Steps plain_{arithmetic_};
};

INSTANTIATE_TEST_SUITE_P(EveryIsa, TwinsTest,
                         testing::Combine(testing::ValuesIn(testable_isas()),
                                          testing::Values(Arithmetic::kNarrow, Arithmetic::kWide)),
                         [](const auto& info) {
                           return std::string(isa_name(std::get<Isa>(info.param))) +
                                  (std::get<Arithmetic>(info.param) == Arithmetic::kWide ? "_wide"
                                                                                         : "_narrow");
                         });

TEST_P(TwinsTest, Compact) {
  check([&](Dice& dice) {
    const Values residual = dice.values(dice.length(), -widest_residual_, widest_residual_);
    Bytes hidden(2 * residual.size() + 2, 0xff);
    kernel_.compact(residual.data(), residual.size(), hidden.data());
    RC_ASSERT(hidden == plain_.compact(residual));
  });
}

TEST_P(TwinsTest, ExpandAnyBytes) {
  check([&](Dice& dice) {
    Values residual(dice.length());
    const Bytes hidden = dice.values<uint8_t>(2 * residual.size() + 2, 0, 255);
    kernel_.expand(hidden.data(), residual.size(), residual.data());
    RC_ASSERT(residual == plain_.expand(hidden));
  });
}

TEST_P(TwinsTest, Quantize) {
  check([&](Dice& dice) {
    const uint32_t width = dice.length();
    const SomeRows rows(dice, width, wide_ ? ranges_.value_limit : 1 << 20);
    QuantizedRows out;
    out.reshape(rows.count, width);
    kernel_.quantize_attended(rows.view(), width, out.data());
    for (size_t row = 0; row < rows.count; ++row)
      expect_same(out[row], plain_.quantize(rows[row], {.already_mixed = true}));
  });
}

TEST_P(TwinsTest, Normalize) {
  check([&](Dice& dice) {
    const uint32_t width = dice.length();
    const SomeRows rows(dice, width, widest_residual_);
    const auto gains = dice.values(width, -ranges_.gain_limit, ranges_.gain_limit);
    QuantizedRows out;
    out.reshape(rows.count, width);
    const Norm norm{gains.data(), dice.one_of({256, 268, 1 << 20})};
    kernel_.normalize(rows.view(), norm, width, out.data());
    for (size_t row = 0; row < rows.count; ++row)
      expect_same(out[row], plain_.quantize(plain_.normalize(rows[row], norm)));

    Values head(rows[0].begin(), rows[0].end());
    kernel_.normalize_heads(head.data(), 1, width, norm);
    RC_ASSERT(head == plain_.normalize(rows[0], norm));
  });
}

TEST_P(TwinsTest, Swiglu) {
  check([&](Dice& dice) {
    const uint32_t width = dice.length();
    const SomeRows rows(dice, 2 * width, ranges_.value_limit);
    QuantizedRows out;
    out.reshape(rows.count, width);
    swiglu_and_quantize(kernel_, rows.view(), width, {}, out.data());
    for (size_t row = 0; row < rows.count; ++row)
      expect_same(out[row], plain_.quantize(plain_.swiglu(rows[row])));
  });
}

TEST_P(TwinsTest, Multiply) {
  check([&](Dice& dice) {
    const uint32_t inputs = dice.length();
    const uint32_t outputs = dice.between(1, inputs > 256 && dice.between(0, 3) > 0 ? 20 : 200);
    const Pages storage = allocate_lazy_pages(PackedMatrix::bytes_for(outputs, inputs));
    const auto [weights, scales, matrix] = SomeMatrix(dice, ranges_, outputs, inputs, storage.get());

    std::vector<plain::Quantized> given(dice.between(1, inputs > 256 ? 14 : dice.one_of({14, 14, 70})));
    QuantizedRows rows;
    rows.reshape(given.size(), inputs);
    for (size_t row = 0; row < given.size(); ++row) given[row] = draw_input(dice, inputs, rows[row]);
    Rows<int32_t> out;
    out.reshape(given.size(), matrix.outputs);
    const bool gives_logits = dice.between(0, 1) == 0;
    const Product product{matrix, rows.data(), given.size(),
                          out[0], out.width(), gives_logits ? OutputKind::kLogits : OutputKind::kValues};
    dice.between(0, 1) == 0 ? kernel_.multiply(product, matrix.data)
                            : multiply_panel_by_panel(kernel_, product);
    for (size_t row = 0; row < given.size(); ++row) {
      RC_ASSERT(Values(out[row], out[row] + outputs) ==
                plain_.multiply(weights, scales, given[row], gives_logits));
    }
  });
}

TEST_P(TwinsTest, SmallExperts) {
  if (wide_) GTEST_SKIP() << "no wide expert is so small";
  check([&](Dice& dice) {
    constexpr uint32_t kWidth = SmallExperts::kWidth;
    const uint32_t hidden = dice.one_of({32, 64});
    std::vector<plain::Quantized> given(dice.between(1, 7));
    QuantizedRows inputs;
    inputs.reshape(given.size(), hidden);
    for (size_t row = 0; row < given.size(); ++row) given[row] = draw_input(dice, hidden, inputs[row]);

    std::vector<Pages> storage;
    std::vector<const uint8_t*> experts;
    std::vector<Visit> visits;
    std::vector<Values> expected(given.size(), Values(hidden));
    for (uint32_t expert = 0, count = dice.between(1, 11); expert < count; ++expert) {
      const size_t gate_up_bytes = PackedMatrix::bytes_for(2 * kWidth, hidden);
      storage.push_back(allocate_lazy_pages(gate_up_bytes + PackedMatrix::bytes_for(hidden, kWidth)));
      experts.push_back(storage.back().get());
      const SomeMatrix gate_up(dice, ranges_, 2 * kWidth, hidden, storage.back().get());
      const SomeMatrix down(dice, ranges_, hidden, kWidth, storage.back().get() + gate_up_bytes);
      for (uint32_t left = dice.one_of({1, 1, 2, 9}); left > 0; --left) {
        const uint32_t row = dice.between(0, given.size() - 1);
        const int32_t weight = dice.one_of({0, 1, 12'345, 1 << kWeightBits});
        visits.push_back({row, expert, weight});
        const Values gated =
            plain_.swiglu(plain_.multiply(gate_up.weights, gate_up.scales, given[row], false));
        plain::add_weighted(plain_.multiply(down.weights, down.scales, plain_.quantize(gated), false), weight,
                            expected[row]);
      }
    }
    Values totals(given.size() * hidden);
    kernel_.run_small_experts({hidden, experts, visits, inputs.data(), totals.data()});
    for (size_t row = 0; row < given.size(); ++row)
      RC_ASSERT(Values(totals.begin() + row * hidden, totals.begin() + (row + 1) * hidden) == expected[row]);
  });
}

TEST_P(TwinsTest, Route) {
  check([&](Dice& dice) {
    const uint32_t experts = dice.one_of({1, 7, 16, 128, 1000});
    const SomeRows rows(dice, round_up(experts, kTile), ranges_.logit_limit);
    const uint32_t wanted = dice.between(1, std::min(experts, 16U));
    Rows<Choice> choices;
    choices.reshape(rows.count, wanted);
    kernel_.route(rows.view(), {experts, wanted}, choices[0]);
    for (size_t row = 0; row < rows.count; ++row)
      RC_ASSERT(std::vector(choices[row], choices[row + 1]) ==
                plain::route(rows[row].first(experts), wanted));
  });
}

TEST_P(TwinsTest, PartialSumsOfRoutedExpertsFitTheWire) {
  check([&](Dice& dice) {
    const uint32_t count = dice.one_of({16, 80});
    const Values same = dice.saturated(count);
    Values expected(count);
    Values total(count);
    for (const Choice& choice : plain::route(dice.logits(16), dice.between(1, 16))) {
      plain::add_weighted(same, choice.weight, expected);
      kernel_.add_weighted(same.data(), choice.weight, count, total.data());
    }
    Bytes partial(ranges_.partial_bytes * count);
    kernel_.store_partial(total.data(), count, partial.data());
    Values received(count);
    kernel_.add_partial(partial.data(), count, received.data());
    RC_ASSERT(received == expected);
  });
}

TEST_P(TwinsTest, OneExpertsOutputIsAPartialAtAnyWeight) {
  check([&](Dice& dice) {
    const uint32_t count = dice.one_of({16, 80});
    const Values output = dice.saturated(count);
    const int32_t weight = dice.one_of({0, 1, 12'345, 1 << kWeightBits});
    Values expected(count);
    plain::add_weighted(output, weight, expected);
    Bytes partial(ranges_.partial_bytes * count);
    kernel_.store_weighted(output.data(), weight, count, partial.data());
    Values received(count);
    kernel_.add_partial(partial.data(), count, received.data());
    RC_ASSERT(received == expected);
  });
}

}  // namespace
}  // namespace moehub
