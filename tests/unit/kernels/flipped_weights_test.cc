// Every kernel that reads packed weights reports a flipped bit in them, whenever it flips.

#include <gmock/gmock.h>

#include "kernels/pages.h"
#include "kernels/parallel_kernels.h"
#include "kernels/schedule.h"
#include "support/flip_reports.h"
#include "unit/kernels/dice.h"
#include "unit/kernels/flip_during_reads.h"

namespace moehub {
namespace {

using testing::IsEmpty;
using testing::StartsWith;

struct StoredMatrix {
  StoredMatrix(Dice& dice, MatrixForm form, size_t outputs, size_t inputs, bool is_like_mxfp4)
      : weights(dice.values<int8_t>(outputs * inputs / (form == MatrixForm::kFourBits ? 2 : 1), -127, 127)),
        scales(dice.values(outputs, form == MatrixForm::kByBlocks ? -1023 : 0, 1023)) {
    if (form != MatrixForm::kByBlocks) biases = dice.within(outputs, 4000);
    if (form != MatrixForm::kFourBits) return;
    codes = dice.values<int8_t>(16, -15, 15);
    factors = dice.values<int8_t>(outputs * inputs / kFactorBlock, -8, 8);
    if (is_like_mxfp4) dice.lean_to_mxfp4(codes, factors);
    for (uint32_t left = dice.one_of({0, 1, 5, 200}); left > 0; --left)
      factors[dice.between(0, factors.size() - 1)] = dice.between(kLargestWholeFactor + 1, 30);
  }
  MatrixView view() const { return {weights, scales, biases, factors, codes}; }

  std::vector<int8_t> weights;
  std::vector<int32_t> scales;
  std::vector<int32_t> biases;
  std::vector<int8_t> factors;
  std::vector<int8_t> codes;
};

// Some weights, all of which `run` reads.
struct Use {
  Pages memory;
  size_t bytes = 0;
  std::function<void()> run;
};

enum class Layout : uint8_t { kNarrow, kWide, kEightBits, kFourBits, kMxfp4, kSmallExperts };

class FlippedWeightsTest : public testing::TestWithParam<std::tuple<Isa, Layout>> {
 protected:
  static Layout layout() { return std::get<Layout>(GetParam()); }
  static bool has_four_bits() { return layout() == Layout::kFourBits || layout() == Layout::kMxfp4; }
  static Arithmetic arithmetic() {
    if (layout() == Layout::kEightBits || has_four_bits()) return Arithmetic::kWholeRow;
    return layout() == Layout::kWide ? Arithmetic::kWide : Arithmetic::kNarrow;
  }
  static MatrixForm form() { return matrix_form(arithmetic(), has_four_bits() ? 4 : 8); }
  static StoredMatrix draw_matrix(Dice& dice, size_t outputs, size_t inputs) {
    return {dice, form(), outputs, inputs, layout() == Layout::kMxfp4};
  }

  // The first place that `work` reports.
  std::string reported_by(const std::function<void()>& work) {
    reports_.take();
    work();
    await_overtaken_threads();
    return reports_.take();
  }

  Use draw_use(Dice& dice, ThreadPool* pool) {
    return layout() == Layout::kSmallExperts ? draw_small_experts(dice) : draw_product(dice, pool);
  }

 private:
  size_t draw_rows(Dice& dice, uint32_t width) {
    const size_t count = dice.one_of({1, 1, 2, 3, 5, 6, 7, 12, 19, 33, 70});
    rows_.reshape(count, width, arithmetic() == Arithmetic::kWholeRow ? dice.one_of({0, 8}) : 0);
    for (size_t row = 0; row < count; ++row)
      kernel_.quantize_attended({dice.saturated(width).data()}, width, &rows_[row]);
    return count;
  }

  Use draw_product(Dice& dice, ThreadPool* pool) {
    const uint32_t outputs = dice.one_of({7, 16, 32, 48, 64, 80, 96, 128, 200});
    const uint32_t inputs = layout() == Layout::kNarrow
                                ? dice.one_of({16, 48, 64, 64, 80, 128, 320, 592, 704})
                                : dice.one_of({64, 128, 320, 704});
    const size_t bytes = PackedMatrix::bytes_for(outputs, inputs, form());
    const Pages memory = allocate_lazy_pages(bytes);
    const auto matrix = PackedMatrix::pack(draw_matrix(dice, outputs, inputs).view(), memory.get(), "it");
    const size_t rows = draw_rows(dice, inputs);
    out_.reshape(rows, matrix.outputs);
    const Product product{matrix, rows_.data(), rows, out_[0], out_.width()};
    if (dice.between(0, 2) == 0)
      return {memory, bytes, [=, this] { multiply_panel_by_panel(kernel_, product); }};
    return {memory, bytes, [=, this] { multiply_all(kernel_, {&product, 1}, pool); }};
  }

  Use draw_small_experts(Dice& dice) {
    constexpr uint32_t kWidth = SmallExperts::kWidth;
    const uint32_t hidden = dice.one_of({32, 64});
    const uint32_t count = dice.between(1, 9);
    const size_t gate_up_bytes = PackedMatrix::bytes_for(2 * kWidth, hidden);
    const size_t each = gate_up_bytes + PackedMatrix::bytes_for(hidden, kWidth);
    const Pages memory = allocate_lazy_pages(count * each);
    const size_t rows = draw_rows(dice, hidden);
    std::vector<const uint8_t*> experts;
    std::vector<Visit> visits;
    for (uint32_t expert = 0; expert < count; ++expert) {
      uint8_t* const own = memory.get() + expert * each;
      PackedMatrix::pack(draw_matrix(dice, 2 * kWidth, hidden).view(), own, "it");
      PackedMatrix::pack(draw_matrix(dice, hidden, kWidth).view(), own + gate_up_bytes, "it");
      experts.push_back(own);
      for (uint32_t left = dice.one_of({1, 1, 2, 3, 9}); left > 0; --left)
        visits.push_back({static_cast<uint32_t>(dice.between(0, rows - 1)), expert, 1});
    }
    out_.reshape(rows, hidden);
    return {memory, count * each,
            [=, this] { kernel_.run_small_experts({hidden, experts, visits, rows_.data(), out_[0]}); }};
  }

