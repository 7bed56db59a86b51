// Times attention alone, against the machine's measured limits. Cache rows come from memory, and each thread
// has its own. docs/internals/kernels.md has results.

#include <cstring>
#include <random>

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "kernel_limits.h"
#include "kernels/kernels.h"
#include "kernels/pages.h"
#include "kernels/rows.h"

namespace moehub {
namespace {

struct Options {
  std::vector<std::string> forms{"narrow", "wide", "8-bit", "12-bit"};
  std::vector<uint32_t> contexts{128, 2000, 128000};
  std::vector<uint32_t> rows{1, 32};
  uint32_t heads = 8;
  uint32_t head_size = 64;
  uint32_t threads = 1;
  uint32_t rounds = 5;
};

class Rig {
 public:
  Rig(const Options& options, const Limits& limits, const std::string& form)
      : options_(options),
        limits_(limits),
        arithmetic_(form == "narrow" ? Arithmetic::kNarrow
                    : form == "wide" ? Arithmetic::kWide
                                     : Arithmetic::kWholeRow),
        shape_(HeadShape::of(arithmetic_, options.head_size, form == "12-bit" ? 12 : 8)),
        values_(size_t{kBlockRows} * std::max(options.heads, 2U) * shape_.size),
        sinks_(options.heads) {
    std::mt19937 random(1);
    std::normal_distribution<float> normal(0, 1 << ranges_of(arithmetic_).value_bits);
    for (int32_t& value : values_) value = normal(random);
    Rope(std::min(arithmetic_, Arithmetic::kWide), shape_.size, 65536).at(7, rotations_[0], rotations_[1]);

    // Copies of one page, in no order, far more than the processor's caches hold.
    const size_t page_bytes = shape_.bytes_in_a_page();
    pages_.resize((size_t{256 + 64 * options.threads} << 20) / page_bytes);
    memory_ = allocate_huge_pages(pages_.size() * page_bytes);
    for (size_t page = 0; page < pages_.size(); ++page) pages_[page] = memory_.get() + page * page_bytes;
    std::vector<uint8_t> row(shape_.row_bytes());
    for (size_t position = 0; position < kBlockRows; ++position) {
      const int32_t* key = &values_[2 * position * shape_.size];
      kernels(arithmetic_).make_cache_row(key, key + shape_.size, rotations_[1], shape_, row.data());
      HeadCache{pages_.data(), 1, 0, shape_}.write(position, row.data());
    }
    for (uint8_t* page : std::span(pages_).subspan(1)) std::memcpy(page, pages_[0], page_bytes);
    std::ranges::shuffle(pages_, random);
  }

  // A thread's nanoseconds for one query and one position, and the share of the nearer limit.
  std::string time(uint32_t context, uint32_t rows) {
    const double scores = 1.0 * context * rows * options_.heads;
    const double keys_peak =
        shape_.has_high_keys() ? limits_.sixteen_bit_multiply_adds : limits_.multiply_adds;
    const double least_seconds =
        options_.threads *
        std::max(scores * shape_.size * (1 / keys_peak + 1 / limits_.sixteen_bit_multiply_adds),
                 context * shape_.row_bytes() / limits_.bytes);
    const size_t streams = 1 + 0.01 / least_seconds;
    const size_t pages = (context + rows) / kBlockRows + 2;
    std::vector<std::vector<Attention>> attentions(options_.threads);
    Rows<int32_t> out;
    out.reshape(size_t{options_.threads} * rows, size_t{options_.heads} * shape_.size);
    for (size_t stream = 0; stream < streams * options_.threads; ++stream) {
      const HeadCache cache{&pages_[stream % (pages_.size() / pages) * pages], 1, 0, shape_};
      for (uint32_t row = 0, first = stream * 37 % kBlockRows; row < rows; ++row, ++first) {
        attentions[stream / streams].push_back(
            {cache, first, first + context - 1, options_.heads, &values_[row * out.width()], rotations_,
             out[stream / streams * rows + row], false,
             arithmetic_ == Arithmetic::kWholeRow ? sinks_.data() : nullptr});
      }
    }
    Rows<int32_t> scratch;
    scratch.reshape(options_.threads, 2 * attentions[0][0].scratch_values());
    const double seconds = median_seconds(options_.rounds, options_.threads, [&](size_t thread) {
      kernels(arithmetic_).attend(attentions[thread], scratch[thread]);
    });
    return fmt::format("{:.2f} ({:.0f}%)", 1e9 * seconds / streams / scores,
                       100 * streams * least_seconds / seconds);
  }

 private:
  const Options& options_;
  Limits limits_;
  Arithmetic arithmetic_;
  HeadShape shape_;
  std::vector<int32_t> values_;
  std::vector<int32_t> sinks_;
  Rotation rotations_[2] = {};
  Pages memory_;
  std::vector<uint8_t*> pages_;
};

void run(const Options& options) {
  const Limits limits = measure_limits(active_isa(), options.threads);
  fmt::print("{}, {} thread(s): at most {:.0f} G multiply-adds/s, {:.0f} with 16 bits, and {:.1f} GB/s\n\n",
             isa_name(active_isa()), options.threads, limits.multiply_adds / 1e9,
             limits.sixteen_bit_multiply_adds / 1e9, limits.bytes / 1e9);
  fmt::print("| ns a score, by context | {} |\n", fmt::join(options.contexts, " | "));
  for (const std::string& form : options.forms) {
    if (form == "narrow" ? options.head_size > 64 : options.head_size < 64) continue;
    Rig rig(options, limits, form);
    for (const uint32_t rows : options.rows) {
      fmt::print("| {}, {} row(s) |", form, rows);
      for (const uint32_t context : options.contexts) fmt::print(" {} |", rig.time(context, rows));
      fmt::print("\n");
    }
  }
}

}  // namespace
}  // namespace moehub

int main(int argc, char** argv) try {
  moehub::Options options;
  CLI::App app("Times attention. MOEHUB_ISA chooses the instruction set.");
  app.option_defaults()->always_capture_default();
  app.add_option("--forms", options.forms, "The last two are version 4's keys")
      ->check(CLI::IsMember(options.forms));
  app.add_option("--contexts", options.contexts)->check(CLI::Range(1, 131072));
  app.add_option("--rows", options.rows, "Of one stream")->check(CLI::Range(1, 128));
  app.add_option("--heads", options.heads, "Query heads that share a KV head")->check(CLI::Range(1, 128));
  app.add_option("--head-size", options.head_size)->check(CLI::IsMember({16, 32, 48, 64, 128}));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  app.add_option("--rounds", options.rounds, "For each median")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  moehub::run(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