  const Kernels& kernel_ = kernels_for(std::get<Isa>(GetParam()), arithmetic());
  QuantizedRows rows_;
  Rows<int32_t> out_;
  FlipReports reports_;
};

std::string case_name(const testing::TestParamInfo<FlippedWeightsTest::ParamType>& info) {
  constexpr const char* kNames[] = {"_narrow",    "_wide",  "_eight_bits",
                                    "_four_bits", "_mxfp4", "_small_experts"};
  return std::string(isa_name(std::get<Isa>(info.param))) +
         kNames[static_cast<int>(std::get<Layout>(info.param))];
}

INSTANTIATE_TEST_SUITE_P(EveryIsa, FlippedWeightsTest,
                         testing::Combine(testing::ValuesIn(supported_isas()),
                                          testing::Values(Layout::kNarrow, Layout::kWide, Layout::kEightBits,
                                                          Layout::kFourBits, Layout::kMxfp4,
                                                          Layout::kSmallExperts)),
                         case_name);

TEST_P(FlippedWeightsTest, AnyFlipIsReportedAndNothingElse) {
  ThreadPool pool(3);
  for (uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed, arithmetic());
    const Use use = draw_use(dice, seed % 2 == 0 ? &pool : nullptr);
    ASSERT_THAT(reported_by(use.run), IsEmpty());
    // The header, the end and anywhere.
    const int32_t last = use.bytes - 1;
    for (const int32_t at : {dice.between(0, PackedMatrix::header_bytes(form()) - 1),
                             dice.between(last - 255, last), dice.between(0, last), dice.between(0, last)}) {
      const int bit = 1 << dice.between(0, 7);
      use.memory.get()[at] ^= bit;
      ASSERT_THAT(reported_by(use.run), StartsWith("the weights of ")) << "byte " << at;
      use.memory.get()[at] ^= bit;
    }
  }
}

#ifdef __x86_64__
// It fails if a kernel reads a byte again after it has checked it.
TEST_P(FlippedWeightsTest, AFlipJustBeforeAnyReadIsReported) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed, arithmetic());
    const Use use = draw_use(dice, nullptr);
    uint8_t* const page = use.memory.get() + dice.between(0, use.bytes - 1) / kWatchedBytes * kWatchedBytes;
    const int32_t last = flip_during_reads(page, SIZE_MAX, use.run) - 1;
    for (const int32_t read : {last, dice.between(last * 3 / 4, last), dice.between(0, last)}) {
      ASSERT_THAT(reported_by([&] { flip_during_reads(page, read, use.run); }), StartsWith("the weights of "))
          << "read " << read << " of " << last + 1;
    }
  }
}

TEST_P(FlippedWeightsTest, AFlipWhilePackingNeverBecomesTheTruth) {
  Dice dice(static_cast<int>(std::get<Isa>(GetParam())), arithmetic());
  const StoredMatrix stored = draw_matrix(dice, 20, 64);
  MatrixView view = stored.view();
  view.parity = view.present_parity();
  const size_t bytes = PackedMatrix::bytes_for(20, 64, form());
  const Pages right = allocate_lazy_pages(bytes);
  const int32_t last =
      flip_during_reads(right.get(), SIZE_MAX, [&] { PackedMatrix::pack(view, right.get()); }) - 1;
  for (int trial = 0; trial < 20; ++trial) {
    const Pages memory = allocate_lazy_pages(bytes);
    const int32_t access = dice.between(trial % 2 * last * 3 / 4, last);
    flip_during_reads(memory.get(), access, [&] {
      const bool is_reported = !reported_by([&] { PackedMatrix::pack(view, memory.get()); }).empty();
      const bool will_be_reported = parity_of(memory.get(), bytes) != 0;
      EXPECT_TRUE(is_reported || will_be_reported ||
                  std::equal(right.get(), right.get() + bytes, memory.get()))
          << "access " << access << " of " << last + 1;
    });
  }
}
#endif

TEST_P(FlippedWeightsTest, PackingReportsAFlipSinceTheMatrixWasVerified) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed, arithmetic());
    const uint32_t outputs = dice.between(1, 200);
    StoredMatrix stored = draw_matrix(dice, outputs, 128);
    MatrixView view = stored.view();
    view.parity = view.present_parity();
    const auto pack = [&] {
      PackedMatrix::pack(view, allocate_lazy_pages(PackedMatrix::bytes_for(outputs, 128, form())).get(),
                         "it");
    };
    ASSERT_THAT(reported_by(pack), IsEmpty());
    const auto expect_report = [&](auto& values) {
      if (values.empty()) return;
      auto& value = values[dice.between(0, values.size() - 1)];
      const int bit = 1 << dice.between(0, 7);
      value ^= bit;
      EXPECT_EQ(reported_by(pack), "the weights of it");
      value ^= bit;
    };
    expect_report(stored.weights);
    expect_report(stored.scales);
    expect_report(stored.biases);
    expect_report(stored.factors);
  }
}

}  // namespace
}  // namespace moehub
